package serve

import (
	"context"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
)

const (
	lookEvery       = 20 * time.Millisecond // at how the node's learning goes
	neighboursEvery = time.Second
)

var (
	errLearning   = wire.Problemf(wire.NotReady, "this node is catching up: fetching the revoked tokens")
	errNoMajority = wire.Problemf(wire.NoMajority, "this operator cannot reach a majority of the operators")
)

// Unsure returns why the node cannot tell yet which tokens have ended, or nil. Until it can, it serves only pings and its status.
func (s *Server) Unsure() *wire.Problem { return s.unsure.Load() }

// Learning reports whether that is for the lack of revocations that it can get, and not of a majority.
func (s *Server) Learning() bool { return s.Unsure() == errLearning }

// AwaitLists spares a client that comes just after the start a refusal.
func (s *Server) AwaitLists() {
	for s.awaitsLists() {
		time.Sleep(lookEvery / 4)
	}
}

func (s *Server) awaitsLists() bool { return s.Learning() && time.Since(s.began) < wire.DeclineAfter }

// Guard has the node learn the revocations that it has missed, ends the connections
// of revoked tokens, and tells each Core whom to pass revocations on to, until ctx ends.
// One loop's learning is enough to serve tokens, since a token that any loop knows to be revoked is barred.
func (s *Server) Guard(ctx context.Context) error {
	learnt, grown := pause.NewSignal(), pause.NewSignal()
	learnings, started := loop.GetAll(ctx, s.Loops, func(core *protocol.Core) access.Learning {
		core.Access().Grew = grown.Raise
		return core.Access().LearnAtStart(learnt.Raise)
	})
	if !started {
		return nil
	}
	looking, stopLooking := context.WithCancel(ctx)
	defer stopLooking()
	s.followLearning(looking, learnings)
	neighbours := time.NewTimer(0)
	for awaited := learnt; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-grown:
			s.Log.Info("revoked tokens", "known", s.Loops.Revocations(), "connections_closed", s.expel())
		case <-awaited:
			s.expel() // first, since the last list may have revoked a token that is connected
			s.unsure.Store(nil)
			stopLooking()
			awaited = nil
		case <-neighbours.C:
			for k, l := range s.Loops {
				nodes := s.Cluster.Neighbours(k)
				l.Post(func(core *protocol.Core) { core.Access().SetNeighbours(core.Access().WithPartners(nodes)) })
			}
			neighbours.Reset(neighboursEvery)
		}
	}
}

// followLearning keeps the reason of a node that is unsure up to date, until ctx ends.
func (s *Server) followLearning(ctx context.Context, learnings []access.Learning) {
	var hopeless [wire.MaxLoops]atomic.Bool
	for k, l := range s.Loops {
		go l.Repeat(ctx, lookEvery, func(core *protocol.Core) {
			hopeless[k].Store(!learnings[k].Hopeful() && core.Writable().Len() == 0)
			hopeful := false
			for k := range s.Loops {
				hopeful = hopeful || !hopeless[k].Load()
			}
			s.explain(hopeful)
		})
	}
}

// explain changes the reason of a node that is still unsure.
func (s *Server) explain(hopeful bool) {
	if hopeful {
		s.unsure.CompareAndSwap(errNoMajority, errLearning)
	} else {
		s.unsure.CompareAndSwap(errLearning, errNoMajority)
	}
}

// Revoke puts a revocation in force, and has the voters save it.
func (s *Server) Revoke(ctx context.Context, r access.Revocation) (access.Spread, error) {
	return askAccess(ctx, s, func(a *access.Access, done func(access.Spread)) error { return a.Revoke(r, done) })
}

// AgreeToMark gives or renews the administrator's consent to a mark of a recovery.
func (s *Server) AgreeToMark(ctx context.Context, wanted uint64) (access.Marking, error) {
	return askAccess(ctx, s, func(a *access.Access, done func(access.Marking)) error {
		return a.AgreeToMark(wanted, done)
	})
}

// SpreadMark has the voters save the latest mark that any loop has.
func (s *Server) SpreadMark(ctx context.Context) (access.Spread, error) {
	marks, _ := loop.GetAll(ctx, s.Loops, (*protocol.Core).Mark)
	var latest wire.RecoveryMark
	for _, mark := range marks {
		latest = latest.Join(mark)
	}
	return askAccess(ctx, s, func(a *access.Access, done func(access.Spread)) error {
		a.SpreadMark(latest, done)
		return nil
	})
}

func askAccess[T any](ctx context.Context, s *Server, begin func(*access.Access, func(T)) error) (got T, err error) {
	answer, refusal := make(chan T, 1), make(chan error, 1)
	s.Loops[0].Post(func(core *protocol.Core) { // it asks the holder of every shard, and so the other loops too
		if err := begin(core.Access(), func(got T) { answer <- got }); err != nil {
			refusal <- err
		}
	})
	select {
	case got = <-answer:
	case err = <-refusal:
	case <-ctx.Done():
		err = ctx.Err()
	}
	return got, err
}

// IsRevoked answers for all revocations that were safe when it was called, however long the node has run.
func (s *Server) IsRevoked(ctx context.Context, name access.Name) (bool, error) {
	learnt := pause.NewSignal()
	for _, l := range s.Loops { // any of them may hold the only shards that have a majority
		var learning access.Learning
		l.Post(func(core *protocol.Core) { learning = core.Access().Learn(learnt.Raise) })
		defer l.Post(func(*protocol.Core) { learning.Cancel() })
	}
	select {
	case <-learnt:
		return s.Loops.Revokes(name), nil
	case <-ctx.Done():
		return false, errNoMajority
	}
}

// Lapsed returns why a token that was verified no longer gives access, or nil.
func (s *Server) Lapsed(token *format.Token) *wire.Problem {
	switch {
	case s.Loops.Bars(token):
		return RevokedProblem()
	case token.Expires.Passed(time.Now()):
		return expiredProblem()
	}
	return nil
}

func expiredProblem() *wire.Problem { return &wire.Problem{Reason: wire.Denied, Detail: wire.Expired} }

// RevokedProblem is what the holder of a revoked token is told.
func RevokedProblem() *wire.Problem {
	return &wire.Problem{Reason: wire.Denied, Detail: wire.Revoked}
}

// expel ends the connections whose tokens or gateways are revoked, and counts the first.
func (s *Server) expel() (count int) {
	s.atEach(func(st *station) {
		for _, g := range st.gateways {
			g.dropIfRevoked()
		}
		count += st.review()
	})
	return count
}
