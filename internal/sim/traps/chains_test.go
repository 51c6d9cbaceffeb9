package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestTwinsThatSplitTheVotesTwoToTwoDoNotWedgeTheChain(t *testing.T) {
	s, n := five(t)
	repair, left := s.noRepair(), s.Writer()
	right := s.twin(left)
	a, b := left.Next(nil), right.Next(nil)
	toRight := s.Hold(sim.Is[*wire.Accept], sim.From(n[0]), sim.To(n[2:]...))
	left.Submit(n[0], a)
	s.stored(a, n[0], n[1])
	s.Isolate(n[0], n[1])
	s.Hold(sim.Is[*wire.Accept], sim.To(n[4]))
	right.Submit(n[2], b)
	s.stored(b, n[2], n[3])
	n[4].Crash()
	s.want(s.Oracle.Head(left.Address) == 0, "neither has a majority")

	s.Heal()
	repair.Stop()
	toRight.Stop()
	s.Commit(n[3], right, b)
	s.beaten(n[1], left, a, b)
	s.fails(left.Submit(n[1], left.Next(nil)), wire.Gap) // a descendant of the loser
	s.Commit(n[1], right, right.Next(nil))
}

// The desk is not the proposer, so the term's owner decides which branch is voted on.
func TestADeskCannotPutTwoBranchesIntoOneTerm(t *testing.T) {
	s, n := five(t)
	w, slow := s.Writer(), s.Hold(sim.Is[*wire.Vote])
	first, second := s.twin(w).Next(nil), w.Next(nil)
	w.Submit(n[0], first)
	s.stored(first, n...)
	s.unanswered(w.Submit(n[0], second), "the second branch waits for the outcome of the first")
	slow.Release()
	s.beaten(n[0], w, second, first)
}

func TestADeskCannotForkByOfferingEveryOperatorTwoBranches(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	var calls []*sim.Call
	for _, via := range append(n, n...) {
		calls = append(calls, w.Submit(via, s.twin(w).Next(nil)))
	}
	s.Run(ages)
	s.Converge()

	s.want(s.Oracle.Head(w.Address) == 2, "one branch committed")
	for _, call := range calls {
		if stretch, certified := s.Await(call).(*format.Stretch); certified {
			s.want(stretch.Headers[0].Hash(s.Net) == s.Oracle.Committed(w.Address, 2).Hash(s.Net), "every certificate is for that one")
		}
	}
}

func TestRivalWritesDoNotLockTheChain(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	for range 20 {
		began := s.Now
		first, second := w.Submit(n[0], s.twin(w).Next(nil)), w.Submit(n[1], s.twin(w).Next(nil))
		s.Await(first)
		s.Await(second)
		s.Claim(n[2], w)
		s.Commit(n[2], w, w.Next(nil))
		s.want(s.Now-began < time.Second, "the next write commits within a simulated second")
	}
}

func TestTwoVotesCertifyNothing(t *testing.T) {
	s, n := five(t)
	s.noRepair()
	s.Hold(sim.Is[*wire.Accept], sim.To(n[2:]...))
	w := s.Writer()
	s.unanswered(w.Submit(n[0], w.Next(nil)), "two votes earn no certificate")
}

func TestVotesOfDifferentTermsNeverAddUp(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	next := w.Next(nil)
	old, rest := s.Hold(sim.Is[*wire.Vote], sim.From(n[1], n[2])), s.Hold(sim.Is[*wire.Vote])
	s.unanswered(w.Submit(n[0], next), "the first term's votes are in flight")
	old.Stop()
	restart(n[0])
	call := w.Submit(n[0], next)
	s.unanswered(call, "the second term has only its owner's vote")

	rest.Stop()
	old.Release()
	s.unanswered(call, "two old votes and a new one are no majority")
	scene.Reply[*format.Stretch](s.Scene, call) // once the owner asks again
}

func TestAPromiseRefusesTheOlderTerm(t *testing.T) {
	s, n := five(t)
	s.noRepair()
	first := s.Writer()
	second := s.twin(first)
	older, newer := s.Hold(sim.Is[*wire.Accept], sim.From(n[0])), s.Hold(sim.Is[*wire.Accept], sim.From(n[4]))
	s.Hold(sim.Is[*wire.Prepare], sim.To(n[0]))
	s.Hold(sim.Is[*wire.Commit])
	s.Hold(sim.Is[*wire.Tip]) // or the older owner would hear of the newer
	s.unanswered(first.Submit(n[0], first.Next(nil)), "the older term is open")
	winner := second.Next(nil)
	s.unanswered(second.Submit(n[4], winner), "so is the newer, which adopted nothing")

	older.Release()
	s.Run(moment)
	newer.Release()
	s.Commit(n[4], second, winner)
}

// commitUnseen commits a transition on the first three operators, of which only the first learns so.
func (s stage) commitUnseen(w *sim.Writer) *format.Transition {
	s.t.Helper()
	s.Isolate(s.N[3], s.N[4])
	news, next := s.Hold(sim.Is[*wire.Commit]), w.Next(nil)
	s.Commit(s.N[0], w, next)
	s.Run(moment)
	news.Stop()
	s.Heal()
	return next
}

func TestANewTermAdoptsACommitThatOneSurvivorHolds(t *testing.T) {
	s, n := five(t)
	s.noRepair()
	w := s.Writer()
	rival := s.twin(w).Next(nil)
	committed := s.commitUnseen(w)
	each(crash, n[0], n[1])
	s.beaten(n[4], w, rival, committed)
}

