package cluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/protocol"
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

// ErrReplaced ends a node whose twin gossip has not shown. It could not wait for that twin at a start, so it must not be started again unasked.
var ErrReplaced = errors.New("another machine has replaced this node: keep this one stopped, or stop the other first")

// provenAfter is how long the peers have to tell a node that has reached them that its disk is old.
const provenAfter = 3 * time.Second

// A standing is how the node has fared in this process.
type standing struct {
	served   bool          // it has been able to take writes
	since    time.Duration // when it first was
	replaced bool
}

// watchForTwin notices a later life of this node, where no sibling can account for it. The caller holds the lock.
func (c *Cluster) watchForTwin(core *protocol.Core, now time.Duration) {
	whole, superseded := true, false
	for s := range core.Shards {
		whole, superseded = whole && s.Current(), superseded || s.Superseded()
	}
	switch st := &c.standing; {
	case !whole && now-st.since < provenAfter:
		*st = standing{}
	case st.served:
		st.replaced = c.planner.Usurped() || superseded && len(c.planner.Known) <= 1
	case whole && core.Writable().Len() > 0:
		*st = standing{served: true, since: now}
		c.Log.Debug("in touch with a majority")
	}
}
