package traps

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/sim/scene"
)

// stop stops nodes cleanly, all at once.
func (s stage) stop(nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Stop(nil)
	}
	s.Until("they have stopped", func() bool { return !slices.ContainsFunc(nodes, (*sim.Node).Up) })
}

// stopWithMarks stops all five so that each names the four others. They leave no marks if they all stop at once.
func (s stage) stopWithMarks(n []*sim.Node) {
	s.t.Helper()
	s.stop(n[4])
	s.stop(n[:4]...)
	for _, node := range n {
		s.want(node.Durable.Shard(0).Referees().Len() == 4, node.String()+" names four referees")
	}
}

// boot starts a machine that has lost its write counter.
func boot(n *sim.Node) {
	n.PowerCut()
	n.Start()
}

// replay boots a machine from an image.
func replay(n *sim.Node, image *disk.Image) {
	n.RollBack(image)
	boot(n)
}

// saveWithout saves a note while two operators are down. They stay so.
func (s stage) saveWithout(via *sim.Node, down ...*sim.Node) {
	s.t.Helper()
	each(crash, down...)
	s.Save(via, s.Writer().Address)
}

// nextEpoch lets a replica go on until it has saved another epoch, and cuts it off before anyone hears of it.
func (s stage) nextEpoch(n *sim.Node) {
	s.t.Helper()
	before := n.Durable.Shard(0).Mine()
	s.Until(n.String()+" saves another epoch", func() bool { return n.Durable.Shard(0).Mine() != before })
	s.Isolate(n)
}

func TestCleanRebootsNeedNoOperatorThatWasDown(t *testing.T) {
	for _, c := range []struct{ down, rebooted int }{{0, 5}, {1, 2}, {1, 3}, {1, 4}, {2, 1}, {2, 2}, {2, 3}} {
		for _, order := range []string{"together", "in turn"} {
			t.Run(fmt.Sprintf("%d down and %d rebooted %s", c.down, c.rebooted, order), func(t *testing.T) {
				s, n := five(t)
				owner := s.Writer()
				s.stop(n[:c.down]...)
				note := s.Save(n[4], owner.Address)
				for range 2 {
					rebooted := n[5-c.rebooted:]
					if order == "in turn" {
						each(func(n *sim.Node) { s.stop(n) }, rebooted...)
					}
					s.stop(rebooted...)
					began := s.Now
					each(boot, rebooted...)
					s.untilVoting(rebooted...)
					s.want(s.Now-began < 5*time.Second, "they vote within five simulated seconds")
				}
				s.waiting(n[4], owner, note, s.Save(n[4], owner.Address))
			})
		}
	}
}

// threes returns every choice of three operators, each followed by the other two.
func threes() (orders [][5]int) {
	for a := range 5 {
		for b := range a {
			three := slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(operator int) bool { return operator == a || operator == b })
			orders = append(orders, [5]int(append(three, a, b)))
		}
	}
	return orders
}

func TestAnyThreeRestartAfterAllStopTogether(t *testing.T) {
	for _, order := range threes() {
		s := stage{scene.New(t, sim.Config{Nodes: 2, Shards: 4}), t}
		owner := s.Writer()
		note := s.Save(s.N[order[4]], owner.Address)
		s.stop(s.All()...)
		back := slices.DeleteFunc(slices.Clone(s.All()), func(n *sim.Node) bool { return slices.Contains(order[3:], int(n.ID.Operator)) })
		each(start, back...)
		for _, n := range back {
			s.Until(n.String()+" votes", n.Voting)
		}
		s.waiting(back[0], owner, note, s.Save(back[0], owner.Address))
	}
}

// The four that boot in the end have the very disks that they would have if nobody had run since the stop.
func TestImagesOfAStopOfAllVouchForNothing(t *testing.T) {
	for _, order := range threes() {
		s, all := five(t)
		var n []*sim.Node
		for _, operator := range order {
			n = append(n, all[operator])
		}
		s.stop(n...)
		images := []*disk.Image{n[0].Snapshot(), n[1].Snapshot()}
		each(start, n[:3]...)
		s.untilVoting(n[:3]...)
		owner := s.Writer()
		note := s.Save(n[0], owner.Address)

		each(crash, n...)
		replay(n[0], images[0])
		replay(n[1], images[1])
		each(boot, n[3:]...)
		s.neverVotes(n[0])
		n[2].Start()
		s.untilVoting(n...)
		s.waiting(n[0], owner, note)
	}
}

