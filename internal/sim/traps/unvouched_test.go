package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
)

// backUpThree copies the first three disks while their nodes are down.
func (s stage) backUpThree() (images []*disk.Image) {
	for _, n := range s.N[:3] {
		images = append(images, n.Snapshot())
	}
	return images
}

// restoreThree boots the first three operators on old disks.
func (s stage) restoreThree(images []*disk.Image) {
	each(crash, s.N[:3]...)
	for i, image := range images {
		replay(s.N[i], image)
	}
}

func TestRestartedPeersRememberThatThreeDisksWereFurther(t *testing.T) {
	restoreThreeUnseen(t, func(*sim.Node) {})
}

func TestASecondStartHidesNoOldDiskFromItsPeers(t *testing.T) {
	for _, again := range []func(*sim.Node){crash, powerCut} {
		restoreThreeUnseen(t, again)
	}
}

// restoreThreeUnseen has something happen to the restored nodes before their witnesses return.
func restoreThreeUnseen(t *testing.T, meanwhile func(*sim.Node)) {
	s, n := five(t)
	owner := s.Writer()
	s.stop(n...)
	images := s.backUpThree()
	each(start, n...)
	for range 2 { // the second is a reason to save what the answers to the first showed
		for _, via := range n[:3] {
			s.Save(via, owner.Address)
		}
		s.Converge()
	}
	each(crash, n[3:]...)
	s.Save(n[0], owner.Address)
	s.restoreThree(images)
	s.Run(time.Second)
	each(meanwhile, n[:3]...)
	each(start, n...)
	s.neverVotes(n[0])
	s.want(n[0].Core.Waiting().Bad == 0b00110, "it says which disks are old")
}

func TestEveryOperatorTellsOfAResumptionThatMayRestOnOldDisks(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(s stage, n []*sim.Node)
		told  bool
	}{
		"three lose power":  {func(_ stage, n []*sim.Node) { each(powerCut, n[:3]...) }, true},
		"three reboot":      {func(s stage, n []*sim.Node) { s.stop(n[:3]...); each(boot, n[:3]...) }, true},
		"two lose power":    {func(_ stage, n []*sim.Node) { each(powerCut, n[:2]...) }, false},
		"three are killed":  {func(_ stage, n []*sim.Node) { each(crash, n[:3]...) }, false},
		"three are stopped": {func(s stage, n []*sim.Node) { s.stop(n[:3]...) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			s.Save(n[0], s.Writer().Address)
			c.fault(s, n)
			each(start, n...)
			s.untilVoting(n...)
			s.Run(2 * time.Second)
			for _, node := range n {
				u := node.Core.Unvouched()
				s.want(c.told == (u != nil), node.String()+" tells of it if, and only if, three disks may be old")
				s.want(u == nil || u.Operators == 0b00111 && u.Shards.Has(0), "it names the disks")
			}
		})
	}
}
