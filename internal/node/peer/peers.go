// Package peer carries messages between nodes: the protocol's envelopes, and the notices and
// questions of other parts, which register their topics here.
package peer

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/transport"
)

// Config is what a node needs to reach the others.
type Config struct {
	Network   *format.Network
	Self      wire.NodeID
	Key       ed25519.PrivateKey
	Advertise string // where the others dial this node
	Data      string // the folder that keeps the handovers
	Dial      func(ctx context.Context, operator int, addr string) (net.Conn, error)
	Log       *slog.Logger
	Loop      *loop.Loop

	QueueBytes int64 // lowers the limit of each link's queue, on a small machine
}

// Peers is the ways to and from the other nodes.
type Peers struct {
	cfg       Config
	ctx       context.Context
	opened    chan struct{}
	book      addressBook
	questions questions
	handovers handovers
	hearings  sync.Map // from wire.NodeID to *hearing
	handlers  map[Topic]func(from wire.NodeID, data []byte)

	mu     sync.Mutex
	byNode map[wire.NodeID]*link
}

// New returns peers whose links last until ctx ends. None is dialled before Open.
func New(ctx context.Context, cfg Config) *Peers {
	if cfg.Dial == nil {
		cfg.Dial = dialPeer
	}
	p := &Peers{cfg: cfg, ctx: ctx, opened: make(chan struct{}), byNode: map[wire.NodeID]*link{}, handlers: map[Topic]func(wire.NodeID, []byte){}}
	p.book.addresses = map[wire.NodeID]string{}
	p.questions.room = semaphore.NewWeighted(maxAnswering)
	p.handovers.settled = cfg.Network.Generation()
	p.Handle(topicAnswer, p.onAnswer)
	p.Handle(topicHandovers, p.onHandovers)
	return p
}

// Open lets the links dial. Call it once no other running node can have this one's number.
func (p *Peers) Open() { close(p.opened) }

// Serve reads the connection of a peer that has proved who it is, until that ends or the peer's key is replaced.
// While crowded holds, the connection is read ahead of the clients'.
func (p *Peers) Serve(conn *transport.Conn, hello *wire.Peer, tenure *format.Tenure, crowded func() bool) error {
	from := hello.NodeID
	sibling := from.Operator == p.cfg.Self.Operator
	conn.SetReadLimit(wire.MaxPeerFrame)
	defer context.AfterFunc(tenure.Lasts, func() { _ = conn.Close() })()
	p.Learn(from, hello.Address)
	p.heard(from)
	if sibling { // it may have just started, or be about to die
		p.doubt(from.Index)
		defer p.doubt(from.Index)
	}
	defer p.cfg.Loop.Lose(from)
	h := new(hearing)
	p.hearings.Store(from, h) // it outlasts the connection, which the peer may be dialling again
	for {
		frame, err := conn.Read()
		if err != nil || tenure.Lasts.Err() != nil {
			return nil // peers come and go
		}
		if !sibling { // only other operators make a majority
			h.beat(conn, p.cfg.Loop)
		}
		if !sibling && crowded() {
			conn.Prefer()
		}
		e := new(wire.Envelope)
		err = codec.Decode(frame, e)
		if err == nil {
			err = e.Check(p.cfg.Network, from.Operator)
		}
		if err != nil {
			return fmt.Errorf("it sent a bad message: %w", err)
		}
		p.takeNotices(from, e)
		if !p.cfg.Loop.Receive(p.ctx, from, e, int64(len(frame))) {
			return nil
		}
	}
}
