package cluster

import (
	"strconv"
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format/codec"
)

// A greeting is what a node adds to its answer to a ping.
type greeting struct {
	// A node whose disk is lost or old may know of no sibling. If it is back
	// before they have missed it, they would see no reason to join it.
	alone bool
	load
}

func (m *greeting) Code(c *codec.Coder) {
	c.Bool(&m.alone)
	codec.Uint(c, &m.bytes)
	codec.Uint(c, &m.shards)
}

// AckPayload is what memberlist adds to the answer to a ping.
func (g *siblings) AckPayload() []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	return codec.Encode(&greeting{len(g.members) == 1, g.own})
}

// NotifyPingComplete notes a sibling's load, and swaps state with one that takes itself to be alone.
func (g *siblings) NotifyPingComplete(other *memberlist.Node, _ time.Duration, payload []byte) {
	var m greeting
	index, err := strconv.ParseUint(other.Name, 10, 32)
	if err != nil || codec.Decode(payload, &m) != nil {
		return
	}
	g.mu.Lock()
	g.loads[uint32(index)] = m.load
	g.mu.Unlock()
	if list, address := g.list.Load(), other.Address(); list != nil && m.alone {
		go func() { _, _ = list.Join([]string{address}) }() // the next ping tries again
	}
}
