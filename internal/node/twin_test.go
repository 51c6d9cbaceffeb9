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
	as[*wire.Receipts](r, replacement.open().send(r.note(p.keys[0], 8)))
	replacement.Stop()
	old.Start() // as the rig wants no node to end in an error
}
