package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/wire"
)

// A round costs an fsync, a signature and a write to each peer, however little
// it holds. So a busy node spaces its rounds out, and a quiet one never waits.
const (
	roundSpacing = 2500 * time.Microsecond
	roundBurst   = 16
)

type closedRound struct {
	host.Round
	writes store.Round
}

// A pulse lets a ping be answered without queueing for the loop, so that clients
// do not take a busy node for a frozen one, and make it worse by sending again.
type pulse struct {
	voting    atomic.Bool
	syncSince atomic.Pointer[time.Time] // nil between rounds
}

const stuckAfter = 50 * time.Millisecond

func (p *pulse) note(voting, syncing bool) {
	if p.voting.Store(voting); syncing && p.syncSince.Load() == nil {
		p.syncSince.Store(new(time.Now()))
	}
}

// pong returns the answer to a ping, or nil if the disk is slow and only the loop can say.
func (p *pulse) pong() *wire.Pong {
	if since := p.syncSince.Load(); since != nil && time.Since(*since) > stuckAfter {
		return nil
	}
	return &wire.Pong{Voting: p.voting.Load()}
}

// loop owns the protocol's state. While one round is being synced, the next gathers.
func (n *node) loop(ctx context.Context) error {
	rounds, synced := make(chan closedRound, 1), make(chan error, 1)
	go n.syncRounds(rounds, synced)
	defer func() {
		close(rounds)
		for range synced { // the store must not close under a sync
		}
	}()
	return guard(func() error { return n.turn(ctx, rounds, synced) })
}

func (n *node) turn(ctx context.Context, rounds chan<- closedRound, synced <-chan error) error {
	began, timer := time.Now(), time.NewTimer(0)
	syncing, credit := false, time.Duration(0) // the next round may close at credit
	for {
		runtime.Gosched() // or the loop and the syncer hand a core back and forth while readers wait
		done := false
		select {
		case <-ctx.Done():
			return nil
		case <-n.inbox.wake:
		case <-timer.C:
		case err := <-synced:
			if err != nil {
				return err
			}
			syncing, done = false, true
			n.pulse.syncSince.Store(nil)
		}
		if !syncing {
			n.cluster.pacer.wait(ctx)
		}
		now := time.Since(began)
		if n.core.Advance(now); done {
			n.core.Synced()
		}
		n.takeInput()
		n.post(n.core.Urgent())
		if !syncing && now >= credit && n.core.Pending() {
			round := closedRound{Round: n.core.Close()}
			if round.Wrote {
				round.writes = n.store.Seal()
			}
			rounds <- round
			syncing, credit = true, max(credit, now-roundBurst*roundSpacing)+roundSpacing
			n.post(n.core.Urgent())
		}

		n.pulse.note(n.core.Voting(), syncing)
		next, paced := n.core.NextTimer(), !syncing && now < credit
		if paced {
			next = min(next, credit)
		}
		if calls, sends := n.inbox.expect(syncing || paced); !syncing && !paced && (calls || sends && !n.core.Busy()) {
			next = 0
		}
		timer.Reset(next - time.Since(began))
	}
}

func (n *node) takeInput() {
	n.inbox.drain(&n.inbox.peers, func(in *input) bool {
		if in.envelope == nil {
			n.core.Lose(in.from)
		} else {
			n.core.Receive(in.from, in.envelope)
		}
		return true
	})
	n.inbox.drain(&n.inbox.calls, func(in *input) bool {
		if in.do != nil {
			in.do()
		} else {
			n.core.Call(&in.call)
		}
		return true
	})
	n.inbox.drain(&n.inbox.sends, func(in *input) bool {
		if n.core.Busy() {
			return false
		}
		n.core.Call(&in.call)
		return true
	})
}

// syncRounds makes each round durable, and only then sends its mail.
func (n *node) syncRounds(rounds <-chan closedRound, synced chan<- error) {
	defer close(synced)
	for round := range rounds {
		var err error
		if round.Wrote {
			err = n.save(round.writes, round.Stamp)
		}
		if err == nil {
			n.post(round.Mail)
		}
		synced <- err
	}
}

func (n *node) post(mail host.Mail) {
	for _, letter := range mail.Peers {
		n.links.send(letter.To, letter.Envelope)
	}
	n.clients.answer(mail.Answers)
}
