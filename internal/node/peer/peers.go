// Package peer carries messages between nodes: the protocol's envelopes, and the notices and
// questions of other parts, which register their topics here.
package peer

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format"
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
	Workers   []*transport.Worker // that write to the links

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
	made   int // links, which take the workers in turn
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
