package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// owe has some nodes lose their disks and archives in turn, and vote again. They get none of the past until mend is called.
func (p past) owe(nodes ...*sim.Node) (mend func()) {
	var rules []*sim.Rule
	for _, n := range nodes {
		rules = append(rules, p.wipeAndSkip(n))
	}
	return func() {
		for _, rule := range rules {
			rule.Stop()
		}
		p.Run(ages)
	}
}

func (p past) cannotRead(via *sim.Node) { p.fails(p.readChain(via, 1), wire.NotReady) }

func TestKnownThreeLostDisksLoseWhatTheOthersOwed(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	mendTwo := p.owe(n[3:]...)
	p.owe(n[:3]...)()
	mendTwo()
	each(p.cannotRead, n...)
}

func TestKnownAMajorityThatOwesThePastWaitsForAFourth(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	mend := p.owe(n[2:]...)
	each(crash, n[:2]...)
	mend()
	each(p.cannotRead, n[2:]...)

	n[0].Start()
	p.untilOwing(false, n[2:]...)
	each(p.remembers, n[2:]...)
}