func TestAnEmptyLogDoesNotTakeOnATermThatAdoptedMore(t *testing.T) {
	s, n := five(t)
	s.noRepair()
	w := s.Writer()
	rival := s.twin(w).Next(nil)
	committed := s.commitUnseen(w)

	// Only the two empty logs hear the next term's Accept. If they took on its term, they would outrank the commit.
	restart(n[0])
	s.Hold(sim.Is[*wire.Accept], sim.From(n[0]), sim.To(n[1], n[2]))
	s.unanswered(w.Call(n[0], &wire.Claim{}), "the empty logs cannot vote")
	each(crash, n[0], n[1])
	s.beaten(n[4], w, rival, committed)
}

// strand leaves a transition in one operator's log alone, and cuts that operator off.
func (s stage) strand(n *sim.Node, w *sim.Writer, t *format.Transition) {
	s.t.Helper()
	s.Hold(sim.Is[*wire.Accept], sim.From(n), func(p sim.Packet) bool { return p.Body.(*wire.Accept).Hash == t.Hash(s.Net) })
	w.Submit(n, t)
	s.stored(t, n)
	s.Isolate(n)
}

// dropTail has a transition that consumes a note stored by the loser alone, and then replaced through the winner.
func (s stage) dropTail(loser, winner *sim.Node) (*sim.Writer, format.Note, []format.Run) {
	s.t.Helper()
	w := s.Writer()
	note, runs := s.Save(loser, w.Address), s.Fetch(loser, w.Client)
	s.strand(loser, w, s.twin(w).Next(runs))
	s.Commit(winner, w, w.Next(nil))
	s.Heal()
	s.Converge()
	return w, note, runs
}

func TestADroppedTailUnspendsItsNotes(t *testing.T) {
	s, n := five(t)
	w, note, runs := s.dropTail(n[0], n[1])
	s.Commit(n[0], w, w.Next(runs))
	s.want(s.Oracle.Consumed(note.ID), "the note is consumed after all")
}

func TestADroppedTailDeletesNoLateCopyOfItsNotes(t *testing.T) {
	s, n := five(t)
	w, note, _ := s.dropTail(n[0], n[1])
	s.saved(s.Offer(n[1], note)) // a copy that comes now is checked against the spent ids
	s.Run(ages)
	s.waiting(n[0], w, note)
}

// A teller or a shop has nothing to write until its fetch returns, so no writer opens the next term.
func TestAFetchDoesNotWaitOutAnOwnerThatIsGone(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Save(n[1], w.Address)
	s.Hold(sim.Is[*wire.Commit], sim.From(n[0]))
	s.Commit(n[0], w, w.Next(nil))
	n[0].Crash()
	n[1].Steer(func(core *protocol.Core) { core.Lose(n[0].ID) })
	began := s.Now
	s.want(len(s.Fetch(n[1], w.Client)) == 1, "the note is fetched")
	s.want(s.Now-began < 300*time.Millisecond, "the tail is finished long before it counts as stranded")
}

func TestAStrandedTailFinishesWithoutItsWriterOrOwner(t *testing.T) {
	s, n := five(t)
	w, payee := s.Writer(), s.Writer()
	s.Hold(sim.Is[*wire.Commit], sim.From(n[0]))
	s.Hold(sim.Is[*wire.Append], sim.From(n[0]))
	paid := w.Next(nil, payee.Address)
	s.Commit(n[0], w, paid)
	n[0].Wipe() // with the only certificate
	s.noRepair()
	each(restart, n[1:]...) // so they must find the tail on disk

	s.Run(ages)
	s.want(n[4].Durable.Chain(w.Address).Committed == 1, "the others finished the tail")
	s.waiting(n[4], payee, paid.Outputs...)
}

func TestOnlyANewerClaimFencesAWriter(t *testing.T) {
	s, n := five(t)
	running := s.Writer()
	s.Claim(n[0], running)
	for _, via := range n { // five terms
		s.Commit(via, running, running.Next(nil))
	}

	s.Isolate(n[3], n[4])
	standby := s.twin(running)
	s.Claim(n[0], standby)
	each(crash, n[0], n[1])
	s.Heal()
	fenced := s.Fails(running.Submit(n[3], running.Next(nil)), wire.Fenced) // by an operator that missed the claim
	s.want(fenced.Claim == standby.Claim, "the refusal names the newer claim")
	s.Commit(n[3], standby, standby.Next(nil))
}

func TestATransitionMustExtendTheChainByOne(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	branch := s.twin(w)
	s.Commit(n[0], w, w.Next(nil))
	branch.Next(nil)
	s.fails(w.Submit(n[0], branch.Next(nil)), wire.Gap) // the right number after the wrong hash
	w.Next(nil)
	s.fails(w.Submit(n[0], w.Next(nil)), wire.Gap) // a number skipped
}

func TestATransitionConsumesOnlyItsOwnSavedNotes(t *testing.T) {
	s, n := five(t)
	owner, thief := s.Writer(), s.Writer()
	note := s.Save(n[0], owner.Address)
	runs := s.Fetch(n[0], owner.Client)
	s.fails(thief.Submit(n[0], thief.Next(runs)), wire.UnknownNote)
	s.fails(thief.Submit(n[0], s.twin(owner).Next(runs)), wire.Denied)
	runs[0].Notes[0] = s.NewNote(owner.Address, 0) // never sent
	s.fails(owner.Submit(n[0], owner.Next(runs)), wire.UnknownNote)
	s.waiting(n[0], owner, note)
}

func TestAnOwnerThatMissedANoteFetchesItBeforeRefusing(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.saveOnThree(n[0], w)
	runs := s.Fetch(n[0], w.Client)
	each(crash, n[0], n[1])
	s.Heal()
	s.Commit(n[4], w, w.Next(runs))
}