func TestAnyFourReturnFromARebootOfAllIfOneStoppedFirst(t *testing.T) {
	for missing := range 5 {
		s := stage{scene.New(t, sim.Config{Nodes: 2, Shards: 4}), t}
		s.stop(s.All()[:2]...)
		s.stop(s.All()[2:]...)
		back := slices.DeleteFunc(slices.Clone(s.All()), func(n *sim.Node) bool { return int(n.ID.Operator) == missing })
		each(boot, back...)
		for _, n := range back {
			s.Until(n.String()+" votes", n.Voting)
		}
		s.Save(back[0], s.Writer().Address)
	}
}

func TestAMarkOutlastsRebootsWhileItsRefereesAreAway(t *testing.T) {
	s, n := five(t)
	each(crash, n[3:]...)
	s.stop(n[:3]...)
	for range 3 {
		each(boot, n[0], n[1])
		s.neverVotes(n[0])
		s.stop(n[0])
	}
	wait := n[1].Core.Waiting()
	s.want(wait != nil && wait.Referees == 0b00101 && wait.Quorum == 2 && wait.Silent.Has(2), "it says for whom it waits")
	each(boot, n[0], n[2])
	s.untilVoting(n[:3]...)
	s.want(n[1].Core.Waiting() == nil, "it waits no more")
}

func TestAReplicaThatIsOnlyCopyingWaitsForNobody(t *testing.T) {
	s, n := five(t)
	s.Hold(sim.Is[*wire.Feed])
	n[4].Crash()
	n[0].Wipe()
	n[0].Start()
	s.neverVotes(n[0])
	s.want(n[0].Core.Waiting() == nil, "three peers are enough")
	n[3].Crash()
	s.Run(ages)
	wait := n[0].Core.Waiting()
	s.want(wait != nil && wait.Silent == 0b11000, "two are not")
}

func TestACrashAtAnyStepOfARebootCostsOnlyTime(t *testing.T) {
	for _, point := range []sim.Point{sim.BeforeFsync, sim.AfterFsync, sim.AfterCounter} {
		for after := time.Duration(0); after < time.Second; after += 20 * time.Millisecond {
			s, n := five(t)
			owner := s.Writer()
			note := s.saveOnThree(n[0], owner)
			n[0].CrashAt(point, nil) // as it saves its mark
			s.stop(n[0])
			n[0].Start()
			s.untilVoting(n[0])

			s.stop(n[:3]...)
			each(boot, n[:3]...)
			s.Run(after)
			n[0].CrashAt(point, n[0].Start)
			s.Run(2 * time.Second)
			n[0].Disarm()
			s.untilVoting(n[:3]...)
			s.waiting(n[0], owner, note)
		}
	}
}

func TestAReplayedImageVouchesForNothing(t *testing.T) {
	for name, comeBack := range map[string]func(*sim.Node){
		"a reboot":  boot,
		"a restart": start,
		"a wipe":    func(n *sim.Node) { n.Wipe(); n.Start() },
	} {
		t.Run("after "+name, func(t *testing.T) {
			s, n := five(t)
			each(crash, n[3:]...)
			s.stop(n[0])
			image := n[0].Snapshot()
			each(start, n[3:]...)
			comeBack(n[0])
			s.untilVoting(n[0])
			s.saveWithout(n[0], n[1], n[2])

			each(crash, n[3:]...)
			each(start, n[1], n[2]) // the two that its mark names, and that lack the note
			replay(n[0], image)
			s.neverVotes(n[0])
			s.want(n[0].Replica(0).Kind() == wire.Bad, "the image is bad")
			n[3].Start()
			s.untilVoting(n[0])
		})
	}
}

func TestAnImageOfAHalfSpentMarkVouchesForNothing(t *testing.T) {
	for epochs := 1; epochs <= 3; epochs++ {
		s, n := five(t)
		s.stop(n[0])
		boot(n[0])
		for range epochs {
			s.Heal()
			s.nextEpoch(n[0])
		}
		image := n[0].Snapshot()
		s.Heal()
		s.untilVoting(n[0])
		for _, peer := range n[1:] { // so all that they know of the mark is the epoch that it led to
			peer.Wipe()
			peer.Start()
			s.untilVoting(peer)
		}
		s.saveWithout(n[0], n[1], n[2])

		s.Hold(sim.Is[*wire.Feed]) // so it cannot catch up
		n[0].Crash()
		each(forgetStamps, n[1:]...)
		replay(n[0], image)
		s.neverVotes(n[0])
	}
}

