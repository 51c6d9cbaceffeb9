package traps

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
)

// These are clean stops on machines that are slower than any of a stop's waits.

func showsTicket(p sim.Packet) bool {
	ask, ok := p.Body.(*wire.AskFeed)
	return ok && ask.Ticket != 0
}

func grantsTicket(p sim.Packet) bool {
	page, ok := p.Body.(*wire.Feed)
	return ok && page.Ticket != 0
}

// moveUpToTheFreeze leaves a source frozen, and its heir without the last page until the rule stops.
func (s stage) moveUpToTheFreeze(source, heir *sim.Node) *sim.Rule {
	s.t.Helper()
	lastPage := s.Hold(grantsTicket)
	move(source, heir)
	s.Until("the source is frozen", func() bool { return len(lastPage.Held) > 0 })
	return lastPage
}

// emptyFirstLoop has operator 0's real planners move the shard from its first loop, which rests, to its second.
func (s stage) emptyFirstLoop() {
	source, heir := s.Node(0, 0), s.Node(0, 1)
	members := map[uint32]placement.Member{source.ID.Index: {Resting: true}, heir.ID.Index: {}}
	table := placement.First(1, 1)
	for _, node := range []*sim.Node{source, heir} {
		s.plan(node, &placement.Planner{Self: node.ID.Index, Grace: placement.DefaultGrace, Table: table}, members)
	}
}

func TestAMoveThatOutlastsACleanStopNeedsNoOtherOperator(t *testing.T) {
	steps := []struct {
		name string
		held sim.Match
	}{{"the first page", sim.Is[*wire.Feed]}, {"the ticket", showsTicket}, {"the last page", grantsTicket}}
	stops := []struct {
		name  string
		loops int
		who   []int
	}{{"two loops", 2, []int{0}}, {"two nodes", 1, []int{0, 1}}, {"the source", 1, []int{0}}, {"the heir", 1, []int{1}}}
	for _, step := range steps {
		for _, stop := range stops {
			for name, comeBack := range map[string]func(*sim.Node){"reboots": boot, "restarts": start} {
				t.Run(fmt.Sprintf("%s is late for two %s of %s", step.name, name, stop.name), func(t *testing.T) {
					s, n := fiveWith(t, sim.Config{Nodes: 2, Loops: []int{stop.loops}})
					owner, heir := s.Writer(), s.Node(0, 1)
					each(crash, n[3], n[4])
					note := s.Save(n[0], owner.Address)
					late := s.Hold(step.held, sim.From(n[0], heir), sim.To(n[0], heir))
					s.emptyFirstLoop()
					s.Until("the move has come so far", func() bool { return len(late.Held) > 0 })
					var stopped []*sim.Node
					for _, place := range stop.who {
						stopped = append(stopped, s.Node(0, place))
					}
					for range 2 {
						s.stop(stopped...)
						each(comeBack, stopped...)
						s.Run(ages)
					}
					late.Stop()
					s.untilVoting(heir)
					s.waiting(heir, owner, note, s.Save(heir, owner.Address))
				})
			}
		}
	}
}

func TestThreeThatRebootBetweenTheirLoopsAnswerForEachOther(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Nodes: 2, Loops: []int{2, 2, 2}})
	owner, heirs := s.Writer(), []*sim.Node{s.Node(0, 1), s.Node(1, 1), s.Node(2, 1)}
	each(crash, n[3], n[4])
	note := s.Save(n[0], owner.Address)
	s.Run(ages)
	lastPages := s.Hold(grantsTicket)
	for operator, heir := range heirs {
		move(n[operator], heir)
	}
	s.Until("three sources are frozen", func() bool { return !votes(n[0]) && !votes(n[1]) && !votes(n[2]) })
	s.stop(n[:3]...)
	lastPages.Stop()
	each(boot, n[:3]...)
	for _, heir := range heirs {
		misplace(heir, heirs)
	}
	s.untilVoting(heirs...)
	s.waiting(heirs[0], owner, note)
}

// replayHeir saves a note that operators 1 and 2 miss, and then leaves only those two with an image of the heir.
func (s stage) replayHeir(source, heir *sim.Node, image *disk.Image) {
	s.t.Helper()
	each(start, s.N[3:]...)
	for _, node := range s.N[1:] {
		misplace(node, []*sim.Node{heir})
	}
	s.untilVoting(heir)
	s.saveWithout(heir, s.N[1], s.N[2])
	each(crash, s.N[3:]...)
	each(start, s.N[1], s.N[2])
	heir.Crash()
	move(source, heir)
	replay(heir, image)
}

