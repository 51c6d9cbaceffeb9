package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// Reports are made only when someone looks, and no oftener for many viewers than for one.
const (
	reportLife       = 800 * time.Millisecond
	censusTime       = 10 * time.Millisecond // for one report
	siblingPatience  = 300 * time.Millisecond
	operatorPatience = 900 * time.Millisecond
)

// A report tells how a node, or a whole operator, is doing.
type report struct {
	wire.Health
	traffic traffic
	fullest []mailbox.Depth
	behind  wire.ShardSet // of a node: its shards that it cannot vote in
}

func (r *report) Code(c *codec.Coder) {
	r.Health.Code(c)
	r.traffic.Code(c)
	r.behind.Code(c)
	codec.Each(c, &r.fullest, mailbox.Listed, func(c *codec.Coder, d *mailbox.Depth) {
		d.Mailbox.Code(c)
		codec.Uint(c, &d.Notes)
	})
}

// add takes in the report of another node of the operator. The counts of nodes and shards already span them all.
func (r *report) add(more *report) {
	r.Lag, r.RootAge, r.DiskFull = r.Lag+more.Lag, max(r.RootAge, more.RootAge), r.DiskFull || more.DiskFull
	r.traffic.add(&more.traffic)
	r.fullest = mailbox.Fullest(slices.Concat(r.fullest, more.fullest))
	if len(r.fullest) > 0 {
		r.Deepest = r.fullest[0].Notes
	}
}

// A memo keeps a value for reportLife.
type memo[T any] struct {
	mu    sync.Mutex
	value T
	made  time.Time
	void  atomic.Bool // something has changed since
}

func (m *memo[T]) get(build func() T) T {
	asked := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.void.Swap(false) || asked.Sub(m.made) >= reportLife {
		m.made = time.Now()
		m.value = build()
	}
	return m.value
}

type reports struct {
	census            mailbox.Census // only the loop may touch it
	fullest           memo[[]mailbox.Depth]
	waiting           atomic.Bool // the last report counted some notes
	rates             memo[traffic]
	siblings, foreign memo[map[wire.NodeID]*report]
	doubted           sync.Map // the numbers of the siblings that have not answered since a connection began or ended
}

func (r *reports) doubt(sibling uint32) {
	r.doubted.Store(sibling, true)
	r.siblings.void.Store(true)
}

// health asks the loop, and returns nil if that has ended.
func (n *node) health(ctx context.Context) *wire.Health {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return fromLoop(ctx, n, func() *wire.Health { return n.cluster.health(n.core.Health()) })
}

// fullest goes on with the census for one lap, or until its time is up.
func (n *node) fullest(ctx context.Context) []mailbox.Depth {
	return n.reports.fullest.get(func() (fullest []mailbox.Depth) {
		for began, wrapped := time.Now(), false; !wrapped && time.Since(began) < censusTime; {
			var step struct {
				wrapped bool
				fullest []mailbox.Depth
			}
			if !n.inbox.run(ctx, func() { step.wrapped = n.core.Count(&n.reports.census); step.fullest = n.reports.census.Fullest }) {
				break
			}
			wrapped, fullest = step.wrapped, step.fullest
		}
		return fullest
	})
}

func (n *node) nodeReport(ctx context.Context) *report {
	r := &report{}
	if health := n.health(ctx); health != nil {
		r.Health = *health
	}
	if waiting := r.Deepest > 0; n.reports.waiting.Swap(waiting) != waiting { // or a count would come with no name
		n.reports.fullest.void.Store(true)
	}
	r.add(&report{traffic: n.reports.rates.get(n.meter.rates), fullest: n.fullest(ctx)})
	r.behind = fromLoop(ctx, n, n.cluster.behind)
	return r
}

func (n *node) operatorReport(ctx context.Context) *report {
	siblings := n.reports.siblings.get(func() map[wire.NodeID]*report {
		return n.gather(ctx, n.cluster.siblingIDs(), topicNodeReport, siblingPatience)
	})
	r := n.nodeReport(ctx)
	for _, sibling := range siblings {
		r.add(sibling)
	}
	counts := fromLoop(ctx, n, func() (h wire.Health) { h.Nodes, h.Shards = n.cluster.count(siblings); return h })
	r.Nodes, r.Shards = counts.Nodes, counts.Shards
	return r
}

// fromLoop has the loop work out a value, which is zero if ctx ends first.
func fromLoop[T any](ctx context.Context, n *node, get func() T) (zero T) {
	var value T
	if n.inbox.run(ctx, func() { value = get() }) {
		return value
	}
	return zero
}

func (c *cluster) siblingIDs() (nodes []wire.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index := range maps.Keys(c.members) {
		if index != c.Index {
			nodes = append(nodes, wire.NodeID{Operator: c.self.Operator, Index: index})
		}
	}
	return nodes
}

// askOperators asks one node of each other operator.
func (n *node) askOperators(ctx context.Context, topic uint8) map[wire.NodeID]*report {
	return n.gather(ctx, n.cluster.directory.contacts(n.self), topic, operatorPatience)
}

// gather asks nodes at once, and leaves out those that do not answer in time.
func (n *node) gather(ctx context.Context, nodes []wire.NodeID, topic uint8, within time.Duration) map[wire.NodeID]*report {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[wire.NodeID]*report{}
	for _, id := range nodes {
		asking.Go(func() {
			if r := new(report); n.ask(ctx, id, topic, nil, r, within) {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = r
			}
		})
	}
	asking.Wait()
	return answers
}

// byOperator lists own and the others' reports. An operator that did not answer has nil.
func (n *node) byOperator(own *report, others map[wire.NodeID]*report) []*report {
	all := make([]*report, len(n.Network.Operators))
	all[n.self.Operator] = own
	for id, r := range others {
		all[id.Operator] = r
	}
	return all
}

func (n *node) votes(r *report) bool { return r != nil && int(r.Shards) == n.Network.Shards }

// call makes a client's call on the node's own behalf. The caller has checked that it may use the key.
func call[Reply codec.Value](ctx context.Context, n *node, key *format.Address, body codec.Value) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	id, replies := n.clients.addLocal()
	defer n.clients.remove(id)
	n.inbox.push(ctx, &n.inbox.calls, input{call: wire.Call{Conn: id, ID: 1, Key: key, Body: body}, bytes: callBytes})
	select {
	case <-ctx.Done():
		return reply, ctx.Err()
	case body := <-replies:
		if problem, declined := body.(*wire.Problem); declined {
			return reply, problem
		}
		return body.(Reply), nil
	}
}
