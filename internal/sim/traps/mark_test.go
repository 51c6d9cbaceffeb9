package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// agreeToMark is one turn of an administrator's command.
func (s stage) agreeToMark(n *sim.Node, wanted uint64) access.Marking {
	s.t.Helper()
	n.Steer(func(core *protocol.Core) { core.Access().Learn(func() {}) }) // as every real node does at its start
	s.Until("the node knows the time", func() bool { return n.Core.NetworkTime() != 0 })
	var marking *access.Marking
	n.Steer(func(core *protocol.Core) {
		refusal := core.Access().AgreeToMark(wanted, func(got access.Marking) { marking = &got })
		s.want(refusal == nil, "the command is taken")
	})
	s.Until("the command ends", func() bool { return marking != nil })
	return *marking
}

// markRecovery has n raise the mark with two other operators that vote, and returns it once a majority has it.
func (s stage) markRecovery(n *sim.Node) uint64 {
	s.t.Helper()
	others := slices.DeleteFunc(slices.Clone(s.N), func(o *sim.Node) bool {
		return o.ID.Operator == n.ID.Operator || !o.Up()
	})
	s.agreeToMark(others[0], 0)
	s.agreeToMark(others[1], 0)
	spread := s.agreeToMark(n, 0).Spread
	s.want(spread != nil && spread.Safe, "a majority has saved the mark")
	return n.Core.Mark().Fence
}

func (s stage) marked() bool {
	return slices.ContainsFunc(s.N, func(n *sim.Node) bool { return n.Core.Mark().Fence != 0 })
}

func TestAMarkTakesThreeOperatorsAtOnce(t *testing.T) {
	s, n, spare := pairs(t)
	for _, node := range []*sim.Node{n[0], spare[0], n[0], n[1]} {
		s.want(s.agreeToMark(node, 0).Spread == nil && !s.marked(), "two operators raise no mark")
	}
	s.Run(access.ConsentLasts)
	first := s.agreeToMark(spare[2], 0)
	s.want(slices.Equal(first.Agreed, []int{2}) && !s.marked(), "nor do commands that have ended")

	spare[3].WrongBy = time.Second // so it wants a mark that is later than the next one's present
	second := s.agreeToMark(spare[3], 0)
	s.want(s.agreeToMark(spare[4], 0).Spread.Safe, "three do, even from nodes that hold no shard")
	mark := n[0].Core.Mark()
	s.want(s.agreeToMark(spare[2], first.Wanted).Spread.Safe, "the first hears of it")
	s.want(s.agreeToMark(spare[3], second.Wanted).Spread.Safe, "and the second")
	s.want(s.agreeToMark(n[0], 0).Spread == nil && n[0].Core.Mark() == mark, "their consents are used up")
}

func TestAPowerCutIsMarkedOnlyIfThreeAgreeToAMerge(t *testing.T) {
	for agreeing := 1; agreeing <= 3; agreeing++ {
		s, n := five(t)
		s.Converge()
		each(powerCut, n...)
		each(start, n[:4]...)
		each(consent, n[:agreeing]...)
		s.Run(ages)
		n[4].Start()
		s.untilVoting(n...)
		s.want(s.marked() == (agreeing == 3), "a power cut is marked only on the word of three")
	}
}

func (s stage) markOfClaim(n *sim.Node, w *sim.Writer) uint64 {
	s.t.Helper()
	w.Claim.Counter++
	return scene.Reply[*wire.Claimed](s.Scene, w.Call(n, &wire.Claim{Claim: w.Claim})).Recovered
}

func TestEveryClaimAfterARecoveryTellsOfIt(t *testing.T) {
	s, n := five(t)
	s.Converge()
	last := uint64(0)
	for range 2 {
		each(wipe, n[:3]...)
		each(start, n[:3]...)
		each(consent, n...)
		s.untilVoting(n...)
		marks := make([]uint64, len(n))
		for i := range n {
			marks[i] = s.markOfClaim(n[i], s.Writer())
			s.want(marks[i] > last, "the claim tells of the recovery")
		}
		last = slices.Max(marks)
		for _, node := range n {
			node.WrongBy -= time.Hour // which must not hide the next one
		}
	}
}

