package cluster

import (
	"time"

	"github.com/hashicorp/memberlist"
)

// A node whose disk is lost or old may know of no sibling. If it is back before they have missed
// it, they see no reason to greet it. So it says so in its answer to their pings.

// AckPayload is what memberlist adds to the answer to a ping.
func (g *siblings) AckPayload() []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.members) > 1 {
		return nil
	}
	return []byte{1}
}

// NotifyPingComplete swaps state with a sibling that takes itself to be alone.
func (g *siblings) NotifyPingComplete(other *memberlist.Node, _ time.Duration, payload []byte) {
	if list, address := g.list.Load(), other.Address(); list != nil && len(payload) > 0 {
		go func() { _, _ = list.Join([]string{address}) }() // the next ping tries again
	}
}