// forgetStamps restarts a node without its record of how many rounds its peers have saved, which an earlier release did not keep.
func forgetStamps(n *sim.Node) {
	n.Crash()
	image := n.Snapshot()
	n.Snapshot().Scan([]byte{'A', 0, 1}, []byte{'A', 0, 2}, func(key, _ []byte) bool {
		image.Delete(key)
		return true
	})
	n.RollBack(image)
	n.Start()
}

func TestARestoredRefereeDoesNotVouchForAnImage(t *testing.T) {
	s, n := five(t)
	each(crash, n[3:]...)
	s.stop(n[0]) // it names 1 and 2
	n[2].Crash() // and 2 hears no more
	each(start, n[3:]...)
	s.stop(n[1])
	images := []*disk.Image{n[0].Snapshot(), n[1].Snapshot()}
	each(boot, n[0], n[1])
	s.untilVoting(n[0], n[1])
	s.saveWithout(n[0], n[1])

	each(crash, n[3:]...)
	replay(n[0], images[0])
	replay(n[1], images[1])
	n[2].Start()
	s.neverVotes(n[0])
}

func TestTwoImagesAndAnOperatorThatSleptMakeNoMajority(t *testing.T) {
	s, n := five(t)
	s.stopWithMarks(n)
	images := []*disk.Image{n[0].Snapshot(), n[1].Snapshot()}
	each(boot, n[:4]...)
	s.untilVoting(n[:4]...)
	s.Save(n[0], s.Writer().Address)

	each(crash, n...)
	replay(n[0], images[0])
	replay(n[1], images[1])
	boot(n[4])
	s.neverVotes(n[0])
}

func TestOnlyAProvenDiskSpendsItsMarkAtTwoPeers(t *testing.T) {
	s, n := five(t)
	s.stop(n[0])
	image := n[0].Snapshot()
	each(crash, n[1], n[2])
	n[0].Start()
	s.untilVoting(n[0])
	s.Save(n[0], s.Writer().Address)

	each(crash, n[3:]...)
	each(start, n[1], n[2])
	replay(n[0], image)
	s.neverVotes(n[0])
}

// Were it to vote with the other two, an image of its stop would find both its referees none the wiser.
func TestAProvenDiskWaitsForOneOfItsReferees(t *testing.T) {
	s, n := five(t)
	each(crash, n[3:]...)
	s.stop(n[0])
	each(crash, n[1], n[2])
	each(start, n[0], n[3], n[4])
	s.neverVotes(n[0])
	n[4].Crash()
	n[1].Start()
	s.untilVoting(n[0])
}

func TestAMarkedReplicaNeverOvertakesItsReplacement(t *testing.T) {
	s, n, spare := pairs(t)
	s.stop(n[0])
	n[0].Start()
	s.nextEpoch(n[0]) // its first leap
	replace(spare[0])
	for range 3 {
		s.Heal()
		s.Isolate(n[0])
		s.nextEpoch(spare[0])
	}
	s.Heal()
	s.Isolate(spare[0])
	s.nextEpoch(n[0]) // it is outranked, or else makes its last leap
	s.Heal()
	s.Isolate(n[0])
	s.untilVoting(spare[0])
	s.saveWithout(spare[0], n[1], n[2])

	s.Hold(sim.Is[*wire.Feed], sim.To(n[0])) // so it cannot catch up
	each(start, n[1], n[2])
	s.Heal()
	s.neverVotes(n[0])
}

func TestOnlyOneOfTwoMachinesFromOneImageSpendsItsMark(t *testing.T) {
	s, n := five(t)
	s.stop(n[0])
	image := n[0].Snapshot()
	var machines [2]sim.Machine
	for i := range machines {
		s.Isolate(n[0])
		replay(n[0], image)
		for range i { // so the second's epochs are the higher at each step
			s.Run(moment)
			boot(n[0])
		}
		s.Run(moment)
		machines[i] = n[0].Unplug()
	}
	for range 2 { // each makes a leap, and nobody hears of it before the other's turn
		for i := range machines {
			s.Heal()
			n[0].Plug(machines[i])
			s.nextEpoch(n[0])
			s.Run(moment)
			machines[i] = n[0].Unplug()
		}
	}
	s.Heal()
	n[0].Plug(machines[0])
	s.untilVoting(n[0])
	s.saveWithout(n[0], n[1], n[2])

	s.Hold(sim.Is[*wire.Feed]) // so it cannot catch up
	each(start, n[1], n[2])
	n[0].Plug(machines[1])
	s.neverVotes(n[0])
}

