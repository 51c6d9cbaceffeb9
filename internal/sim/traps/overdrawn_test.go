package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// An overdraft is a node whose first loop has paid its second far more than that has credit for, and whose second hears no answer.
type overdraft struct {
	stage
	paying, paid *sim.Node
	payer, payee *sim.Writer
}

func newOverdraft(t *testing.T, admits bool) overdraft {
	s := stage{scene.New(t, sim.Config{Shards: 2, Nodes: 2, Loops: []int{2}}), t}
	writerIn := func(shard format.Shard) *sim.Writer {
		for {
			if w := s.Writer(); s.Net.ShardOf(w.Address) == shard {
				return w
			}
		}
	}
	o := overdraft{stage: s, paying: s.Node(0, 0), paid: s.Node(0, 1), payer: writerIn(0), payee: writerIn(1)}
	if admits {
		each(func(n *sim.Node) { n.SetHardware(sim.Hardware{}) }, o.paying, o.paid)
	}
	to := o.payee.Address
	s.Save(o.paid, to)
	for operator := 1; operator < s.Operators; operator++ {
		s.Cut(s.Node(operator, 1), o.paid)
	}
	o.payer.NoteSize = 200 << 10
	s.Commit(o.paying, o.payer, o.payer.Next(nil, to, to, to, to, to, to))
	s.Run(20 * time.Millisecond)
	s.want(o.paid.Core.Overdrawn(), "the second loop is overdrawn")
	o.payer.NoteSize = 0
	return o
}

func TestAnOverdrawnLoopTakesItsMatesOutputs(t *testing.T) {
	o := newOverdraft(t, false)
	next := o.payer.Next(nil, o.payee.Address)
	o.Commit(o.paying, o.payer, next)
	o.Run(100 * time.Millisecond)
	o.want(o.paid.Core.Overdrawn() && o.Oracle.Stored(next.Outputs[0].ID), "the output is stored at its first sending")
}

func TestNoLoopAdmitsATransitionWhileItsMateIsOverdrawn(t *testing.T) {
	o := newOverdraft(t, true)
	call := o.payer.Submit(o.paying, o.payer.Next(nil, o.payee.Address))
	o.Save(o.paying, o.payer.Address)
	o.Run(200 * time.Millisecond)
	o.unanswered(call, "the transition waits")
	o.Heal()
	scene.Reply[*format.Stretch](o.Scene, call)
}
