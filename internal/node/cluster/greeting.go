package cluster

import (
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// A greeting is what a node adds to its answer to a ping.
type greeting struct {
	// A node whose disk is lost or old may know of no sibling. If it is back
	// before they have missed it, they would see no reason to join it.
	alone bool
	sizes placement.Sizes // the largest, which are the likeliest to have grown since the last swap of state
}

func (m *greeting) Code(c *codec.Coder) {
	c.Bool(&m.alone)
	m.sizes.Code(c)
}

// AckPayload is what memberlist adds to the answer to a ping.
func (g *siblings) AckPayload() []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	sizes := g.planner.Sizes()
	return codec.Encode(&greeting{len(g.liveNodes()) == 1, sizes[:min(len(sizes), newsPerPacket)]})
}

// NotifyPingComplete takes the sizes that a sibling knows, and swaps state with one that takes itself to be alone.
func (g *siblings) NotifyPingComplete(other *memberlist.Node, _ time.Duration, payload []byte) {
	var m greeting
	if codec.Decode(payload, &m) != nil {
		return
	}
	g.mergeSizes(m.sizes)
	if list, address := g.list.Load(), other.Address(); list != nil && m.alone {
		go func() { _, _ = list.Join([]string{address}) }() // the next ping tries again
	}
}

func (g *siblings) mergeSizes(sizes placement.Sizes) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.planner.MergeSizes(sizes)
}