func TestAnImageOfAMarkedTicketVouchesForNothing(t *testing.T) {
	for name, comeBack := range map[string]func(*sim.Node){"a reboot": boot, "a restart": start} {
		t.Run("after "+name, func(t *testing.T) {
			s, n, spare := pairs(t)
			each(crash, n[3:]...)
			lastPage := s.moveUpToTheFreeze(n[0], spare[0])
			s.stop(spare[0])
			s.want(spare[0].Durable.Shard(0).TicketMarked(), "the ticket is marked")
			image := spare[0].Snapshot()
			lastPage.Stop()
			comeBack(spare[0])
			s.untilVoting(spare[0])
			s.replayHeir(n[0], spare[0], image)
			s.want(!s.RunUntil(ages, func() bool { return votes(spare[0]) }), "the image does not vote")
			n[3].Start()
			s.untilVoting(spare[0])
		})
	}
}

// Otherwise no referee would know that an image of the stop is old.
func TestARestartedHeirSpendsItsTicketsMarkBeforeItVotes(t *testing.T) {
	s, n, spare := pairs(t)
	each(crash, n[3:]...)
	lastPage := s.moveUpToTheFreeze(n[0], spare[0])
	s.stop(spare[0])
	lastPage.Stop()
	each(crash, n[1], n[2])
	each(start, spare[0], n[3], n[4])
	s.neverVotes(spare[0])
	n[1].Start()
	s.untilVoting(spare[0])
}

// The image is of a running heir, which then voted in an epoch that nobody records.
func TestACleanStopDoesNotLaunderAnOldTicket(t *testing.T) {
	s, n, spare := pairs(t)
	each(crash, n[3:]...)
	lastPage := s.moveUpToTheFreeze(n[0], spare[0])
	image := spare[0].Snapshot()
	lastPage.Stop()
	s.untilVoting(spare[0])
	s.Hold(sim.Is[*wire.Stale]) // peers save a disk's stamp only now and then
	lastPage = s.Hold(grantsTicket)
	s.replayHeir(n[0], spare[0], image)
	s.stop(spare[0])
	lastPage.Stop()
	spare[0].Start()
	s.want(!s.RunUntil(ages, func() bool { return votes(spare[0]) }), "the image does not vote")
}

func TestASourceThatStopsForGoodFinishesItsHandover(t *testing.T) {
	s, n, spare := pairs(t)
	note := s.saveOnThree(n[0], s.Writer())
	lastPage := s.moveUpToTheFreeze(n[0], spare[0])
	n[0].Stop(nil)
	s.Run(2 * time.Second)
	lastPage.Stop()
	s.untilVoting(spare[0])
	s.want(spare[0].Durable.Holds(note.ID), "the heir has the note")
}

// Idle links are heard at their own times, so a peer that has just died may be the last that was heard.
func TestARollCallThatIsHeldUpNamesThePeersThatLive(t *testing.T) {
	for name, c := range map[string]struct {
		slow          int
		stick, resume func(*sim.Node)
	}{
		"by its own disk":  {0, (*sim.Node).StallDisk, (*sim.Node).ResumeDisk},
		"by its own cores": {0, (*sim.Node).Pause, (*sim.Node).Resume},
		"by a peer":        {4, (*sim.Node).Pause, (*sim.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			s.Run(ages)
			each(restart, n[1], n[2]) // so that they speak
			s.Run(5 * moment)
			each(crash, n[1], n[2])
			s.showLinks()
			n[0].Stop(nil)
			c.stick(n[c.slow])
			s.Run(3 * time.Second)
			c.resume(n[c.slow])
			s.stop(n[0])
			s.want(n[0].Durable.Shard(0).Referees() == wire.OperatorSet(0).With(3).With(4), "it names the two that live")
			boot(n[0])
			s.untilVoting(n[0])
		})
	}
}

func TestARollCallWaitsForASlowHomeThatItHasNeverHeard(t *testing.T) {
	s, n, spare := pairs(t)
	s.Run(ages)
	s.Cut(spare[4], n[0])
	move(n[4], spare[4])
	s.untilVoting(spare[4])
	each(crash, n[1], n[2])
	for _, dead := range n[1:3] {
		n[0].Steer(func(core *protocol.Core) { core.Lose(dead.ID) })
	}
	misplace(n[0], spare[4:])
	n[0].Stop(nil)
	s.Run(3 * time.Second)
	s.Heal()
	s.stop(n[0])
	s.want(n[0].Durable.Shard(0).Referees() == wire.OperatorSet(0).With(3).With(4), "it names the two that live")
}

func TestARollCallWaitsForNoPeerThatIsSeenToBeGone(t *testing.T) {
	for name, leave := range map[string]func(stage){
		"killed":           func(s stage) { each(crash, s.N[1:]...); s.showLinks() },
		"cut off long ago": func(s stage) { s.Isolate(s.N[0]); s.Run(ages) },
	} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			s.Run(ages)
			leave(s)
			began := s.Now
			s.stop(n[0])
			s.want(s.Now-began < 2*time.Second, "it stops within two simulated seconds")
		})
	}
}
