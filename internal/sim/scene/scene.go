// Package scene scripts a simulated network in a test. Each helper makes one
// call at one node, and lets time pass until the reply. The oracle checks every
// step meanwhile, and a violation fails the test with the end of the trace.
package scene

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// Patience is how much simulated time a helper waits.
const Patience = 30 * time.Second

const traceTail = 12 << 10

// A Scene is a World under a test's control.
type Scene struct {
	*sim.World
	N []*sim.Node // node 0 of each operator

	t      testing.TB
	sender *sim.Client
}

// New starts a World for the length of a test.
func New(t testing.TB, cfg sim.Config) *Scene {
	var trace bytes.Buffer
	if cfg.Trace == nil {
		cfg.Trace = &trace
	}
	s := &Scene{World: sim.New(cfg), t: t}
	for operator := range s.Operators {
		s.N = append(s.N, s.Node(operator, 0))
	}
	s.sender = s.NewClient(s.NewKey())
	t.Cleanup(func() {
		if s.Err() != nil {
			t.Errorf("violation: %v", s.Err())
		}
		if t.Failed() {
			t.Logf("the trace ends:\n%s", trace.Bytes()[max(0, trace.Len()-traceTail):])
		}
	})
	return s
}

// Until lets time pass until done holds, and fails the test if it does not.
func (s *Scene) Until(what string, done func() bool) {
	s.t.Helper()
	if !s.RunUntil(Patience, done) {
		s.t.Fatalf("never happened: %s", what)
	}
}

// Converge waits until every operator is current and level, with nothing left to finish or delete.
func (s *Scene) Converge() {
	s.t.Helper()
	for end := s.Now + Patience; s.Oracle.Unconverged() != nil; s.Run(100 * time.Millisecond) {
		if s.Now >= end || s.Err() != nil {
			s.t.Fatalf("no convergence: %v", s.Oracle.Unconverged())
		}
	}
}

// Await waits for a call's first reply.
func (s *Scene) Await(call *sim.Call) codec.Value {
	s.t.Helper()
	s.Until("a reply from "+call.Node.String(), func() bool { return len(call.Replies) > 0 })
	return call.Replies[0]
}

// Reply waits for a call's first reply, which must be a T.
func Reply[T codec.Value](s *Scene, call *sim.Call) T {
	s.t.Helper()
	reply, ok := s.Await(call).(T)
	if !ok {
		s.t.Fatalf("%v replied %T%s, not a %T", call.Node, call.Replies[0], sim.Describe(call.Replies[0]), reply)
	}
	return reply
}

// Fails waits for a call's first reply, which must be a Problem with one of these reasons.
func (s *Scene) Fails(call *sim.Call, reasons ...wire.Reason) *wire.Problem {
	s.t.Helper()
	p := Reply[*wire.Problem](s, call)
	if !slices.Contains(reasons, p.Reason) {
		s.t.Fatalf("%v gave reason %d (%v), not one of %v", call.Node, p.Reason, p, reasons)
	}
	return p
}

// Writer returns the writer of a new lone partition.
func (s *Scene) Writer() *sim.Writer { return &sim.Writer{Client: s.NewClient(s.NewKey())} }

// Desks returns the writers of a new account's partitions. Each one's first transition binds it.
func (s *Scene) Desks(count int) []*sim.Writer {
	account, desks := &format.Account{Name: "treasury"}, make([]*sim.Writer, count)
	for i := range desks {
		desks[i] = s.Writer()
		desks[i].Account, account.Partitions = account, append(account.Partitions, desks[i].Address)
	}
	return desks
}

// Offer sends notes, and does not wait.
func (s *Scene) Offer(n *sim.Node, notes ...format.Note) *sim.Call {
	return s.sender.Call(n, &wire.Send{Notes: notes})
}

// Save sends a new note, and waits for its receipt.
func (s *Scene) Save(n *sim.Node, to format.Address) format.Note {
	s.t.Helper()
	note := s.NewNote(to, 0)
	Reply[*wire.Receipts](s, s.Offer(n, note))
	return note
}

// Fetch returns all that waits in a client's mailbox.
func (s *Scene) Fetch(n *sim.Node, c *sim.Client) (runs []format.Run) {
	s.t.Helper()
	for page := (&wire.Page{More: true}); page.More; runs = append(runs, page.Runs...) {
		page = Reply[*wire.Page](s, c.Call(n, &wire.Fetch{Cursor: page.Cursor}))
	}
	return runs
}

// Claim raises the writer's claim by one, waits until it holds, and moves the writer to the chain's head.
func (s *Scene) Claim(n *sim.Node, w *sim.Writer) {
	s.t.Helper()
	w.Claim.Counter++
	w.Last = format.Header{}
	if head := Reply[*wire.Claimed](s, w.Call(n, &wire.Claim{Claim: w.Claim})).Head.Headers; len(head) > 0 {
		w.Last = head[0]
	}
}

// Commit submits a transition, which must be the one that commits at its number.
func (s *Scene) Commit(n *sim.Node, w *sim.Writer, t *format.Transition) {
	s.t.Helper()
	if winner := Reply[*format.Stretch](s, w.Submit(n, t)).Headers[0]; winner.Hash(s.Net) != t.Hash(s.Net) {
		s.t.Fatalf("a rival beat transition %d", t.Number)
	}
}

// Root reads the latest root of a desk's account.
func (s *Scene) Root(n *sim.Node, desk *sim.Writer) *format.Root {
	s.t.Helper()
	return Reply[*format.Root](s, desk.Call(n, &wire.ReadRoot{Account: *desk.Account}))
}
