package traps

import (
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/sim/scene"
)

var walks = flag.Uint64("walks", 150, "how many random walks through stops, reboots and images")

// The seeds' storms are too short for most ways in which an image could come to vote, which
// take a dozen steps in order. A walk has no load, and nothing but such steps.
func TestRandomStopsAndImagesNeverLetAnOldImageVote(t *testing.T) {
	for seed := range *walks {
		t.Run(fmt.Sprint("walk ", seed), func(t *testing.T) {
			t.Parallel()
			operators := []int{5, 5, 5, 3, 7}[seed%5]
			w := walk{Scene: scene.New(t, sim.Config{Seed: seed, Operators: operators, Shards: 1, Trace: io.Discard})}
			w.Trace, w.images, w.restored = nil, map[*sim.Node][]*disk.Image{}, map[*sim.Node]bool{}
			for range 100 {
				w.step()
			}
			w.Heal()
			w.Run(2 * time.Second)
			w.Until("the stops have ended", func() bool { return !slices.ContainsFunc(w.N, (*sim.Node).Stopping) })
			each(start, w.N...)
			for _, n := range w.N {
				w.Until(n.String()+" votes", n.Voting)
			}
		})
	}
}

type walk struct {
	*scene.Scene
	images   map[*sim.Node][]*disk.Image
	restored map[*sim.Node]bool // and not caught up since
}

// step does one thing to some of the machines, and lets a moment or a while pass.
func (w *walk) step() {
	some := slices.DeleteFunc(slices.Clone(w.N), func(*sim.Node) bool { return w.Chance(0.6) })
	steps := []func(*sim.Node){w.stop, w.stop, crash, start, start, start, w.boot, w.boot, w.replay, w.replay, w.image}
	each(steps[w.Rand.IntN(len(steps))], some...)
	if w.Chance(0.2) {
		w.Heal()
		if w.Chance(0.3) {
			w.Isolate(some...)
		}
	}
	w.Run(w.Within([]time.Duration{150 * time.Millisecond, 3 * time.Second}[w.Rand.IntN(2)]))
	for n := range w.restored {
		if w.Oracle.Voter(n.ID.Operator, 0) != nil && n.Durable.Shard(0).Mine() >= w.Oracle.Claimed(n.ID.Operator, 0) {
			delete(w.restored, n)
		}
	}
}

func (w *walk) stop(n *sim.Node) { n.Stop(func() { w.image(n) }) }

func (w *walk) image(n *sim.Node) {
	if n.Durable.Shard(0).Marked() {
		w.images[n] = append(w.images[n], n.Snapshot())
	}
}

func (w *walk) boot(n *sim.Node) {
	if !n.Up() {
		boot(n)
	}
}

// replay puts back one of the latest images, within the promises' limit.
func (w *walk) replay(n *sim.Node) {
	images := w.images[n]
	if len(images) > 0 && (w.restored[n] || len(w.restored) < w.Operators-w.Net.Majority()) {
		w.restored[n] = true
		replay(n, images[max(0, len(images)-1-w.Rand.IntN(3))])
	}
}
