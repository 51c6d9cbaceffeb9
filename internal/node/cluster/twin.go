package cluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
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

// yieldToTwin returns an error if a twin has taken this node's shards, or the number that it gave up. The peers cannot tell the two apart, so this one must go.
func (g *siblings) yieldToTwin() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch t := g.twin.Load(); {
	case t == nil || time.Since(t.seen) >= twinFor:
	case g.final:
		return fmt.Errorf("%w, and the node that gossips at %s has its index: keep it stopped, and disable its service", ErrRetired, t.address)
	case slices.ContainsFunc(g.own, func(own *ownLoop) bool { return own.planner.Usurped() }):
		return fmt.Errorf("the node that gossips at %s has replaced this one as node %d: keep this one stopped, or give it an empty disk and a new index", t.address, g.Self.Index)
	}
	return nil
}

// ErrReplaced ends a node whose twin gossip has not shown. It could not wait for that twin at a start, so it must not be started again unasked.
var ErrReplaced = errors.New("another machine has replaced this node: keep this one stopped, or stop the other first")

// replacedFile keeps such a node down, since Kubernetes restarts a program however it ends.
const replacedFile = "replaced"

func (c Config) endReplaced() error {
	return errors.Join(ErrReplaced, files.Replace(filepath.Join(c.Data, replacedFile), nil, 0o600))
}

// CheckReplaced returns ErrReplaced if the last node on a data folder ended with that.
func CheckReplaced(data string) error {
	path := filepath.Join(data, replacedFile)
	return ifMarked(path, fmt.Errorf("%w. Once the other is stopped for good, delete %s and start this one again", ErrReplaced, path))
}

// provenAfter is how long the peers have to tell a node that has reached them that its disk is old, or that a sibling votes.
const provenAfter = 3 * time.Second

// A standing is how the node has fared in this process.
type standing struct {
	served    bool          // it has been able to take writes
	since     time.Duration // when it first was
	voted     wire.ShardSet // an empty replica that hears of a later life has met only an earlier holder
	accounted time.Duration // when it last knew of no later life that might be a twin's
	replaced  bool
}

// A sight is what a node sees of itself at one moment.
type sight struct {
	current             wire.ShardSet
	superseded          []format.Shard
	whole, writable     bool // all its replicas are current; some has a majority
	usurped, hasSibling bool

	// successor asks the peers whose life has superseded a shard: another machine's with this node's number, or a sibling's.
	successor func(format.Shard) (twin, told bool)

	// siblingVotes asks the peers about a shard. It is nil if the node cannot have siblings.
	siblingVotes func(format.Shard) bool
}

// watchForTwin notices a later life of this node: one that the peers show, or that no sibling can account for. The caller holds the lock.
func (c *Cluster) watchForTwin(core *protocol.Core, now time.Duration) {
	own := c.loopOf(core)
	v := sight{whole: true, usurped: own.planner.Usurped()}
	v.hasSibling = slices.ContainsFunc(c.planner.Known, func(number uint32) bool { return !c.isOwn(number) })
	var passed wire.ShardSet // to another loop of this node, whose life is no twin's
	for s := range core.Shards {
		v.whole = v.whole && s.Current()
		if s.Current() {
			v.current.Add(s.ID)
		} else if c.takenByMate(own, s.ID) {
			passed.Add(s.ID)
		} else if s.Superseded() {
			v.superseded = append(v.superseded, s.ID)
		}
	}
	if passed.Len() > 0 {
		own.standing.voted = own.standing.voted.Intersection(passed.Others(c.Network))
	}
	v.successor = func(id format.Shard) (twin, told bool) {
		node, told := core.Successor(core.Shard(id))
		return node == core.Self().Index, told
	}
	served := own.standing.served
	v.writable = served || v.whole && core.Writable().Len() > 0
	if c.Gossip != "" {
		v.siblingVotes = func(id format.Shard) bool { return core.Prospect(id) == catchup.Taken }
	}
	own.standing.take(v, now)
	if own.standing.served && !served && !slices.ContainsFunc(c.own, func(mate *ownLoop) bool { return !mate.standing.served && mate.replicas > 0 }) {
		c.Log.Debug("in touch with a majority")
	}
}

func (st *standing) take(v sight, now time.Duration) {
	st.voted = st.voted.Union(v.current)
	shown, unaccounted := v.usurped, false
	for _, id := range v.superseded {
		if !st.voted.Has(id) {
			continue
		}
		// A peer that has restarted since does not tell.
		twin, told := v.successor(id)
		shown = shown || told && twin
		unaccounted = unaccounted || v.siblingVotes == nil || !told && !v.hasSibling && !v.siblingVotes(id)
	}
	if !unaccounted {
		st.accounted = now
	}
	switch {
	case !v.whole && now-st.since < provenAfter:
		st.served, st.since = false, 0
	case st.served:
		st.replaced = shown || unaccounted && (v.siblingVotes == nil || now-st.accounted >= provenAfter)
	case v.whole && v.writable:
		st.served, st.since = true, now
	}
}
