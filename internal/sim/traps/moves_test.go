package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

// pairs returns a stage whose operators each have a node with the shard, and a spare one.
func pairs(t *testing.T) (s stage, n, spare []*sim.Node) {
	s, n = fiveWith(t, sim.Config{Nodes: 2})
	for operator := range n {
		spare = append(spare, s.Node(operator, 1))
	}
	return s, n, spare
}

func TestThreeOperatorsRebalanceAtOnce(t *testing.T) {
	s, n, spare := pairs(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	note := s.saveOnThree(n[0], w)
	for operator := range 3 {
		move(n[operator], spare[operator])
	}
	s.untilVoting(spare[:3]...)
	s.Heal()
	s.Converge()

	s.waiting(spare[1], w, note)
	s.Commit(spare[1], w, w.Next(s.Fetch(spare[1], w.Client)))
}

func TestAMoveFreezesItsSourceAndCarriesTheLastWrites(t *testing.T) {
	s, n, spare := pairs(t)
	copying := s.Hold(sim.Is[*wire.Feed], sim.To(spare[0]))
	move(n[0], spare[0])
	s.Until("the copy is on its way", func() bool { return len(copying.Held) > 0 })
	note := s.saveOnThree(n[0], s.Writer())
	copying.Release()
	s.untilVoting(spare[0])
	s.want(spare[0].Durable.Holds(note.ID), "the target has the note that came during the copy")

	s.Isolate(n[0])
	restart(n[0])
	s.neverVotes(n[0])
}

func TestARepeatedHandoverDoesNotReviveOldState(t *testing.T) {
	s, n, spare := pairs(t)
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	note := s.saveOnThree(spare[0], s.Writer())
	s.Isolate(n[0], spare[0])
	spare[0].Wipe()
	spare[0].Start() // still under orders to inherit from the frozen source, which lacks the note
	s.neverVotes(spare[0])

	s.Heal()
	s.untilVoting(spare[0])
	s.want(spare[0].Durable.Holds(note.ID), "it caught up from the other operators")
}

func TestAMoveDoesNotLaunderAnUnprovenDisk(t *testing.T) {
	s, n, spare := pairs(t)
	old := n[0].Snapshot()
	s.saveOnThree(n[0], s.Writer())
	s.Isolate(n[0], spare[0])
	n[0].RollBack(old)
	n[0].PowerCut()
	n[0].Start()
	move(n[0], spare[0])
	s.neverVotes(spare[0])
	s.want(spare[0].Replica(0).Kind() == wire.Unproven, "the target inherited the source's kind")
}

func TestANoteRetriedWhileItsShardMovesInBothOperatorsIsConsumedOnce(t *testing.T) {
	s, n, spare := pairs(t)
	w, acks := s.Writer(), s.Hold(sim.Is[*wire.Held])
	note := s.NewNote(w.Address, 0)
	s.unanswered(s.Offer(n[0], note), "the first try is in doubt")
	restart(n[1]) // so that it forgets where the first copy is
	move(n[0], spare[0])
	move(n[1], spare[1])
	s.unanswered(s.Offer(n[1], note), "so is the retry")
	s.untilVoting(spare[0], spare[1])
	acks.Release()
	s.Converge()
	s.saved(s.Offer(spare[1], note))

	copies := s.Fetch(spare[0], w.Client)
	s.want(len(copies) == 3, "each try is in a lane of its own")
	s.Commit(spare[0], w, w.Next(copies[:1]))
	s.fails(w.Submit(spare[1], w.Next(copies[1:2])), wire.Spent)
	s.waiting(n[2], w)
	s.Converge()
}

func TestAReplacedNodeThatStillRunsIsFenced(t *testing.T) {
	s, n, spare := pairs(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	n[0].Pause()
	replace(spare[0])
	s.untilVoting(spare[0])
	n[0].Resume()
	s.want(votes(n[0]), "the old node has not been told")

	stale := s.twin(w).Next(nil)
	s.fails(w.Submit(n[0], stale), wire.InDoubt, wire.NotReady, wire.NoMajority)
	s.Until("the old node stops", func() bool { return !votes(n[0]) })
	s.Commit(n[1], w, w.Next(nil))
}

func TestASilentNodeKeepsItsShardWhileThereIsNobodyToCatchUpFrom(t *testing.T) {
	s, n, spare := pairs(t)
	each(crash, n[0], n[1], n[2])
	replace(spare[0])
	s.neverVotes(spare[0])

	n[0].Start()
	s.Save(n[0], s.Writer().Address) // it was not outranked, so there is a majority again
}

func TestAWrongViewOfPlacementCostsOnlyARetry(t *testing.T) {
	for _, age := range []time.Duration{0, moment} {
		s, n, spare := pairs(t)
		s.Run(age)
		comparison := s.Hold(sim.Is[*wire.AskFeed]) // with which a start would put the view right
		owner := s.Writer()
		misplace(n[0], spare[1:])
		note := s.NewNote(owner.Address, 0)
		s.fails(s.Offer(n[0], note), wire.NoMajority)
		s.saved(s.Offer(spare[1], note)) // any node forwards
		comparison.Release()
		s.Converge()
		s.waiting(n[0], owner, note)
	}
}

func TestAWrongViewOfPlacementAtAStartCostsNothing(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	misplace(n[0], spare[1:])
	note := s.Save(n[0], owner.Address)
	s.Converge()
	s.waiting(n[0], owner, note)
}

// misplace has a node believe that these others hold the shard.
func misplace(n *sim.Node, wrong []*sim.Node) {
	for _, other := range wrong {
		n.SetHome(0, other.ID)
	}
}

func TestATargetThatRebootsBeforeTheFreezeStillInheritsACurrentShard(t *testing.T) {
	s, n, spare := pairs(t)
	rebooted := false
	s.Hold(func(p sim.Packet) bool {
		ask, ok := p.Body.(*wire.AskFeed)
		return ok && ask.Ticket != 0 && !rebooted
	})
	move(n[0], spare[0])
	s.Until("the target has a ticket", func() bool { return spare[0].Durable.Shard(0).Ticket() != 0 })
	spare[0].PowerCut()
	each(crash, n[1], n[2]) // so it cannot catch up from its peers
	rebooted = true
	spare[0].Start()
	s.untilVoting(spare[0])
}

func TestASourceFreezesOnlyAfterAShortPass(t *testing.T) {
	s, n, spare := pairs(t)
	first := s.Hold(sim.Is[*wire.Feed], sim.To(spare[0]))
	move(n[0], spare[0])
	s.Run(time.Second)
	first.Release()
	second := s.Hold(sim.Is[*wire.Feed], sim.To(spare[0]))
	s.Until("the shard is read again", func() bool { return len(second.Held) > 0 })
	s.want(n[0].Replica(0).Current(), "the source votes on after a long pass")
	s.want(spare[0].Core.Welcoming(), "the target does not turn its clients away meanwhile")
	second.Release()
	s.untilVoting(spare[0])
}

// ageSpare puts a spare node back on a disk that a peer knows to be old. It holds no shard, so it talks to no peer and is not told.
func (s stage) ageSpare(spare, peer *sim.Node) {
	old := spare.Snapshot()
	holder := s.N[spare.ID.Operator]
	move(holder, spare)
	s.untilVoting(spare)
	s.Save(peer, s.Writer().Address)
	s.Converge()
	move(spare, holder)
	s.untilVoting(holder)
	s.Converge()
	spare.RollBack(old)
	spare.PowerCut()
	restart(holder) // so that it forgets the spare's disk
	spare.Start()
}

func TestAShardThatMovesOntoAnOldDiskStaysCurrent(t *testing.T) {
	s, n, spare := pairs(t)
	s.ageSpare(spare[0], n[1])
	owner := s.Writer()
	note := s.saveOnThree(n[0], owner) // and with two operators cut off, nobody could catch up
	stale := s.Hold(sim.Is[*wire.Stale])
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	s.Until("a peer finds the disk old", func() bool { return len(stale.Held) > 0 })
	stale.Release()
	s.Run(ages)
	s.want(votes(spare[0]), "the heir votes on")
	s.waiting(spare[0], owner, note)
}

func TestAnOldDiskThatIsFoundOutAfterTheFreezeStillInherits(t *testing.T) {
	s, n, spare := pairs(t)
	s.ageSpare(spare[0], n[1])
	owner := s.Writer()
	note := s.saveOnThree(n[0], owner)
	lastPage := s.Hold(func(p sim.Packet) bool {
		page, ok := p.Body.(*wire.Feed)
		return ok && page.Ticket != 0
	})
	move(n[0], spare[0])
	s.Until("the source is frozen", func() bool { return len(lastPage.Held) > 0 })
	stale := s.Hold(sim.Is[*wire.Stale])
	n[1].SetHome(0, spare[0].ID)
	s.Offer(n[1], s.NewNote(s.Writer().Address, 0))
	s.Until("a peer finds the disk old", func() bool { return len(stale.Held) > 0 })
	stale.Release()
	s.Run(moment)
	lastPage.Release()
	s.untilVoting(spare[0])
	s.Run(ages)
	s.waiting(spare[0], owner, note)
}

func TestTheAdministratorsStatementCoversAShardBetweenTwoNodes(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	note := s.saveOnThree(n[0], owner)
	s.Heal()
	lastPage := s.Hold(sim.Is[*wire.Feed], sim.To(spare[0]), func(sim.Packet) bool { return n[0].Replica(0).Heir() != 0 })
	move(n[0], spare[0])
	s.Until("the source is frozen", func() bool { return len(lastPage.Held) > 0 })
	each(powerCut, s.All()...)
	lastPage.Stop()
	each((*sim.Node).StartTrusted, n[0], spare[0], n[1], spare[1], n[2], spare[2])
	s.untilVoting(spare[0], n[1], n[2])
	s.waiting(spare[0], owner, note)
}

func TestTheAdministratorsStatementIsNotLostInAMove(t *testing.T) {
	s, n, spare := pairs(t)
	each(powerCut, s.All()...)
	each((*sim.Node).StartTrusted, n[0], spare[0])
	spare[0].Place(0, catchup.Order{Hold: true, From: &n[0].ID.Index})
	s.Run(ages)
	each((*sim.Node).StartTrusted, n[1], n[2])
	s.untilVoting(spare[0], n[1], n[2])
}

func TestATrustedSourceThatRestsStillHandsItsShardOn(t *testing.T) {
	s, n, spare := pairs(t)
	n[0].PowerCut()
	move(n[0], spare[0])
	n[0].StartTrusted()
	s.untilVoting(spare[0])
}

func TestAMoveThatOnlyEvensTheLoadNeverFreezesAfterALongPass(t *testing.T) {
	s, n, spare := pairs(t)
	n[0].Place(0, catchup.Order{})
	spare[0].Place(0, catchup.Order{Hold: true, From: &n[0].ID.Index, Optional: true})
	slow := s.Hold(sim.Is[*wire.Feed], sim.To(spare[0]))
	for range 5 {
		s.Run(900 * time.Millisecond)
		slow.Release()
		slow = s.Hold(sim.Is[*wire.Feed], sim.To(spare[0]))
	}
	s.want(n[0].Replica(0).Current(), "the source votes on, though the passes get no shorter")
	slow.Release()
	s.untilVoting(spare[0])
}

func TestAShardMayPauseOnlyWhileTheOtherOperatorsCanServeIt(t *testing.T) {
	s, n := five(t)
	mayPause := func() bool {
		s.Save(n[0], s.Writer().Address)
		s.Run(ages)
		return n[0].Core.MayPause()
	}
	n[1].Crash()
	s.want(mayPause(), "three others are enough")
	n[2].Pause()
	s.want(!mayPause(), "two are not")
	n[2].Resume()
	s.want(mayPause(), "it may again")
}
