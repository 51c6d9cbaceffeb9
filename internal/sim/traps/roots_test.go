package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// foldTime is enough for every operator to have had its turn, and too short for a stranded tail's rescue.
const foldTime = 400 * time.Millisecond

// rootReaches reads an account's root until it has a height.
func (s stage) rootReaches(n *sim.Node, desk *sim.Writer, height uint64) {
	s.t.Helper()
	for end := s.Now + ages; s.Root(n, desk).Height() < height; s.Run(moment) {
		s.want(s.Now < end, "the root catches up")
	}
}

// twoDesks returns the desks of an account whose root, at every operator, folds the binding of each.
func (s stage) twoDesks() (a, b *sim.Writer) {
	s.t.Helper()
	desks := s.Desks(2)
	for i, desk := range desks {
		s.Commit(s.N[i], desk, desk.Next(nil))
	}
	s.rootReaches(s.N[0], desks[0], 2)
	s.Converge()
	return desks[0], desks[1]
}

func TestARootOmitsAConsumerUntilItCanIncludeThePayer(t *testing.T) {
	s, n := five(t)
	payer, payee := s.twoDesks()
	repair := s.noRepair()
	s.Hold(sim.Is[*wire.Commit], sim.From(n[0]))
	s.Commit(n[0], payer, payer.Next(nil, payee.Address))
	s.Until("the output is saved", func() bool { return s.Counts["Delivered"] > 0 })
	n[0].Crash() // before it folds, and nobody else knows of the payer's commit

	s.Commit(n[1], payee, payee.Next(s.Fetch(n[1], payee.Client)))
	s.Run(foldTime)
	s.want(s.Root(n[1], payee).Height() == 2, "the value is not counted twice")
	repair.Stop()
	s.rootReaches(n[1], payee, 4)
}

func TestMarksMustBeExact(t *testing.T) {
	for name, mark := range map[string]uint64{"inflated, to freeze the root": 1000, "deflated, to count a value twice": 0} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			payer, payee := s.twoDesks()
			s.Commit(n[0], payer, payer.Next(nil, payee.Address))
			s.Converge()
			runs := s.Fetch(n[1], payee.Client)
			forged := s.twin(payee).Next(runs)
			forged.Marks[0] = mark
			forged.Sign(s.Net, payee.Key)
			s.fails(payee.Submit(n[1], forged), wire.Invalid)

			s.Commit(n[1], payee, payee.Next(runs))
			s.rootReaches(n[2], payee, 4)
		})
	}
}

func TestAChainCannotLeaveItsAccountToShedItsMarks(t *testing.T) {
	s, n := five(t)
	desk, _ := s.twoDesks()
	escape := desk.Next(nil)
	escape.Account = format.Hash{}
	escape.Sign(s.Net, desk.Key)
	s.fails(desk.Submit(n[0], escape), wire.Invalid)
}

// A proposer that chased dependencies upward would never finish here: each head depends on a newer one.
func TestRootsAdvanceWhileDesksPayEachOtherWithoutPause(t *testing.T) {
	s, n := five(t)
	desks := s.Desks(3) // the third is offline throughout
	var heights []uint64
	for turn := range 100 {
		desk, via := desks[turn%2], n[turn%2]
		s.Commit(via, desk, desk.Next(s.Fetch(via, desk.Client), desks[1-turn%2].Address))
		if turn%25 == 24 {
			heights = append(heights, s.Root(n[4], desk).Height())
		}
	}
	s.want(heights[0] > 0 && len(slices.Compact(heights)) == 4, "each read under load is higher than the last")
}

func TestARootOmitsAnUncommittedTail(t *testing.T) {
	s, n := five(t)
	a, b := s.twoDesks()
	s.Hold(sim.Is[*wire.Vote], sim.To(n[0]))
	tail := a.Next(nil)
	a.Submit(n[0], tail)
	s.stored(tail, n...)
	s.Commit(n[1], b, b.Next(nil))
	s.Run(foldTime)
	root := s.Root(n[0], a)
	s.want(root.Leaves[0].Number == 1 && root.Leaves[1].Number == 2, "the root folds only what is certified")
}

