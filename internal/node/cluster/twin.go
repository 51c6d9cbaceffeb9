package cluster

import (
	"fmt"
	"time"

	"github.com/hashicorp/memberlist"
)

// twinFor is how long a twin counts as running. Siblings swap their state, and so show it again, every 10 s.
const twinFor = 30 * time.Second

// A twin is another machine that runs as this node.
type twin struct {
	address string
	seen    time.Time
}

// NotifyConflict is memberlist's word that two nodes have one name.
func (g *siblings) NotifyConflict(existing, other *memberlist.Node) {
	if existing.Name == nameOf(g.Self.Index) {
		g.twin.Store(&twin{other.Address(), time.Now()})
	}
}

// yieldToTwin returns an error if a twin has taken this node's shards. The peers cannot tell the two apart, so this one must go.
func (g *siblings) yieldToTwin() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t := g.twin.Load(); t != nil && time.Since(t.seen) < twinFor && g.planner.Usurped() {
		return fmt.Errorf("the node that gossips at %s has replaced this one as node %d: keep this one stopped, or give it an empty disk and a new index", t.address, g.Self.Index)
	}
	return nil
}