func TestLostDisksThatAMajorityMakesUpForLeaveNoMark(t *testing.T) {
	s, n := five(t)
	each(wipe, n[:2]...)
	each(start, n[:2]...)
	each(consent, n[2]) // an administrator who is too hasty
	s.untilVoting(n...)
	for _, node := range n {
		s.want(s.markOfClaim(node, s.Writer()) == 0, "nobody is stopped")
	}
}

func TestANodeThatMissedAMarkLearnsItFromAnyMajority(t *testing.T) {
	s, n := five(t)
	each(crash, n[3], n[4])
	mark := s.markRecovery(n[1])
	each(crash, n[0], n[1], n[2])
	each(start, n[2], n[3], n[4])
	s.untilVoting(n[2:]...)
	s.want(s.markOfClaim(n[4], s.Writer()) == mark, "the claim tells of the recovery")
	standing := scene.Reply[*wire.Standing](s.Scene, s.Writer().Call(n[3], &wire.AskStanding{Fresh: true}))
	s.want(standing.Recovered == mark && standing.Fences, "so does a standing")
}

func TestAMarkReachesANodeThatHoldsNoShard(t *testing.T) {
	s, n, spare := pairs(t)
	n[3].Steer(func(core *protocol.Core) { core.Access().SetNeighbours([]wire.NodeID{spare[3].ID}) })
	s.Run(ages)
	mark := s.markRecovery(n[0])
	s.Until("the idle node has the mark", func() bool { return spare[3].Core.Mark().Fence == mark })
}

func TestAWriterThatRunsThroughARecoveryMustClaimAgain(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Claim(n[0], w)
	first := &wire.Submit{Claim: w.Claim, Transition: w.Next(nil), Heeds: true}
	scene.Reply[*format.Stretch](s.Scene, w.Call(n[0], first))
	mark := s.markRecovery(n[1])

	scene.Reply[*format.Stretch](s.Scene, w.Call(n[0], first)) // a repeat is answered as ever
	next := &wire.Submit{Claim: w.Claim, Transition: w.Next(nil), Heeds: true}
	problem, declined := s.Await(w.Call(n[0], next)).(*wire.Problem)
	s.want(declined && problem.Reason == wire.Fenced, "a writer that knows no mark is declined")
	s.want(s.markOfClaim(n[0], w) == mark, "the claim tells of the recovery")
	scene.Reply[*format.Stretch](s.Scene, w.Call(n[0], &wire.Submit{Claim: w.Claim, Transition: next.Transition, Heeds: true, Recovered: mark}))
}

func TestTheNetworksTimeIsRightWhileThreeClocksAre(t *testing.T) {
	for _, wrong := range [][2]time.Duration{{time.Hour, 48 * time.Hour}, {-time.Hour, -48 * time.Hour}, {time.Hour, -time.Hour}} {
		s, n := five(t)
		s.Run(5 * time.Second)
		began, was := s.Now, n[4].Core.NetworkTime()
		n[0].WrongBy, n[1].WrongBy = wrong[0], wrong[1]
		s.Run(5 * time.Second)
		for _, node := range n {
			told := scene.Reply[*wire.Pong](s.Scene, s.Writer().Call(node, &wire.Ping{})).Time
			off := time.Duration(told-was)*time.Millisecond - (s.Now - began)
			s.want(was != 0 && off.Abs() < time.Second, "every node tells the right time")
		}
	}
}

func TestANodeTellsNoTimeBeforeItHasHeardAMajority(t *testing.T) {
	s, n := five(t)
	each(crash, n...)
	each(start, n[0], n[1])
	s.Run(5 * time.Second)
	s.want(n[0].Core.NetworkTime() == 0, "two clocks are not believed")
	n[2].Start()
	s.Until("three are", func() bool { return n[0].Core.NetworkTime() != 0 })
}

// raiseMark raises a node's mark as another shard's merge does, and waits for no majority.
func raiseMark(core *protocol.Core) { core.Access().MarkRecovery(0, func(access.Spread) {}) }