func TestRivalProposersPublishOneChainOfRoots(t *testing.T) {
	s, n := five(t)
	a, b := s.twoDesks()
	s.noRepair()
	s.Hold(sim.Is[*wire.Commit]) // so each owner folds its own desk's commit alone
	proposals := s.Hold(sim.Is[*wire.Propose])
	s.Commit(n[0], a, a.Next(nil))
	s.Commit(n[1], b, b.Next(nil))
	s.Run(foldTime)
	s.want(len(proposals.Held) == 8, "two cuts are on offer, neither above the other")

	proposals.Release()
	s.rootReaches(n[4], a, 4)
}

// publishUnseen has the first operator publish a root of height 3, and tell nobody. No other folds again.
func (s stage) publishUnseen(desk *sim.Writer) {
	s.t.Helper()
	s.noRepair()
	s.Hold(sim.Is[*wire.Propose], sim.From(s.N[1:]...))
	news := s.Hold(sim.Is[*wire.AccountState])
	s.Commit(s.N[0], desk, desk.Next(nil))
	s.Until("the root is published", func() bool { return len(news.Held) == 4 })
	news.Stop()
}

func TestAReadWritesBackTheRootThatItReturns(t *testing.T) {
	s, n := five(t)
	desk, other := s.twoDesks()
	s.publishUnseen(desk)
	s.want(s.Root(n[0], desk).Height() == 3, "the publisher returns its root")
	n[0].Crash()
	s.want(s.Root(n[4], other).Height() == 3, "a new reader at another operator gets no older one")
}

func TestARootIsReadFromAMajorityOrNotAtAll(t *testing.T) {
	s, n := five(t)
	desk, _ := s.twoDesks()
	s.Isolate(n[3], n[4])
	s.Commit(n[0], desk, desk.Next(nil))
	s.rootReaches(n[0], desk, 3)
	s.fails(desk.Call(n[4], &wire.ReadRoot{Account: *desk.Account}), wire.NoMajority)

	each(crash, n[0], n[1])
	s.Heal()
	s.want(s.Root(n[4], desk).Height() == 3, "the operator that missed the root returns it")
}

func TestAReadOfARootAsksAllItsQuestionsAtOnce(t *testing.T) {
	s, n := five(t)
	desk, _ := s.twoDesks()
	ranks, asked := s.Hold(sim.Is[*wire.Rank]), s.Hold(sim.Is[*wire.AskTip])
	read := desk.Call(n[0], &wire.ReadRoot{Account: *desk.Account})
	s.Run(20 * time.Millisecond)
	s.want(len(ranks.Held) > 0 && len(asked.Held) > 0, "the roster is asked for before the root is known")
	ranks.Release()
	s.Run(20 * time.Millisecond)
	s.want(len(read.Replies) == 0, "the root waits for the roster")
	asked.Release()
	s.want(scene.Reply[*format.Root](s.Scene, read).Height() == 2, "the member gets it")
}

// The roster answers before the removal, and the root only after it.
func TestARemovedDeskCannotKeepAReadOpenForLaterRoots(t *testing.T) {
	s, n := five(t)
	desks := boundDesks(s.Scene, 3)
	stayer, leaver := desks[0], desks[2]
	s.rootReaches(n[0], stayer, 3)
	s.Converge()
	ranks := s.Hold(sim.Is[*wire.Rank], sim.To(n[4]))
	read, limit := leaver.Call(n[4], &wire.ReadRoot{Account: *leaver.Account}), s.Now+wire.DoubtAfter+foldTime
	s.Run(moment)
	amend(s.Scene, leaver.Account, leaves(leaver), desks...)
	s.want(len(read.Replies) == 0, "the read outlasts the removal")
	s.fails(leaver.Call(n[1], &wire.ReadRoot{Account: *leaver.Account}), wire.Denied)

	s.Run(limit - s.Now)
	s.Commit(n[0], stayer, stayer.Next(nil))
	s.rootReaches(n[0], stayer, 4)
	ranks.Release()
	_ = scene.Reply[*wire.Problem](s.Scene, read)
}
