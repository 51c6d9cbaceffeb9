package traps

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/desk"
)

// star cuts all links between operators, but those from the last to the two before it. Only the last reaches a majority.
func (s stage) star() {
	n := s.N
	for _, node := range n {
		s.Isolate(node)
	}
	for _, spoke := range n[2:4] {
		s.Mend(n[4], spoke)
		s.Mend(spoke, n[4])
	}
}

func TestAClientFindsTheOneOperatorThatReachesAMajority(t *testing.T) {
	const timeout = 5 * time.Second
	for _, since := range []time.Duration{0, ages} {
		t.Run(fmt.Sprint("a payment ", since, " after the cut"), func(t *testing.T) {
			s, _ := five(t)
			d := s.desk(s.NewKey(), desk.Config{Timeout: timeout}, 0, 1, 2, 3, 4)
			s.paid(d, "first")
			s.star()
			s.Run(since)
			s.paid(d, "second")
		})
		t.Run(fmt.Sprint("a note ", since, " after the cut"), func(t *testing.T) {
			s, _ := five(t)
			p := s.process(s.NewKey(), timeout, 0, 1, 2, 3, 4)
			s.want(s.post(p).Err == nil, "the first note is saved")
			s.star()
			s.Run(since)
			s.want(s.post(p).Err == nil, "the second is saved")
		})
	}
}

func TestLongPollsDoNotKeepAClientAtOperatorsWithNoMajority(t *testing.T) {
	s, _ := five(t)
	p := s.process(s.NewKey(), 5*time.Second, 0, 1, 2, 3, 4)
	for operator := range 3 {
		p.Operators(func(operators *pool.Pool) {
			operators.Call(pool.Call{Body: &wire.Fetch{Wait: true}, Key: &p.Key, Prefer: &operator}, func(codec.Value, int, error) {})
		})
		s.Run(moment)
	}
	s.star()
	s.Run(moment)
	s.want(s.post(p).Err == nil, "the note is saved")
}

func TestAWriteThatLosesItsMajorityIsSoonInDoubt(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.Isolate(n[0])
	calls := []*sim.Call{w.Submit(n[0], w.Next(nil)), s.Offer(n[0], s.NewNote(w.Address, 0))}
	s.Run(wire.DoubtAfter / 2)
	for _, call := range calls {
		s.want(len(call.Replies) == 1, "its caller has time for another operator")
		s.fails(call, wire.InDoubt)
	}
}
