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
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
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
	syncing  bool // a round is with the syncer
}

type closedRound struct {
	host.Round
	writes store.Round
}

// New starts the protocol from what the disk holds.
func New(cfg protocol.Config, d *disk.Disk, m *meter.Meter) (*Loop, error) {
	l := &Loop{disk: d, meter: m, inbox: newInbox()}
	err := disk.Guard(func() (err error) {
		cfg.Witness, err = d.LastStamp()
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
		d.Log.Warn("the write counter is gone, so the data folder may be old; catching up before voting")
	}
	return l, nil
}

// Run takes turns until ctx ends or the disk fails. It gives all mail to post, which must not block.
func (l *Loop) Run(ctx context.Context, post func(host.Mail)) error {
	l.post = post
	rounds, synced := make(chan closedRound, 1), make(chan error, 1)
	go l.syncRounds(rounds, synced)
	defer func() {
		close(rounds)
		for range synced { // the store must not close under a sync
		}
	}()
	return disk.Guard(func() error { return l.takeTurns(ctx, rounds, synced) })
}

func (l *Loop) takeTurns(ctx context.Context, rounds chan<- closedRound, synced <-chan error) error {
	began, timer := time.Now(), time.NewTimer(0)
	for {
		runtime.Gosched() // or the loop and the syncer hand a core back and forth while readers wait
		durable := false
		select {
		case <-ctx.Done():
			return nil
		case <-l.inbox.wake:
		case <-timer.C:
		case err := <-synced:
			if err != nil {
				return err
			}
			l.syncing, durable = false, true
			l.liveness.sync.stop()
		}
		if !l.syncing {
			l.throttle.wait(ctx)
		}
		now := time.Since(began)
		l.turn(now, durable, rounds)
		timer.Reset(l.nextTurn(now) - time.Since(began))
	}
}

// turn does the three duties that package protocol lists.
func (l *Loop) turn(now time.Duration, durable bool, rounds chan<- closedRound) {
	l.liveness.turn.start()
	defer l.liveness.turn.stop()
	l.core.Advance(now)
	if durable {
		l.core.Synced()
	}
	l.takeInput()
	l.post(l.core.Urgent())
	if !l.syncing && l.spacing.due(now) && l.core.Pending() {
		rounds <- l.closeRound(now)
		l.post(l.core.Urgent())
	}
	l.liveness.voting.Store(l.core.Voting())
}

func (l *Loop) closeRound(now time.Duration) closedRound {
	round := closedRound{Round: l.core.Close()}
	if round.Wrote {
		round.writes = l.disk.Store.Seal()
	}
	l.syncing = true
	l.liveness.sync.start()
	l.spacing.closed(now)
	return round
}

// nextTurn returns when the loop must look again, if nothing wakes it.
func (l *Loop) nextTurn(now time.Duration) time.Duration {
	next := l.core.NextTimer()
	spaced := !l.syncing && !l.spacing.due(now)
	calls, sends := l.inbox.expect(l.syncing || spaced)
	switch {
	case l.syncing:
		return next
	case spaced:
		return min(next, l.spacing.next)
	case calls || sends && !l.core.Busy():
		return 0
	}
	return next
}

func (l *Loop) takeInput() {
	l.inbox.drain(&l.inbox.peers, func(in *input) bool {
		if in.envelope == nil {
			l.core.Lose(in.from)
		} else {
			l.core.Receive(in.from, in.envelope)
		}
		return true
	})
	l.inbox.drain(&l.inbox.calls, func(in *input) bool {
		if in.do != nil {
			in.do(l.core)
		} else {
			l.core.Call(&in.call)
		}
		return true
	})
	l.inbox.drain(&l.inbox.sends, func(in *input) bool {
		if l.core.Busy() {
			return false
		}
		l.core.Call(&in.call)
		return true
	})
}

// syncRounds makes each round durable, and only then sends its mail.
func (l *Loop) syncRounds(rounds <-chan closedRound, synced chan<- error) {
	defer close(synced)
	for round := range rounds {
		var err error
		if round.Wrote {
			began := time.Now()
			err = l.disk.Save(round.writes, round.Stamp)
			l.meter.Synced(time.Since(began))
		}
		if err == nil {
			l.post(round.Mail)
		}
		synced <- err
	}
}
