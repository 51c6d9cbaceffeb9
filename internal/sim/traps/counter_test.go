package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

func keepCounter(n *sim.Node) { n.DurableCounter = true }

// durable returns five operators with durable counters.
func durable(t *testing.T) (stage, []*sim.Node) {
	s, n := five(t)
	each(keepCounter, n...)
	return s, n
}

// imageMachine takes the snapshot that the runbook forbids, of a disk together with its counter.
func imageMachine(n *sim.Node) sim.Machine {
	defer n.Start()
	return n.Unplug()
}

func restoreMachine(n *sim.Node, m sim.Machine) {
	n.PowerCut()
	n.Plug(m)
}

// untilClaimed boots a node, and returns once it has saved the start of its catch-up.
func (s stage) untilClaimed(n *sim.Node) {
	s.t.Helper()
	boot(n)
	s.Until("it begins to catch up", func() bool { return n.Durable.Shard(0).Counted() && !n.Durable.Shard(0).Withholds() })
}

func TestAnyThreeDurableCountersResumeAndSaySo(t *testing.T) {
	for _, order := range threes() {
		s, n := durable(t)
		owner := s.Writer()
		note := s.Save(n[order[4]], owner.Address)
		each(powerCut, n...)
		back, began := []*sim.Node{n[order[0]], n[order[1]], n[order[2]]}, s.Now
		each(start, back...)
		s.untilVoting(back...)
		s.waiting(back[0], owner, note, s.Save(back[0], owner.Address))
		s.want(s.Now-began < 5*time.Second, "they serve within five simulated seconds")
		for _, node := range back {
			u := node.Core.Unvouched()
			s.want(u != nil && u.Operators.Len() == 3, node.String()+" tells of it")
		}
	}
}

func TestARestartWithoutARebootKeepsItsVote(t *testing.T) {
	s, n := durable(t)
	boot(n[0])
	s.untilVoting(n[0])
	s.want(n[0].Core.Unvouched() == nil, "a reboot among voters raises no alert")
	n[0].Crash()
	n[0].Start()
	s.want(votes(n[0]), "it votes at once")
}

// Three voters have not seen the disk go further, so nothing but a catch-up brings the note back.
func TestAMachineRestoredWithItsCounterCatchesUpAmongVoters(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s, n := durable(t)
		each(crash, n[3], n[4])
		machine, owner := imageMachine(n[0]), s.Writer()
		note := s.Save(n[0], owner.Address)
		each(crash, n[0], n[1], n[2])
		each(start, n[2:]...)
		s.Hold(sim.Is[*wire.Stale])
		s.Isolate(n[0])
		restoreMachine(n[0], machine)
		if restarts {
			s.Run(time.Second)
			n[0].Crash()
			n[0].Start()
		}
		s.want(!votes(n[0]), "it withholds its vote")
		n[1].Wipe()
		n[1].Start()
		s.untilVoting(n[1])
		s.Heal()
		epoch := n[0].Durable.Shard(0).Mine()
		s.untilVoting(n[0])
		s.want(n[0].Durable.Shard(0).Mine() > epoch, "it has caught up")
		s.waiting(n[0], owner, note)
	}
}

func TestOnePeerThatKnowsBetterStopsARestoredCounter(t *testing.T) {
	for _, laterEpoch := range []bool{false, true} {
		s, n := durable(t)
		machine := imageMachine(n[0])
		if laterEpoch {
			n[0].Wipe()
			n[0].Start()
			s.untilVoting(n[0])
		}
		s.saveWithout(n[0], n[3], n[4])
		n[1].Crash()
		restoreMachine(n[0], machine)
		s.want(!s.RunUntil(ages, func() bool { return votes(n[0]) }), "it does not vote")
	}
}

func TestARestoredCounterThatVotesUsesNewLanesAndIsFoundOut(t *testing.T) {
	for _, laterEpoch := range []bool{false, true} {
		s, n := durable(t)
		machine := imageMachine(n[0])
		if laterEpoch {
			n[0].Wipe()
			n[0].Start()
			s.untilVoting(n[0])
		}
		s.Save(n[0], s.Writer().Address)
		s.Converge()
		s.Isolate(n[0])
		restoreMachine(n[0], machine)
		s.untilVoting(n[0])
		s.want(n[0].Core.LeftLanes(), "it writes to new lanes")
		s.Heal()
		s.Until("the peers' word makes it bad", func() bool { return n[0].Durable.Shard(0).Kind() == wire.Bad })
		s.untilVoting(n[0])
	}
}

func TestCatchUpsThatLoseTheirVotersFinishByTheirCounters(t *testing.T) {
	for _, again := range []func(*sim.Node){func(*sim.Node) {}, crash, powerCut} {
		s, n := durable(t)
		owner := s.Writer()
		note := s.Save(n[0], owner.Address)
		pages := s.Hold(sim.Is[*wire.Feed])
		each(s.untilClaimed, n[0], n[1])
		s.neverVotes(n[0]) // while three vote, there is no deadline
		each(crash, n[3], n[4])
		each(again, n[:3]...)
		each(start, n[:3]...)
		pages.Stop()
		s.untilVoting(n[:3]...)
		s.waiting(n[0], owner, note, s.Save(n[0], owner.Address))
		u := n[0].Core.Unvouched()
		s.want(u != nil && u.Operators.Has(0), "it tells of it")
	}
}

// The only peer in reach that recorded the replacement has been restored, without its counter.
func TestACountedReplicaDoesNotLeapOnARestoredDisksWord(t *testing.T) {
	s, n, spare := pairs(t)
	keepCounter(n[0])
	s.untilClaimed(n[0])
	s.nextEpoch(n[0])
	each(crash, n[0], n[2])
	s.Heal()
	image := n[1].Snapshot()
	spare[0].Place(0, catchup.Order{Hold: true})
	s.untilVoting(spare[0])
	s.saveWithout(spare[0], n[4])
	each(crash, spare[0], n[3])
	replay(n[1], image)
	each(start, n[0], n[2])
	s.neverVotes(n[0])
}

func TestAReplicaThatWithholdsItsVoteDoesNotContestItsHeir(t *testing.T) {
	s, n, spare := pairs(t)
	keepCounter(n[0])
	machine := imageMachine(n[0])
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	s.Converge()
	n[0].Crash()
	for _, peer := range n[1:3] { // they forget its stamp, and would hear a claim
		peer.Wipe()
		peer.Start()
		s.untilVoting(peer)
	}
	s.Hold(sim.Is[*wire.Stale])
	restoreMachine(n[0], machine)
	n[0].Place(0, catchup.Order{Hold: true, Once: true})
	s.Run(time.Second)
	s.Offer(spare[0], s.NewNote(s.Writer().Address, 0)) // the answers would tell it of a claim
	s.want(!s.RunUntil(ages, func() bool { return !votes(spare[0]) || votes(n[0]) }), "the heir alone votes")
}
