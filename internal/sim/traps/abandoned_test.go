package traps

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
)

var restores = flag.Uint64("restores", 60, "how many random restores to run")

// A restore puts most operators back to their backups, while one or two are away with all that came after those.
type restore struct {
	stage
	away, back []*sim.Node
	trusted    bool // the others resume on their administrators' word, even if they need not
	lost       hoard
	forgotten  []format.Note // with that
	saved      []format.Note // since the mark
}

func TestRandomRestoresLeaveOutTheDisksThatWereAway(t *testing.T) {
	for seed := range *restores {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, n := fiveWith(t, sim.Config{Seed: seed})
			away := 1 + s.Rand.IntN(2)
			r := &restore{stage: s, away: n[:away], back: n[away:], trusted: s.Chance(0.3)}
			backups := r.backUp()
			r.liveOn()
			r.goBackTo(backups)
			r.comeBack()
			r.check()
		})
	}
}

func (r *restore) any(nodes []*sim.Node) *sim.Node { return nodes[r.Rand.IntN(len(nodes))] }

// backUp copies the disks after a clean stop.
func (r *restore) backUp() (backups []*disk.Image) {
	r.Run(2 * time.Second)
	if r.Chance(0.5) {
		r.stopWithMarks(r.N)
	} else {
		r.stop(r.away...)
		r.Run(ages)
		r.stop(r.back...)
	}
	for _, n := range r.back {
		backups = append(backups, n.Snapshot())
	}
	each(start, r.N...)
	r.untilVoting(r.N...)
	return backups
}

// liveOn makes the history that will be abandoned, with its epochs, stamps, dates and marks.
func (r *restore) liveOn() {
	for range r.Rand.IntN(8) {
		switch n := r.any(r.N); r.Rand.IntN(8) {
		case 0:
			each(boot, r.N...)
		case 1:
			r.markRecovery(n)
		case 2:
			n.Wipe()
			n.Start()
		case 3, 4:
			r.stop(n)
			n.Start()
		default:
			boot(n)
		}
		r.untilVoting(r.N...)
		r.saveInVain(r.any(r.N))
		r.Run(r.Within(2 * ages))
	}
	r.lost = r.hoardOnThree()
}

func (r *restore) saveInVain(via *sim.Node) {
	r.forgotten = append(r.forgotten, r.Save(via, r.Writer().Address))
}

func (r *restore) goBackTo(backups []*disk.Image) {
	if r.Chance(0.3) {
		r.Isolate(r.away...)
	} else {
		each(crash, r.away...)
	}
	each(crash, r.back...)
	r.Run(ages)
	r.lose(r.lost)
	r.Oracle.GiveUp(r.lost.w.Address, 0, ids(r.forgotten)...)
	r.Oracle.ForgetLives()
	for i, n := range r.back {
		n.RollBack(backups[i])
		n.PowerCut()
	}
	r.Oracle.ForgetLives() // those that the disks have just lost
	each(start, r.back...)
	if r.trusted || !r.RunUntil(ages, func() bool { return all(r.back, votes) }) {
		each(powerCut, r.back...)
		each((*sim.Node).StartTrusted, r.back...)
	}
	r.untilVoting(r.back...)
	r.Run(time.Second)
	r.agreeToMark(r.back[0], 0)
	r.agreeToMark(r.back[1], 0)
	r.want(r.agreeToMark(r.back[2], 0).Spread.Safe, "a majority has saved the mark")
	r.Run(r.Within(ages))
	r.Commit(r.back[0], r.lost.w, r.lost.rival)
}

// comeBack has the absent operators return under load, over bad links. They may meet each other first.
func (r *restore) comeBack() {
	r.Weather.Link = sim.Delay{Least: time.Millisecond, Spread: r.Within(20 * time.Millisecond)}
	r.Weather.Loss, r.Weather.Reorder = 0.1*float64(r.Rand.IntN(3)), r.Chance(0.5)
	r.Isolate(r.away...)
	for i, n := range r.away {
		switch r.Rand.IntN(5) {
		case 0:
			n.PowerCut()
		case 1:
			if i > 0 {
				n.Wipe()
				r.Oracle.ForgetLives()
			}
		}
		n.Start()
	}
	r.Run(r.Within(time.Second))
	for _, n := range r.away {
		r.After(r.Within(time.Duration(r.Rand.IntN(4))*time.Second), func() { r.connect(n) })
	}
	offers := map[*sim.Call]format.Note{}
	for range 100 {
		note := r.NewNote(r.lost.w.Address, 0)
		offers[r.Offer(r.any(r.N), note)] = note
		if r.Chance(0.02) {
			restart(r.any(r.away))
		}
		if r.Chance(0.2) {
			poll(r.any(r.N))
		}
		r.Run(moment)
		r.want(all(r.back, votes), "the restored operators vote all along")
	}
	r.Weather = sim.Calm
	r.Run(ages)
	for call, note := range offers {
		if len(call.Replies) > 0 {
			if _, saved := call.Replies[0].(*wire.Receipts); saved {
				r.saved = append(r.saved, note)
			}
		}
	}
}

// connect mends the links between a node and the restored ones.
func (r *restore) connect(n *sim.Node) {
	for _, peer := range r.back {
		r.Mend(n, peer)
		r.Mend(peer, n)
	}
}

