package node

import (
	"context"
	"runtime"
	"time"

	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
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
			n.pulse.sync.stop()
		}
		if !syncing {
			n.cluster.pacer.wait(ctx)
		}
		n.pulse.turn.start()
		now := time.Since(began)
		n.core.Advance(now)
		if done {
			n.core.Synced()
		}
		n.takeInput()
		n.post(n.core.Urgent())
		if !syncing && now >= credit && n.core.Pending() {
			round := closedRound{Round: n.core.Close()}
			if round.Wrote {
				round.writes = n.store.Seal()
			}
			n.pulse.sync.start()
			rounds <- round
			syncing, credit = true, max(credit, now-roundBurst*roundSpacing)+roundSpacing
			n.post(n.core.Urgent())
		}

		n.pulse.voting.Store(n.core.Voting())
		n.pulse.turn.stop()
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
