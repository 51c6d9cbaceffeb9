package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// A pass lasts half a window, so the check before it says little by its end. Here the stores have the only copies left.
func TestAPassStopsDroppingOnceItsArchiveIsSeenToBeEmptied(t *testing.T) {
	const window, chains = time.Minute, 400
	s, n := fiveWith(t, sim.Config{HotWindow: window})
	s.Run(2 * time.Second) // so that the first pass is over, and the next has all the chains
	var writers []*sim.Writer
	for range chains {
		w := s.Writer()
		for range 4 {
			s.Commit(n[0], w, w.Next(nil))
		}
		writers = append(writers, w)
	}
	isDropped := func(w *sim.Writer) bool { return n[0].Durable.Entry(w.Address, 1) == format.Hash{} }
	for steps := 0; !slices.ContainsFunc(writers, isDropped); steps++ {
		s.want(steps < 2000, "a pass begins to drop")
		s.Run(100 * time.Millisecond)
	}
	for _, node := range n {
		for _, name := range node.Archive.Files.Packs() {
			delete(node.Archive.Files, name)
		}
	}
	s.Run(window)
	whole := 0
	for _, w := range writers {
		if _, ok := s.Await(w.Call(n[0], &wire.ReadChain{Partition: w.Address, From: 1})).(*wire.History); ok {
			whole++
		}
	}
	s.want(whole > chains/2, "only what was dropped before the next glance is lost")
}