// poll has a node ask its peers for their revocations, in mail that overtakes its envelopes.
func poll(n *sim.Node) { n.Steer(func(core *protocol.Core) { core.Access().Learn(func() {}) }) }

func (r *restore) check() {
	r.Run(ages)
	r.want(all(r.back, votes) && !slices.ContainsFunc(r.back, gaveUp), "the others keep their votes and copies")
	for _, n := range r.away {
		r.untilVoting(n)
		r.stored(r.lost.rival, n)
		served := ids(notesOf(r.Fetch(n, r.lost.w.Client)))
		r.want(!n.Durable.Holds(r.lost.note.ID), "the lost note is gone")
		r.want(all(r.saved, func(note format.Note) bool { return slices.Contains(served, note.ID) }), "no later one is")
	}
}

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}

// afterAbandonedLives restores four operators, of which some have rebooted since their backups.
func (s stage) afterAbandonedLives(rebooted ...*sim.Node) hoard {
	s.t.Helper()
	return s.restoreFour(func() {
		for _, node := range rebooted {
			boot(node)
			s.untilVoting(node)
		}
	})
}

// Two bad disks and the left-out one would be more than the shard can do without, and it would be merged.
func TestALeftOutDiskOutranksNoPeerWithItsAbandonedLife(t *testing.T) {
	s, n := five(t)
	h := s.afterAbandonedLives(n[1], n[2])
	lives := n[1].Replica(0).Epochs()
	s.staysOut(h, n[0].Start)
	s.want(slices.Equal(n[1].Replica(0).Epochs()[1:], lives[1:]), "the others are still in the same lives")
}

func TestALeftOutNodeLearnsTheRevocationsFromPeersWhoseAbandonedLivesItKnows(t *testing.T) {
	s, n := five(t)
	s.afterAbandonedLives(n[1:]...)
	n[0].Start()
	learnt := false
	n[0].Steer(func(core *protocol.Core) { core.Access().Learn(func() { learnt = true }) })
	s.Until("it may serve tokens", func() bool { return learnt })
}

// withTwoAway restores three operators on their administrators' word. The first two have a hoard, and all that
// happened meanwhile.
func (s stage) withTwoAway(meanwhile func(*restore)) *restore {
	s.t.Helper()
	r := &restore{stage: s, away: s.N[:2], back: s.N[2:], trusted: true}
	backups := r.backUp()
	meanwhile(r)
	r.lost = s.hoardOnThree()
	each(crash, r.away...)
	r.goBackTo(backups)
	s.Heal()
	s.Run(ages)
	return r
}

// The second has met the first before either knew of the mark, and hears of it from no other.
func TestALeftOutDiskDoesNotPassForAWitnessOnAnothersWord(t *testing.T) {
	for name, neighbours := range map[string][]wire.NodeID{"an envelope": nil, "a question": {{Operator: 0}}} {
		t.Run("the first is told by "+name, func(t *testing.T) {
			s, n := five(t)
			r := s.withTwoAway(func(*restore) {})
			s.Isolate(r.away...)
			each(start, r.away...)
			s.Run(ages)
			r.connect(n[0])
			n[2].Steer(func(core *protocol.Core) { core.Access().SetNeighbours(neighbours) })
			s.cleansed(n[0], r.lost)
			s.Heal()
			r.check()
		})
	}
}

func TestAnEmptyDiskPassesOnNoAbandonedLife(t *testing.T) {
	s, n := five(t)
	r := s.withTwoAway(func(*restore) {
		boot(n[2])
		s.untilVoting(n[2])
	})
	s.Isolate(r.away...)
	n[1].Wipe()
	s.Oracle.ForgetLives()
	each(start, r.away...)
	s.Run(ages)
	n[0].Crash()
	s.Heal()
	s.cleansed(n[1], r.lost)
	n[0].Start()
	r.check()
}

func TestALeftOutDiskSignsForNoNoteBeforeItsVerdict(t *testing.T) {
	s, n := five(t)
	h := s.afterAbandonedLives(n[1], n[2])
	silence := s.Hold(sim.To(n[0]), func(p sim.Packet) bool { return len(p.Epochs) > 0 })
	boot(n[3]) // so that the first disk takes its Appends
	s.untilVoting(n[3])
	each(crash, n[2], n[4])
	n[0].Start()
	s.Run(ages)
	s.fails(s.Offer(n[3], s.NewNote(s.Writer().Address, 0)), wire.InDoubt)
	s.want(votes(n[1]), "no signature has brought an abandoned life")
	each(start, n[2], n[4])
	silence.Stop()
	s.cleansed(n[0], h)
}

// The left-out disks saw the others' stamps rise past their backups.
func TestAStampOfAnAbandonedHistoryTurnsNoDiskBad(t *testing.T) {
	s, _ := five(t)
	r := s.withTwoAway(func(r *restore) {
		for range 3 {
			r.saveInVain(s.N[2])
			s.Run(ages)
		}
	})
	each(start, r.away...)
	r.check()
}

// Placement would take such an epoch for a twin's. It would wait for a whole grace, or end the node.
func TestAnErasedCopysSuccessorIsNotOutrankedByIt(t *testing.T) {
	s, n := five(t)
	s.restoreFour(func() {})
	n[0].Start()
	s.Until("it votes anew", func() bool {
		s.want(n[0].Replica(0) == nil || !n[0].Replica(0).Superseded(), "no life of its own supersedes it")
		return gaveUp(n[0]) && votes(n[0])
	})
}
