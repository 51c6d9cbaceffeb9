// Package loop runs the one goroutine that owns the protocol's Core. Nothing else
// holds the Core: input reaches it through the inbox, and other code through Do.
package loop

import (
	"context"
	"runtime"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
)

// How long one turn may spend on each kind of input.
const (
	mailTime = 3 * time.Millisecond
	callTime = 2 * time.Millisecond
)

// A Loop drives the protocol on one open disk.
type Loop struct {
	core  *protocol.Core
	disk  *disk.Disk
	meter *meter.Meter
	post  func(host.Mail)

	inbox    *inbox
	liveness liveness
	throttle throttle
	spacing  spacing

	rounds  chan closedRound // to the syncer
	synced  chan error       // and back
	syncing bool             // a round is with the syncer, or has failed there
	failure error
	sw      pause.Waker

	nextAhead time.Duration // when admitted writes may next be sent ahead
}

type closedRound struct {
	host.Round
	writes store.Round
}

// New starts the protocol from what the disk holds.
func New(cfg protocol.Config, d *disk.Disk, m *meter.Meter) (*Loop, error) {
	l := &Loop{disk: d, meter: m, inbox: &inbox{wake: pause.NewSig()}}
	err := disk.Guard(func() (err error) {
		cfg.WriteCounter, err = d.LastStamp()
		if err == nil {
			l.core, err = protocol.Start(cfg)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case l.core.Verdict == wire.Bad:
		d.Log.Warn("the data folder is empty, or older than what this machine saved; catching up before voting")
	case l.core.Verdict == wire.Unproven && !cfg.DiskIsCurrent:
		d.Log.Warn("the write counter is gone, so the data folder may be old; checking with the other operators before voting")
	}
	return l, nil
}

// Run takes turns until ctx ends or the disk fails. It sends mail through post, which must not block.
func (l *Loop) Run(ctx context.Context, post func(host.Mail)) error {
	l.post = post
	l.rounds, l.synced = make(chan closedRound, 1), make(chan error, 1)
	go l.syncRounds()
	defer func() {
		close(l.rounds)
		l.sw.Raise()
		for range l.synced { // the store must not close under a sync
		}
	}()
	return disk.Guard(func() error { return l.takeTurns(ctx) })
}

func (l *Loop) takeTurns(ctx context.Context) error {
	began, timer := time.Now(), time.NewTimer(0)
	inputIsLeft := false
	pause.Hot()
	var wait time.Duration
	for l.failure == nil {
		if pause.Threads > 0 {
			l.inbox.wake.W.Wait(min(wait, time.Second/10))
			if ctx.Err() != nil {
				return nil
			}
		} else {
			runtime.Gosched() // or the loop and the syncer hand a core back and forth while readers wait
			select {
			case <-ctx.Done():
				return nil
			case <-l.inbox.wake.C:
			case <-timer.C:
			}
		}
		if !inputIsLeft { // a full turn gains nothing by waiting
			l.throttle.wait(ctx, l.syncing && len(l.synced) == 0)
		}
		now := time.Since(began)
		inputIsLeft = l.turn(now)
		ended := time.Since(began)
		l.meter.Turned(ended - now)
		wait = l.nextTurn(now, inputIsLeft) - ended
		if pause.Threads == 0 {
			timer.Reset(wait)
		}
	}
	return l.failure
}

// turn is one pass of the loop, and does the three duties that package protocol lists.
//
// First it gives the protocol the time, which fires its timers, and the news that the last round is
// durable. Then it feeds input, in this order: other parts' tasks, which are few and short; the peers'
// mail, which finishes work that some node has admitted; and clients' calls, which begin new work.
// Mail and calls each have a few milliseconds, and the rest waits for the next turn. While mail is left
// over, calls get a single batch, so a node that falls behind admits little but still serves its clients.
// Whatever does not rest on this node's disk is sent at once, and admitted writes about every millisecond.
//
// Last, it closes a round: all that the protocol has written and queued since the last one. The syncer
// makes that durable and only then sends its mail. Only one round is with the syncer at a time,
// and turns go on meanwhile, so the slower the disk, the more each round holds.
//
// It reports whether it ran out of time with input left.
func (l *Loop) turn(now time.Duration) (inputIsLeft bool) {
	l.liveness.turn.start()
	defer l.liveness.turn.stop()
	l.core.Advance(now)
	l.takeSynced()

	l.takeTasks()
	mailIsLeft := l.takeMail()
	callsAreLeft := l.takeCalls(mailIsLeft)
	l.takeSynced() // again, since a busy turn takes longer than an fsync
	l.sendAhead(now)
	l.post(l.core.Urgent())

	if !l.syncing && l.spacing.due(now) && l.core.Pending() {
		l.rounds <- l.closeRound(now)
		l.sw.Raise()
		l.post(l.core.Urgent())
	}
	l.liveness.voting.Store(l.core.Voting())
	l.inbox.busy.Store(l.core.Busy())
	l.inbox.backlog.Store(int64(l.core.Backlog()))
	return mailIsLeft || callsAreLeft
}

// takeSynced tells the protocol if the last round has become durable.
func (l *Loop) takeSynced() {
	if len(l.synced) == 0 {
		return
	}
	l.failure = <-l.synced
	if l.failure == nil {
		l.syncing = false
		l.core.Synced()
	}
}

func (l *Loop) closeRound(now time.Duration) closedRound {
	round := closedRound{Round: l.core.Close()}
	if round.Wrote {
		round.writes = l.disk.Store.Seal()
	}
	l.syncing = true
	l.liveness.sync.start()
	l.spacing.closed(now)
	l.nextAhead = now + aheadSpacing // closing has sent them too
	return round
}

// nextTurn returns when the loop must look again, if nothing wakes it.
func (l *Loop) nextTurn(now time.Duration, inputIsLeft bool) time.Duration {
	next, soon := l.core.NextTimer(), l.syncing || !l.spacing.due(now)
	if !l.syncing && !l.spacing.due(now) {
		next = min(next, l.spacing.next)
	}
	if l.sendsAhead(now) {
		soon = soon && now < l.nextAhead
		if soon {
			next = min(next, l.nextAhead)
		}
	}
	l.inbox.soon.Store(soon)
	if inputIsLeft || !soon && l.inbox.calls.len()+l.inbox.tasks.len() > 0 { // it may have come while soon was set
		return 0
	}
	return next
}

func (l *Loop) takeTasks() {
	for range l.inbox.tasks.len() {
		do, _ := l.inbox.tasks.pop()
		do(l.core)
	}
}

// takeMail reports whether it ran out of time.
func (l *Loop) takeMail() (left bool) {
	for began := time.Now(); time.Since(began) < mailTime; {
		next, found := l.inbox.mail.pop()
		if !found {
			return false
		}
		if next.envelope == nil {
			l.core.Lose(next.from)
		} else {
			l.throttle.countAwaited(next.envelope)
			l.core.Receive(next.from, next.envelope)
			l.inbox.mailBytes.Add(-next.bytes)
			next.link.waiting.Add(-next.bytes)
		}
	}
	return true
}

// takeCalls takes one batch, and more only while time is left and no mail is behind. It reports whether it ran out of time.
func (l *Loop) takeCalls(mailIsBehind bool) (left bool) {
	for began := time.Now(); ; {
		batch, found := l.inbox.calls.pop()
		if !found {
			return false
		}
		for i := range batch.Calls {
			l.core.Call(&batch.Calls[i])
		}
		l.throttle.awaited.Add(int64(len(batch.Calls)))
		l.inbox.reserved.Add(int64(-batch.Cost))
		if mailIsBehind || time.Since(began) >= callTime {
			return true
		}
	}
}

// syncRounds makes each round durable, and only then sends its mail.
func (l *Loop) syncRounds() {
	defer close(l.synced)
	pause.Hot()
	for {
		var round closedRound
		ok := true
		if pause.Threads > 0 {
			select {
			case round, ok = <-l.rounds:
			default:
				l.sw.Wait(time.Second)
				continue
			}
		} else {
			round, ok = <-l.rounds
		}
		if !ok {
			return
		}
		var err error
		if round.Wrote {
			began := time.Now()
			err = l.disk.Save(round.writes, round.Stamp)
			l.meter.Synced(time.Since(began))
		}
		if err == nil {
			l.post(round.Mail)
			l.liveness.sync.stop()
		}
		l.synced <- err
		l.inbox.wake.Raise()
	}
}
