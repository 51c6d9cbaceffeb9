package cluster

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

const (
	siblingsFile = "siblings" // their gossip addresses, which outlast the configured seeds

	rejoinEvery  = 5 * time.Second // while a seed or a remembered sibling is missing
	joinStagger  = 100 * time.Millisecond
	joinRecalled = 3 // remembered siblings that one attempt tries
)

func (g *siblings) recall() {
	g.load(siblingsFile, func(data []byte) error {
		var saved map[uint32]string
		err := json.Unmarshal(data, &saved)
		maps.Copy(g.known, saved)
		g.remembered = saved
		return err
	})
}

// remember leaves out a node as soon as it has retired. Only its gossip says so, and it may be off at the next start.
func (g *siblings) remember() {
	g.mu.Lock()
	defer g.mu.Unlock()
	staying := maps.Clone(g.known)
	retired := g.retired()
	maps.DeleteFunc(staying, func(number uint32, _ string) bool { return slices.Contains(retired, wire.NodeOf(number)) })
	if !maps.Equal(staying, g.remembered) {
		data, _ := json.Marshal(staying) // a map of strings cannot fail
		g.saver.save(siblingsFile, data)
		g.remembered = staying
	}
}

// enter joins the siblings, whose table keeps the first plan from resting on an old one.
// It waits while a live node has this one's number, since peers would mistake one for the other.
func (g *siblings) enter(ctx context.Context) {
	for g.join(true); g.twin.Swap(nil) != nil; g.join(true) {
		g.Log.Error("another running node of this operator has the same index; waiting until it is gone", "index", g.Self.Index)
		if !pause.For(ctx, time.Second) {
			return
		}
	}
	g.peers.Open()
	go func() {
		for wait := planEvery; pause.For(ctx, wait); wait = min(2*wait, rejoinEvery) {
			g.join(false)
		}
	}()
}

// join swaps state with the first candidate that answers, which also mends a split.
func (g *siblings) join(membersToo bool) {
	candidates := g.candidates(membersToo)
	joined := make(chan bool, len(candidates))
	for started, failed := 0, 0; failed < len(candidates); {
		var impatient <-chan time.Time
		if started < len(candidates) {
			go func(addr []string) {
				_, err := g.list.Load().Join(addr)
				joined <- err == nil
			}(candidates[started : started+1])
			started, impatient = started+1, time.After(joinStagger)
		}
		select {
		case <-impatient:
		case ok := <-joined:
			if ok {
				return
			}
			failed++
		}
	}
}

// candidates returns the seeds, and then a few remembered siblings.
func (g *siblings) candidates(membersToo bool) []string {
	var seeds []string
	for _, seed := range g.Join {
		if addr, err := net.ResolveTCPAddr("tcp", seed); err == nil && seed != g.Gossip {
			seeds = append(seeds, addr.String())
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	skipped := map[string]bool{g.known[g.Self.Index]: true}
	for _, index := range g.liveNodes() {
		skipped[g.known[index]] = !membersToo || index == g.Self.Index
	}
	seeds = slices.DeleteFunc(seeds, func(addr string) bool { return skipped[addr] })
	recalled := slices.DeleteFunc(slices.Compact(slices.Sorted(maps.Values(g.known))), func(addr string) bool { return skipped[addr] || slices.Contains(seeds, addr) })
	rand.Shuffle(len(recalled), func(i, j int) { recalled[i], recalled[j] = recalled[j], recalled[i] })
	return append(seeds, recalled[:min(len(recalled), joinRecalled)]...)
}
