package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/sim/scene"
	"noterelay.example/noterelay/internal/testnet/try"
)

// crowd commits a transition on each of more chains than fit a page of a feed.
func (s stage) crowd(via *sim.Node) (writers []*sim.Writer) {
	for range wire.MaxFeedItems + 20 {
		w := s.Writer()
		s.Commit(via, w, w.Next(nil))
		writers = append(writers, w)
	}
	return writers
}

// watch shows every message from now on to see, and holds none.
func (s stage) watch(see func(sim.Packet)) {
	s.Hold(func(p sim.Packet) bool {
		see(p)
		return false
	})
}

func TestARebootRereadsNoFeed(t *testing.T) {
	s, n := five(t)
	s.crowd(n[0])
	s.Run(ages)
	summaries := 0
	s.watch(func(p sim.Packet) {
		if page, ok := p.Body.(*wire.Feed); ok {
			summaries += len(page.Chains)
		}
	})
	for _, rebooted := range [][]*sim.Node{n[:1], n, n[3:]} {
		each(powerCut, rebooted...)
		each(start, rebooted...)
		s.untilVoting(n...)
		s.Run(ages)
	}
	s.want(summaries == 0, "no chain is listed again")
}

// tells checks that a node learns of a commit from the feed of the first operator alone.
func (s stage) tells(reader *sim.Node, w *sim.Writer) {
	s.t.Helper()
	s.Run(moment) // the commit's own messages are lost
	s.Mend(s.N[0], reader)
	s.Mend(reader, s.N[0])
	s.Until("the feed names the chain", func() bool { return reader.Durable.Chain(w.Address).Committed == w.Last.Number })
}

// rollBackUnseen restores the first operator's disk, and lets it catch up while the last is cut off.
func (s stage) rollBackUnseen(to *disk.Image) {
	s.t.Helper()
	s.Isolate(s.N[4])
	s.N[0].RollBack(to)
	s.N[0].Start()
	s.untilVoting(s.N[0])
}

func TestAMarkPastARolledBackFeedSkipsNothing(t *testing.T) {
	s, n := five(t)
	busy, missed := s.Writer(), s.Writer()
	s.Commit(n[0], busy, busy.Next(nil))
	s.Run(ages)
	old := n[0].Snapshot()
	for range 5 { // the chain moves to a new place each time that it has been read
		s.Commit(n[0], busy, busy.Next(nil))
		s.Run(ages)
	}
	s.rollBackUnseen(old)
	s.Commit(n[0], missed, missed.Next(nil))
	s.tells(n[4], missed)
}

func TestAMarkMidwayInARolledBackFeedSkipsNothing(t *testing.T) {
	s, n := five(t)
	s.Isolate(n[4])
	first := s.crowd(n[0])[0]
	s.Run(ages)
	old := n[0].Snapshot()
	s.Hold(sim.Is[*wire.Prepare])
	s.Hold(sim.Is[*wire.Accept])
	s.Hold(sim.Is[*wire.Changed], sim.To(n[1:4]...))
	s.twin(first).Submit(n[0], s.twin(first).Next(nil)) // moves it to the end of this feed alone, until the rollback
	s.Run(moment)

	rest := s.Hold(sim.From(n[4]), func(p sim.Packet) bool {
		ask, ok := p.Body.(*wire.AskFeed)
		return ok && ask.After.Seq != 0
	})
	s.Mend(n[0], n[4])
	s.Mend(n[4], n[0])
	s.Until("one page is merged", func() bool { return len(rest.Held) > 0 })
	rest.Stop()
	s.rollBackUnseen(old)
	s.tells(n[4], first)
}

func TestALongCatchUpIsSharedBetweenThePeers(t *testing.T) {
	s, n := five(t)
	for range 8 {
		w := s.Writer()
		for range 100 {
			s.Commit(n[0], w, w.Next(nil))
		}
	}
	for _, via := range n {
		s.Save(via, s.Writer().Address)
	}
	s.Converge()
	lanes, chains := map[*sim.Node]bool{}, map[*sim.Node]bool{}
	s.watch(func(p sim.Packet) {
		if sim.Is[*wire.Runs](p) {
			lanes[p.From] = true
		} else if sim.Is[*wire.ChainState](p) {
			chains[p.From] = true
		}
	})
	n[2].Wipe()
	n[2].Start()
	s.untilVoting(n[2])
	s.want(len(lanes) > 2 && len(chains) > 2, "most peers serve some of the lanes and some of the chains")
}

// The times are simulated. Every unanswered question keeps its place in a window for a second.
func TestAPeerThatServesNothingDoesNotHoldUpACatchUp(t *testing.T) {
	s := scene.New(t, sim.Config{Shards: 512})
	s.Hold(sim.From(s.N[0]), sim.Is[*wire.Feed])
	s.N[2].PowerCut()
	s.N[2].Start()
	if !s.RunUntil(time.Second, s.N[2].Voting) {
		t.Fatal("it waits for the one peer that it does not need")
	}
}

func TestPagesThatTakeSecondsAreNotAskedForOverAndOver(t *testing.T) {
	try.Long(t)
	for seed := range uint64(12) { // which decides whom the node asks, and where their pages end
		pagesTakeSeconds(fiveWith(t, sim.Config{Seed: seed}))
	}
}

func pagesTakeSeconds(s stage, n []*sim.Node) {
	const transitions = 640
	w := s.Writer()
	for range transitions {
		s.Commit(n[0], w, w.Next(nil))
	}
	s.Converge()
	served := 0
	slow := func(p sim.Packet) bool {
		page, ok := p.Body.(*wire.ChainState)
		if ok {
			served += len(page.Entries)
		}
		return ok
	}
	n[2].Wipe()
	n[2].Start()
	for end := s.Now + 4*ages; !votes(n[2]) && s.Now < end; {
		queue := s.Hold(slow)
		s.Run(2 * time.Second)
		queue.Release()
	}
	s.want(votes(n[2]) && served < transitions*3/2, "most pages are served once")
}
