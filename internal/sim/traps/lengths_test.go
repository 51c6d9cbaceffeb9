package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
)

// The notes are filed at once, since their owner is away. So the lane's record lags behind their keys.
func TestALaneKeepsItsLengthWithAndWithoutItsRuns(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	lane := format.Lane{Operator: 0, Epoch: format.FirstEpoch}
	allHold := func(length uint64, what string) {
		t.Helper()
		s.Run(moment)
		for _, node := range n {
			s.want(node.Durable.Length(s.Net.ShardOf(w.Address), lane) == length, what)
		}
	}
	for range 3 {
		s.Save(n[0], w.Address)
	}
	each(restart, n...)
	s.Save(n[0], w.Address)
	allHold(4, "the next note has the next place")

	s.Commit(n[0], w, w.Next(s.Fetch(n[0], w.Client)))
	s.Run(ages)
	each(restart, n...)
	allHold(4, "the length outlasts the runs")
}
