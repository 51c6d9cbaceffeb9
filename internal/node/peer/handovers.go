package peer

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// Handovers need no gossip of their own. A new holder shows its handover in each Hello, and a
// link tells all that its node knows before it carries anything else. So a node never meets a
// proof by a key that it has not heard of.

const (
	handoversFile     = "handovers"
	maxHandoversFrame = format.MaxHandovers << 10
)

// RecallHandovers teaches a network the handovers that a node has saved in its data folder.
func RecallHandovers(net *format.Network, folder string) error {
	path := filepath.Join(folder, handoversFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved format.Handovers
	if err == nil {
		err = codec.Decode(data, &saved)
	}
	if err == nil {
		err = net.Adopt(saved...)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// handovers is how far this node has acted on the network's.
type handovers struct {
	mu      sync.Mutex
	settled int
}

// Adopt verifies handovers from anyone. It saves those that are new, and has the links pass them on.
func (p *Peers) Adopt(offered ...format.Handover) error {
	refusal := p.cfg.Network.Adopt(offered...)
	p.handovers.mu.Lock()
	defer p.handovers.mu.Unlock()
	known := p.cfg.Network.Handovers()
	if len(known) == p.handovers.settled {
		return refusal
	}
	p.saveHandovers(known)
	for _, h := range known[p.handovers.settled:] {
		p.cfg.Log.Info("a seat was handed over", "number", h.Generation, "operator", h.Seat, "name", h.Holder.Name, "key", h.Holder.Key)
		p.forgetNodesOf(h.Seat)
	}
	p.handovers.settled = len(known)
	return refusal
}

// RewriteHandovers replaces a file that is damaged, or lacks what the store has taught the network.
func (p *Peers) RewriteHandovers() {
	p.handovers.mu.Lock()
	defer p.handovers.mu.Unlock()
	saved := p.cfg.Network.AsFounded()
	if RecallHandovers(saved, p.cfg.Data) != nil || saved.Generation() < p.cfg.Network.Generation() {
		p.saveHandovers(p.cfg.Network.Handovers())
	}
}

// saveHandovers writes the copy for the commands, which cannot open a running node's store. No rule rests on it.
func (p *Peers) saveHandovers(known format.Handovers) {
	if err := files.Replace(filepath.Join(p.cfg.Data, handoversFile), codec.Encode(&known), 0o644); err != nil {
		p.cfg.Log.Error("cannot save the copy of the handovers that commands read", "error", err)
	}
}

// forgetNodesOf sends the links to a seat to its new holder's seeds. Each first tells the old holder, so that it stops.
func (p *Peers) forgetNodesOf(seat uint8) {
	p.book.mu.Lock()
	maps.DeleteFunc(p.book.addresses, func(id wire.NodeID, _ string) bool { return id.Operator == seat })
	// Or the end of one of a node's connections would bring its address back from another.
	maps.DeleteFunc(p.book.callers, func(id wire.NodeID, _ []*caller) bool { return id.Operator == seat })
	p.book.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		l.stir()
	}
}

func (p *Peers) onHandovers(from wire.NodeID, data []byte) {
	var offered format.Handovers
	err := codec.Decode(data, &offered)
	if err == nil {
		err = p.Adopt(offered...)
	}
	if err != nil {
		p.cfg.Log.Error("a peer sent handovers that do not hold", "operator", from.Operator, "error", err)
	}
}

// AdoptFirstFrame takes the handovers that a link tells right after its hello, from a dialer whose key is not known yet.
func (p *Peers) AdoptFirstFrame(conn *transport.Conn, within time.Duration) {
	defer time.AfterFunc(within, func() { _ = conn.Close() }).Stop()
	conn.SetReadLimit(maxHandoversFrame)
	frame, err := conn.Read()
	if err != nil {
		return
	}
	_, e, err := new(wire.Stream).Read(frame)
	if err != nil || len(e.Messages) != 1 {
		return
	}
	var offered format.Handovers
	if notice, ok := e.Messages[0].Body.(*wire.Notice); ok && notice.Topic == topicHandovers && codec.Decode(notice.Data, &offered) == nil {
		_ = p.Adopt(offered...) // if they do not hold, the dialer stays a stranger
	}
}

// ownHandover returns the handover that gave this node's key its seat, or nil for a founder.
func (p *Peers) ownHandover() *format.Handover {
	since := p.cfg.Network.Tenure(int(p.cfg.Self.Operator)).Since
	if since == 0 {
		return nil
	}
	return &p.cfg.Network.Handovers()[since-1]
}

var errHandedOver = errors.New("the peer's seat was handed over")

// tellHandovers writes the handovers, if there are more than this connection has carried.
// It fails if the node at the other end no longer holds its seat.
func (w *writer) tellHandovers() error {
	net := w.peers.cfg.Network
	known := net.Handovers()
	if len(known) == w.told {
		return nil
	}
	w.told = len(known)
	notice := &wire.Notice{Topic: topicHandovers, Data: codec.Encode(&known)}
	if err := w.writeEnvelope(w.route, wire.Envelope{Messages: []wire.Message{{Body: notice}}}); err != nil {
		return err
	}
	if !net.InOffice(format.Address(w.conn.PeerKey())) {
		return errHandedOver
	}
	return nil
}
