package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// A Delay is Least, and a random time up to Spread, and by Chance up to Rare more.
type Delay struct {
	Least, Spread, Rare time.Duration
	Chance              float64
}

func (d Delay) draw(w *World) time.Duration {
	if w.Chance(d.Chance) {
		return d.Least + w.Within(d.Rare)
	}
	return d.Least + w.Within(d.Spread)
}

// Weather is how all the links and disks behave.
type Weather struct {
	Link, Fsync  Delay
	Gather       time.Duration // the longest that a node lets input gather before it closes a round
	Loss, Repeat float64       // of a frame; calls and forwarded calls are never repeated
	Reorder      bool          // between nodes; a client's calls to one node stay in order
	FrameSize    int           // at which an envelope is split; 0 means never
	Sealed       bool          // check that no mail changes between Close and its sending, which costs time
}

// Calm has no randomness: a hop and an fsync take a millisecond each.
var Calm = Weather{Link: Delay{Least: time.Millisecond}, Fsync: Delay{Least: time.Millisecond}, Sealed: true}

// A link is one direction between a sender and a node.
type link struct {
	cut    bool
	stream bool          // it loses no single frame: see Socket
	last   time.Duration // the latest arrival scheduled
	free   time.Duration // when Hardware has sent all that waits
}

// carry schedules an arrival over a link, unless it is lost.
func (w *World) carry(l *link, reorder bool, arrive func()) { w.carryFar(l, 0, reorder, arrive) }

func (w *World) carryFar(l *link, transit time.Duration, reorder bool, arrive func()) {
	if l.cut || !l.stream && w.Chance(w.Weather.Loss) {
		return
	}
	at := w.Now + transit + w.Weather.Link.draw(w)
	if !reorder {
		at = max(at, l.last)
		l.last = at
	}
	w.After(at-w.Now, arrive)
}

// Cut loses all that one node sends to another from now on. The other direction stays.
func (w *World) Cut(from, to *Node) { from.links[to.place].cut = true }

// Mend undoes Cut.
func (w *World) Mend(from, to *Node) { from.links[to.place].cut = false }

// Hears reports whether another node is running, and its link to this one is whole.
func (n *Node) Hears(other *Node) bool {
	return other.Up() && !other.paused && !other.links[n.place].cut
}

// Isolate cuts the links between these nodes and all the others, both ways. Clients still reach them.
func (w *World) Isolate(side ...*Node) {
	w.Logf("isolate %v", side)
	for _, a := range side {
		for _, b := range w.nodes {
			if !slices.Contains(side, b) {
				w.Cut(a, b)
				w.Cut(b, a)
			}
		}
	}
}

// Heal mends every link. Rules stay.
func (w *World) Heal() {
	w.Logf("heal")
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			w.Mend(from, to)
		}
	}
}

// seal returns the mail's bytes. A real node encodes them later and elsewhere, so they must not change.
func (n *Node) seal(mail host.Mail) (sealed []byte) {
	if n.w.Weather.Sealed {
		for _, letter := range mail.Peers {
			sealed = codec.Append(sealed, letter.Envelope)
		}
		for i := range mail.Answers {
			sealed = codec.Append(sealed, &mail.Answers[i])
		}
	}
	return sealed
}

func (n *Node) checkSeal(mail host.Mail, sealed []byte) {
	if sealed != nil && n.w.Weather.Sealed && !bytes.Equal(sealed, n.seal(mail)) {
		oracle.Fail("mail changed", "node %v changed a round's mail after Close", n)
	}
}

func (n *Node) post(mail host.Mail) {
	for _, letter := range mail.Peers {
		to := n.w.Node(int(letter.To.Operator), n.w.Place(letter.To))
		for i := range letter.Envelope.Messages {
			n.observe(to, &letter.Envelope.Messages[i])
		}
		n.w.transmit(n, to, n.postmark(to), n.w.intercept(n, to, letter.Envelope))
	}
	for i := range mail.Answers {
		n.reply(&mail.Answers[i])
	}
}

// observe shows a message to the oracle as it leaves.
func (n *Node) observe(to *Node, m *wire.Message) {
	n.w.noteMessage(n, to, m)
	switch b := m.Body.(type) {
	case *wire.Forward:
		if send, ok := b.Body.(*wire.Send); ok && b.Conn == wire.OutputsConn { // the commit itself may not be durable yet
			for i := range send.Notes {
				n.w.Oracle.Certified(n.Core.Certificate(send.Notes[i].Stamp.Partition))
			}
			n.w.Oracle.Paying(send.Notes)
		}
	case *wire.Answer:
		if b.Conn != wire.OutputsConn && b.Conn != wire.InquiryConn {
			n.w.calls[b.ID-1].watched.Answered(n.Durable, b.Body)
		}
	default:
		n.Durable.Sent(m)
	}
}

func (w *World) transmit(from, to *Node, mark postmark, e *wire.Envelope) {
	once := slices.ContainsFunc(e.Messages, func(m wire.Message) bool { return Is[*wire.Forward](Packet{Message: m}) })
	for rest := *e; ; {
		frame, left := rest.Frame(nil, cmp.Or(w.Weather.FrameSize, wire.MaxPeerFrame))
		for again := true; again; again = !once && w.Chance(w.Weather.Repeat) {
			if transit, sent := from.transit(to, len(frame)); sent {
				w.carryFar(&from.links[to.place], transit, w.Weather.Reorder, func() {
					to.arrive(func() { to.receive(from, mark, frame) })
				})
			}
		}
		rest.Messages = left
		if len(left) == 0 {
			return
		}
	}
}

func (n *Node) receive(from *Node, mark postmark, frame []byte) {
	if !n.admits(mark) {
		return
	}
	e := new(wire.Envelope)
	err := codec.Decode(frame, e)
	if err == nil {
		err = e.Check(n.net, from.ID.Operator)
	}
	if err != nil {
		oracle.Fail("bad message", "node %v rejects an envelope from %v: %v", n, from, err)
	}
	n.w.noteArrival(from, n, e)
	n.stirIfForwarded(e)
	if n.machine != nil {
		n.machine.receive(from, e, len(frame))
	} else {
		n.Core.Receive(from.ID, e)
	}
}
