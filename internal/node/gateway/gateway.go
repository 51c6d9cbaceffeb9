// Package gateway takes clients' connections off an operator's nodes. It ends TLS and sealed visits, checks tokens and logins,
// and passes each connection's frames over one link to one node, which answers as it would on a socket of its own.
//
// It stores nothing, answers no request and sends no frame twice. So to lose it is to lose connections, and no more.
// See journal/gateways.md.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/node/parcel"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/transport"
)

const (
	tick       = time.Millisecond
	leastLinks = 2 // to each node, since a link keeps to one of its workers
	lookEvery  = 5 * time.Millisecond
	lastMile   = 200 * time.Millisecond // for the last answers to reach their clients
)

// Config is what a Gateway is made from.
type Config struct {
	Network     *format.Network
	Appointment format.Appointment
	Deputy      *transport.Deputy // with the appointed key
	Nodes       []string
	QueueBytes  int64
	Log         *slog.Logger

	SilentAfter time.Duration // for tests
}

// A Gateway is its connections, and its links.
type Gateway struct {
	Config
	// Door is that of its sealed visits. A node signs its cards.
	Door *transport.Door

	front    *front.Front
	routes   []*route
	stopping atomic.Bool
	counts   struct{ opened, turnedAway, linksLost atomic.Uint64 }
}

// New returns a gateway that must be Run.
func New(cfg Config, workers ...*transport.Worker) *Gateway {
	g := &Gateway{Config: cfg, Door: transport.NewDoor(), front: front.New(cfg.Network, cfg.Appointment.Operator, cfg.QueueBytes, workers...)}
	for _, address := range cfg.Nodes {
		for i := range max(len(workers), leastLinks) {
			g.routes = append(g.routes, &route{gateway: g, address: address, counter: g.front.Counters[i%len(workers)], logs: i == 0})
		}
	}
	return g
}

// Run keeps the links up and serves the connections, until ctx ends.
func (g *Gateway) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, r := range g.routes {
		tasks.Go(func() { r.keepUp(ctx) })
	}
	for _, k := range g.front.Counters {
		own := slices.DeleteFunc(slices.Clone(g.routes), func(r *route) bool { return r.counter != k })
		tasks.Go(func() {
			k.Run(ctx, func() time.Duration { return tick }, func() bool {
				for _, r := range own {
					if l := r.link.Load(); l != nil {
						l.Flush()
					}
				}
				k.Shed()
				return false
			})
		})
	}
	for pause.For(ctx, beatEvery) {
		g.Door.Tend(g.Door.Now()) // which erases old keys even while no link beats
		for l := range g.links {
			l.counter.Post(l.beat)
		}
	}
	tasks.Wait()
	return nil
}

// links yields those that are open, from a random one on.
func (g *Gateway) links(yield func(*link) bool) {
	first := rand.IntN(len(g.routes))
	for i := range g.routes {
		if l := g.routes[(first+i)%len(g.routes)].link.Load(); l != nil && !yield(l) {
			return
		}
	}
}

// pick returns the link for a new session, or nil if no node answers. A node that would rather have none can still say why.
func (g *Gateway) pick() *link { return g.pickAt(nil) }

// pickAt is pick among the links of one counter, unless that is nil.
func (g *Gateway) pickAt(k *front.Counter) (best *link) {
	for l := range g.links {
		if (k == nil || l.counter == k) && l.answers() && (best == nil || l.burden() < best.burden()) {
			best = l
		}
	}
	return best
}

func (g *Gateway) linked() bool {
	return slices.ContainsFunc(g.routes, func(r *route) bool { return r.link.Load() != nil })
}

var (
	errNoNode   = errors.New("this gateway reaches none of its operator's nodes")
	errStopping = errors.New("this gateway is stopping")
)

// Ready returns why the gateway takes no new connection just now, or nil.
func (g *Gateway) Ready() error {
	switch {
	case g.stopping.Load():
		return errStopping
	case g.pick() == nil:
		return errNoNode
	case !g.Deputy.Certified():
		return errors.New("no node has given this gateway a certificate, which one does once it has reached a majority")
	}
	return nil
}

// Explain is Ready, with what each node said.
func (g *Gateway) Explain(context.Context) error {
	err := g.Ready()
	for _, r := range g.routes {
		if failure := r.failure.Load(); err != nil && failure != nil && r.logs && r.link.Load() == nil {
			err = errors.Join(err, *failure)
		}
	}
	return err
}

// Accept greets a new connection, and leaves it to a link.
func (g *Gateway) Accept(conn *transport.Conn) {
	if conn.PeerKey() != nil {
		return
	}
	greeting := g.front.Hear(conn)
	if greeting == nil {
		return
	}
	caller := greeting.Client()
	if caller == nil {
		return
	}
	l := g.pick()
	if l == nil {
		g.counts.turnedAway.Add(1)
		greeting.Dismiss(wire.Problemf(wire.NotReady, "%v", errNoNode))
		return
	}
	g.counts.opened.Add(1)
	l.clients.Add(1)
	if !l.counter.Adopt(conn, caller, l.open) {
		l.clients.Add(-1)
	}
}

// Guard has a listener fail as the nodes do. A client sends its first request right behind the handshake, so it
// must not get that far while no node answers. It waits if they are silent, and is hung up on if they are down.
func (g *Gateway) Guard(l net.Listener) net.Listener { return guarded{l, g} }

type guarded struct {
	net.Listener
	gateway *Gateway
}

func (d guarded) Accept() (net.Conn, error) {
	for g := d.gateway; ; {
		conn, err := d.Listener.Accept()
		if err != nil {
			return nil, err
		}
		for errors.Is(g.Ready(), errNoNode) && g.linked() {
			time.Sleep(lookEvery)
		}
		if g.Ready() == nil {
			return conn, nil
		}
		g.counts.turnedAway.Add(1)
		_ = conn.Close()
	}
}

// Drain has the nodes decline new requests, and waits until the writes under way are answered or ctx ends.
func (g *Gateway) Drain(ctx context.Context) {
	g.stopping.Store(true)
	unsettled := func(r *route) bool {
		l := r.link.Load()
		return l != nil && l.clients.Load() > 0 && !l.settled.Load()
	}
	for slices.ContainsFunc(g.routes, unsettled) && pause.For(ctx, lookEvery) {
	}
	if g.connections() > 0 {
		pause.For(ctx, lastMile)
	}
}

func (g *Gateway) connections() (count int64) {
	for l := range g.links {
		count += l.clients.Load()
	}
	return count
}

// Links counts the links that it keeps up.
func (g *Gateway) Links() int { return len(g.routes) }

// Alive fails if a worker is stuck.
func (g *Gateway) Alive(context.Context) error {
	for _, k := range g.front.Counters {
		moved := pause.NewSignal()
		k.Post(moved.Raise)
		select {
		case <-moved:
		case <-time.After(parcel.DeadAfter):
			return errors.New("a worker is stuck")
		}
	}
	return nil
}
