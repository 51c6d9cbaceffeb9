package host

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"time"
)

// Mail is what a node has to send.
type Mail struct {
	Peers   []Letter
	Answers []wire.Answer // for this node's own connections
}

// A Letter is an envelope and its recipient.
type Letter struct {
	To       wire.NodeID
	Envelope *wire.Envelope
}

// A Round is the outcome of all input since the last one. If it Wrote, the
// caller must first make the disk durable, and then give Stamp to the write counter.
// Only then may it send the mail.
type Round struct {
	Wrote bool
	Stamp wire.DiskStamp
	Mail
}

// An outbox gathers mail.
type outbox struct {
	Mail
	index map[wire.NodeID]*wire.Envelope
	spare [][]wire.Message // for envelopes to grow in, which would otherwise make three times their size in garbage
}

func (o *outbox) envelope(to wire.NodeID) *wire.Envelope {
	e := o.index[to]
	if e == nil {
		e = new(wire.Envelope)
		if last := len(o.spare) - 1; last >= 0 {
			e.Messages, o.spare = o.spare[last], o.spare[:last]
		}
		if o.index == nil {
			o.index = map[wire.NodeID]*wire.Envelope{}
		}
		o.index[to] = e
		o.Peers = append(o.Peers, Letter{to, e})
	}
	return e
}

func (o *outbox) take() Mail {
	mail := o.Mail
	for _, letter := range mail.Peers {
		grown := letter.Envelope.Messages
		letter.Envelope.Messages = append([]wire.Message(nil), grown...)
		clear(grown)
		o.spare = append(o.spare, grown[:0])
	}
	o.Mail = Mail{}
	clear(o.index)
	return mail
}

// round is what has gathered since the last Close.
type round struct {
	later, now   outbox
	own, closed  []wire.Message // to this node: of this round, and of the one being synced
	leaves       []format.Hash
	attestations []*format.Attestation
	sighted      []wire.NodeID // the peers whose stamps are due to be saved

	afterSync, afterClosed []func() // wait for this round, and for the one being synced
}

func (h *Host) post(o *outbox, to wire.NodeID, m wire.Message) {
	if to == h.Self {
		h.round.own = append(h.round.own, m)
		return
	}
	e := o.envelope(to)
	e.Messages = append(e.Messages, m)
}

// retract drops what this round has told other operators so far. It would leave under the disk's next id, and count.
func (h *Host) retract() {
	for _, letter := range h.round.later.Peers {
		if h.Others(letter.To.Operator) {
			letter.Envelope.Messages = nil
		}
	}
}

// SendNode queues a message that is not about one shard.
func (h *Host) SendNode(to wire.NodeID, body codec.Value) {
	h.post(&h.round.later, to, wire.Message{Body: body})
}

// SendUnsynced is SendNode for a message that does not depend on this node's disk.
func (h *Host) SendUnsynced(to wire.NodeID, body codec.Value) {
	h.post(&h.round.now, to, wire.Message{Body: body})
}

// SendShard queues a message about a shard. A replica with no epoch of its own speaks
// only within its operator: others would take it for the one that has the epoch.
func (h *Host) SendShard(s *Replica, to wire.NodeID, body codec.Value) {
	if !s.Erased() && (s.Mine() != 0 || to.Operator == h.Self.Operator) {
		h.post(&h.round.later, to, h.about(s, body))
	}
}

// SendTo sends to an operator's replica of the shard, but only from one that is current.
func (h *Host) SendTo(s *Replica, operator uint8, body codec.Value) {
	if s.Current() {
		h.SendShard(s, h.Home(operator, s.ID), body)
	}
}

// Broadcast is SendTo for each operator, this one included, for which wanted holds.
func (h *Host) Broadcast(s *Replica, wanted func(operator uint8) bool, body codec.Value) {
	for operator := range h.Operators() {
		if wanted(operator) {
			h.SendTo(s, operator, body)
		}
	}
}

// All is the Broadcast filter for every operator.
func All(uint8) bool { return true }

// Others is the Broadcast filter for every operator but this one.
func (h *Host) Others(operator uint8) bool { return operator != h.Self.Operator }

// A Caller is where the reply to a call goes.
type Caller struct {
	Node     wire.NodeID
	Conn, ID uint64
}

// IsClient reports whether a client made the call, and not a node that delivers outputs.
func (c Caller) IsClient() bool { return c.Conn != wire.OutputsConn }

func (h *Host) answer(o *outbox, to Caller, body codec.Value) {
	a := wire.Answer{Conn: to.Conn, Reply: wire.Reply{ID: to.ID, Body: body}}
	if to.Node == h.Self && to.IsClient() {
		o.Answers = append(o.Answers, a)
		return
	}
	forwarded := a
	h.post(o, to.Node, wire.Message{Body: &forwarded})
}

// Reply queues a reply that rests on this node's disk.
func (h *Host) Reply(to Caller, body codec.Value) { h.answer(&h.round.later, to, body) }

// ReplyNow queues a reply that carries its own proof, or promises nothing.
func (h *Host) ReplyNow(to Caller, body codec.Value) { h.answer(&h.round.now, to, body) }

// Attest has a signed when the round closes. The epochs are nil for a receipt.
func (h *Host) Attest(a *format.Attestation, epochs format.Epochs, statement format.Hash) {
	a.Operator, a.Epochs = h.Self.Operator, epochs
	h.round.leaves = append(h.round.leaves, a.Leaf(h.Net, statement))
	h.round.attestations = append(h.round.attestations, a)
}

// Urgent takes the mail that need not wait for the disk.
func (h *Host) Urgent() Mail { return h.round.now.take() }

// Pending reports whether a Close would do anything.
func (h *Host) Pending() bool {
	r := &h.round
	return h.Disk.wrote || h.flow.unsent > 0 || h.jobs.pending() ||
		len(r.later.Peers)+len(r.later.Answers)+len(r.own)+len(r.afterSync) > 0
}

// Close ends the round. It must not be called again before Synced.
func (h *Host) Close() Round {
	r := &h.round
	if len(r.leaves) > 0 {
		format.SignRound(h.Net, h.key, r.leaves, r.attestations)
		r.attestations = nil
	}
	wrote := h.Disk.wrote
	if wrote {
		h.rounds.add(h.Now, uint64(max(len(r.leaves), 1)), 10*time.Millisecond, 2*time.Second)
		h.saveStamps()
		h.record.Stamp.Counter++
		h.Disk.Save(tableNode.Key(0), &h.record)
		h.Disk.wrote, h.record.Previous = false, 0
	}
	r.leaves = r.leaves[:0]
	h.chargeRound()
	for _, letter := range r.later.Peers {
		h.address(letter)
	}
	r.closed, r.own = r.own, nil
	h.closed, h.syncing = h.Now, true
	r.afterClosed, r.afterSync = r.afterSync, nil
	return Round{wrote, h.record.Stamp, r.later.take()}
}

// AfterSync calls then once all that has been written so far is durable.
func (h *Host) AfterSync(then func()) { h.round.afterSync = append(h.round.afterSync, then) }

// Synced takes the messages that the node sent itself in the round that is now durable.
func (h *Host) Synced() []wire.Message {
	if h.syncIsSlow() {
		h.slowSync = h.Now
	}
	h.syncing = false
	for _, then := range h.round.afterClosed {
		then()
	}
	h.round.afterClosed = nil
	closed := h.round.closed
	h.round.closed = nil
	return closed
}
