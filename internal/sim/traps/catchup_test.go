package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// forget wipes the second operator, and lets it catch up from the last three, which lack what it vouched for.
func (s stage) forget() {
	s.t.Helper()
	s.Cut(s.N[0], s.N[1])
	s.Cut(s.N[1], s.N[0])
	s.N[1].Wipe()
	s.N[1].Start()
	s.untilVoting(s.N[1])
}

func TestAnAcknowledgmentFromBeforeAWipeIsVoid(t *testing.T) {
	s, n := five(t)
	s.noRepair()
	third := s.Hold(sim.Is[*wire.Append], sim.To(n[2]))
	rest := s.Hold(sim.Is[*wire.Append], sim.To(n[3], n[4]))
	call := s.Offer(n[0], s.NewNote(s.Writer().Address, 0))
	s.unanswered(call, "two operators have the note")
	s.forget()

	third.Release()
	s.unanswered(call, "three acknowledgments of two copies earn no receipt")
	rest.Release()
	s.saved(call)
}

func TestAVoteFromBeforeAWipeIsVoid(t *testing.T) {
	s, n := five(t)
	s.noRepair()
	third := s.Hold(sim.Is[*wire.Accept], sim.To(n[2]))
	rest := s.Hold(sim.Is[*wire.Accept], sim.To(n[3], n[4]))
	w := s.Writer()
	next := w.Next(nil)
	call := w.Submit(n[0], next)
	s.unanswered(call, "two operators have voted")
	s.forget()

	third.Release()
	s.unanswered(call, "three votes for two copies earn no certificate")
	rest.Release()
	s.Commit(n[0], w, next)
}

func TestCatchUpRestoresEveryKindOfState(t *testing.T) {
	s, n := five(t)
	desk, other := s.twoDesks()
	note := s.Save(n[0], desk.Address)
	s.Claim(n[0], desk)
	s.Hold(sim.Is[*wire.Vote])
	s.Hold(sim.Is[*wire.ChainState], sim.To(n[3]))
	tail := desk.Next(nil)
	desk.Submit(n[0], tail)
	s.stored(tail, n...)
	other.Call(n[3], &wire.Claim{}) // its term never opens, so only the promise is left of it
	s.Run(moment)
	n[2].Wipe()
	n[2].Start()
	s.untilVoting(n[2])

	back, peer, id := n[2].Durable, n[1].Durable, desk.Account.ID(s.Net)
	s.want(back.Holds(note.ID), "it has the lanes")
	s.want(back.Chain(desk.Address) == peer.Chain(desk.Address), "it has the claim and the tail")
	s.want(back.Chain(other.Address) == peer.Chain(other.Address), "it has the promise")
	account := back.Account(id)
	s.want(account.Published != nil && account.Published.Height() == 2, "it has the published root")
	s.want(account.Cut.Root(s.Net, desk.Account).Height() == 2, "it has the accepted cut")
}

func TestCatchUpTakesSpentIDsFromTheWinningChainAlone(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	note, runs := s.Save(n[0], w.Address), s.Fetch(n[0], w.Client)
	s.strand(n[0], w, s.twin(w).Next(runs))
	n[0].PowerCut()
	s.Commit(n[1], w, w.Next(nil))
	s.Heal()
	n[0].Start()
	s.untilVoting(n[0])
	s.waiting(n[0], w, note)
	s.Commit(n[0], w, w.Next(runs))
}

func TestCatchUpSurvivesCrashesAndCostsWhatWasMissed(t *testing.T) {
	s, n := five(t)
	const chains = 200 // more than a page of a feed
	for range chains {
		w := s.Writer()
		s.Commit(n[0], w, w.Next(nil))
	}
	n[2].Wipe()
	n[2].Start()
	asked := s.Counts["AskChain"]
	s.Until("half the chains are asked for", func() bool { return s.Counts["AskChain"] > asked+chains/2 })
	restart(n[2])
	s.want(!votes(n[2]), "an unfinished catch-up proves nothing")
	s.Converge()

	n[2].PowerCut()
	missed := s.Writer()
	s.Commit(n[0], missed, missed.Next(nil))
	asked = s.Counts["AskChain"]
	n[2].Start()
	s.untilVoting(n[2])
	s.want(s.Counts["AskChain"]-asked < len(n), "only the missed chain is fetched")
}

// Traffic in another shard keeps the peer among the prompt ones, of which each lane picks one.
func TestACatchUpGetsPastAPeerThatLivesButSendsNoPages(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Shards: 2}), t}
	n, mailboxes := s.N, map[format.Shard]format.Address{}
	for len(mailboxes) < 2 {
		address := s.NewKey().Address()
		mailboxes[s.Net.ShardOf(address)] = address
	}
	for _, writer := range n {
		s.saved(s.Offer(writer, s.NewNote(mailboxes[0], 0)))
	}
	s.Converge()
	s.Hold(sim.Is[*wire.AskRuns], sim.To(n[0]))
	n[2].Wipe()
	n[2].Start()
	s.Until("the empty shard is current", func() bool { return n[2].Replica(1).Current() })
	for end := s.Now + ages; s.Now < end; s.Run(moment) {
		for _, writer := range []*sim.Node{n[0], n[1], n[3], n[4]} {
			s.saved(s.Offer(writer, s.NewNote(mailboxes[1], 0)))
		}
	}
	s.want(votes(n[2]), "it has fetched its lanes from the others")
}
