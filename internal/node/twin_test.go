package node_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/cluster"
)

func TestAnOnlyNodeEndsOnceAnotherMachineHasReplacedIt(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, old := r.newPost(), r.first(0)
	old.Stop()
	old.Log = slog.New(slog.NewTextHandler(old, &slog.HandlerOptions{Level: slog.LevelDebug}))
	old.Start()
	old.awaitLog("in touch with a majority")
	r.Freeze(0)
	replacement := r.add(0)
	replacement.Index, replacement.Advertise = 0, replacement.Listen
	replacement.Start()
	r.await("the replacement is ready", func() bool { return replacement.admin().Ready(t.Context()) == nil })
	r.Stop(3, 4)
	time.Sleep(3 * time.Second) // any sooner, its own old disk could be at fault
	r.Thaw(0)
	r.Stop(1)
	r.Restart(1) // so that it hears the old node's greeting
	r.await("the old node ends", func() bool { return !old.Running() })
	if !errors.Is(old.Err(), cluster.ErrReplaced) {
		t.Fatalf("it ended with %v", old.Err())
	}
	if err := cluster.CheckReplaced(old.Data); !errors.Is(err, cluster.ErrReplaced) {
		t.Errorf("its disk does not keep it down: %v", err)
	}
	as[*wire.Receipts](r, replacement.open().send(r.note(p.keys[0], 8)))
	replacement.Stop()
	old.Start() // as the rig wants no node to end in an error
}

// The hung node keeps its connections, so it greets nobody when it wakes. No gossip joins it to its replacement.
func TestAHungNodeThatWakesFindsItsReplacementAtAnyAddress(t *testing.T) {
	for name, nodes := range map[string]int{"it is the only node": 1, "its sibling is dead": 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, []int{nodes, 1, 1, 1, 1})
			p, old := r.newPost(), r.first(0)
			old.Stop()
			old.Log = slog.New(slog.NewTextHandler(old, &slog.HandlerOptions{Level: slog.LevelDebug}))
			old.Start()
			old.awaitLog("in touch with a majority")
			r.awaitPlacement(0, []uint32{0, 1}[:nodes]...)
			time.Sleep(3 * time.Second) // any sooner, its own old disk could be at fault
			for _, sibling := range r.machines[0][1:] {
				sibling.Stop()
			}
			old.Freeze()
			replacement := r.add(0)
			alone(&replacement.Config)
			replacement.Index, replacement.Advertise = 0, replacement.Listen
			replacement.Start()
			r.await("the replacement is ready", func() bool { return replacement.admin().Ready(t.Context()) == nil })
			r.Thaw(0)
			r.await("the old node ends", func() bool { return !old.Running() })
			if !errors.Is(old.Err(), cluster.ErrReplaced) {
				t.Fatalf("it ended with %v", old.Err())
			}
			r.await("the replacement takes a note", func() bool {
				_, saved := replacement.open().send(r.note(p.keys[0], 8)).(*wire.Receipts)
				return saved
			})
			replacement.Stop()
			old.Start() // as the rig wants no node to end in an error
		})
	}
}