func TestACleanStopDoesNotLaunderASecondFirstDisk(t *testing.T) {
	s, n := five(t)
	note := s.Save(n[0], s.Writer().Address)
	s.Converge()
	n[0].FoundAgain()
	s.Isolate(n[0])
	n[0].Start()
	s.stop(n[0])
	s.Heal()
	boot(n[0])
	s.untilVoting(n[0])
	s.want(n[0].Durable.Holds(note.ID), "it has caught up")
}

func TestAMarkedReplicaCatchesUpIfItsRefereesLostPower(t *testing.T) {
	s, n := five(t)
	s.stop(n[0])
	each(boot, n...)
	s.untilVoting(n...)
}

func TestTheAdministratorsStatementEndsTheWaitForReferees(t *testing.T) {
	s, n := five(t)
	s.stopWithMarks(n)
	each((*sim.Node).StartTrusted, n[:3]...)
	s.untilVoting(n[:3]...)
}

func TestADurableCounterProvesADiskAfterAnyStop(t *testing.T) {
	s, n := five(t)
	for _, node := range n {
		node.DurableCounter = true
	}
	s.stop(n...)
	image := n[2].Snapshot()
	each(boot, n[:3]...)
	s.untilVoting(n[:3]...)
	owner := s.Writer()
	note := s.Save(n[0], owner.Address)

	each(powerCut, n...)
	each(start, n[2:]...)
	s.untilVoting(n[2:]...)
	s.waiting(n[4], owner, note)
	replay(n[2], image)
	s.neverVotes(n[2])
}

func TestThreeRestoredDisksAreMergedOnlyIfAllFiveAgree(t *testing.T) {
	agree := func(n *sim.Node) { n.Steer(func(core *protocol.Core) { core.AgreeToMerge(2 * ages) }) }
	for _, last := range []int{0, 4} {
		s, n := five(t)
		w := s.Writer()
		old := []*disk.Image{n[0].Snapshot(), n[1].Snapshot(), n[2].Snapshot()}
		rival, committed := s.twin(w).Next(nil), w.Next(nil)
		s.Commit(n[0], w, committed)
		note := s.Save(n[0], w.Address)
		s.Converge()
		for i, image := range old {
			n[i].RollBack(image)
			n[i].Start()
		}
		each(agree, slices.Delete(slices.Clone(n), last, last+1)...)
		s.neverVotes(n[0])
		wait := n[0].Core.Waiting()
		s.want(wait != nil && wait.Bad == 0b00110 && wait.Voting == 0b11000, "it says which disks are bad")

		agree(n[last])
		s.untilVoting(n...)
		each(crash, n[3:]...)
		s.beaten(n[0], w, rival, committed)
		s.waiting(n[0], w, note)
	}
}

// stopInTurn stops nodes one after another, and ends their connections.
func (s stage) stopInTurn(nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.stop(n)
		s.Run(moment)
		for _, peer := range s.N {
			peer.Steer(func(core *protocol.Core) { core.Lose(n.ID) })
		}
		s.Run(moment)
	}
}

func TestTheLastThreeToStopResumeThoughSomeCrashedInBetween(t *testing.T) {
	for name, crashes := range map[string][5][]int{ // of these nodes, after each has stopped
		"the last but one": {2: {1}},
		"the last":         {1: {0}},
		"both, and again":  {2: {0, 1, 0}, 1: {0}},
	} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			owner := s.Writer()
			note := s.Save(n[0], owner.Address)
			for turn := 4; turn >= 0; turn-- {
				s.stopInTurn(n[turn])
				for _, crashed := range crashes[turn] {
					restart(n[crashed])
					s.Run(ages)
				}
			}
			each(boot, n[:3]...)
			s.untilVoting(n[:3]...)
			s.waiting(n[0], owner, note)
		})
	}
}

// The saved order is of an earlier outage, from which all came back.
func TestANodeThatDidNotSeeTheOthersGoLeavesNoMark(t *testing.T) {
	s, n := five(t)
	s.Run(ages)
	s.stopInTurn(n[1:]...)
	each(start, n[1:]...)
	s.untilVoting(n...)
	s.Run(ages)
	each(crash, n...)
	n[0].Start()
	s.stop(n[0])
	each(start, n[:3]...)
	s.untilVoting(n[:3]...)
}

func TestANodeDoesNotGuessWhoStoppedWhileItWasDown(t *testing.T) {
	s, n := five(t)
	s.Run(ages)
	s.stopInTurn(n[2:]...)
	each(crash, n[:2]...)
	n[0].Start()
	s.stop(n[0])
	s.want(!n[0].Durable.Shard(0).Marked(), "it leaves no mark")
}
