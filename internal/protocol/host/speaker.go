package host

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// An epoch does not show which node took it, and a node that was outranked while it was away must know whether that was
// a sibling, or another machine with its own number. Its peers can tell, since only an epoch's owner speaks to them in it.

const askSpeakerEvery = time.Second

// A speaker is the node that has an operator's replica of a shard, in an epoch.
type speaker struct {
	epoch   format.Epoch
	node    uint32
	askedAt time.Duration // for this node's own operator
}

func (h *Host) speaker(operator uint8, shard format.Shard) *speaker {
	if h.speakers[operator] == nil {
		h.speakers[operator] = make([]speaker, h.Net.Shards)
	}
	return &h.speakers[operator][shard]
}

// NoteSpeaker notes that another operator's node has spoken for its replica of a shard, in its newest epoch.
func (h *Host) NoteSpeaker(from wire.NodeID, s *Replica) {
	*h.speaker(from.Operator, s.ID) = speaker{epoch: s.Epochs()[from.Operator], node: from.Index}
}

// Succeeded reports whether another operator's node has fallen quiet, and a sibling of it has the newest epoch.
// Its last word may still be that it votes, since a node that hands a shard over need not speak again.
func (h *Host) Succeeded(id wire.NodeID, s *Replica) bool {
	known := h.speaker(id.Operator, s.ID)
	return known.epoch == s.Epochs()[id.Operator] && known.node != id.Index && !h.heard(h.peer(id))
}

// Successor returns the number of the node whose epoch has outranked a replica, if a peer has told. Otherwise it asks them.
func (h *Host) Successor(s *Replica) (node uint32, told bool) {
	newest := s.Epochs()[h.Self.Operator]
	known := h.ownSpeaker(s.ID, newest)
	return known.node, known.epoch >= newest
}

// LastSpoken returns the operator's newest epoch in a shard that a peer has told of. While there is none, it asks them.
func (h *Host) LastSpoken(shard format.Shard) format.Epoch {
	return h.ownSpeaker(shard, format.FirstEpoch).epoch
}

// ownSpeaker returns what the peers have told, and asks them again if that is from before an epoch.
func (h *Host) ownSpeaker(shard format.Shard, since format.Epoch) *speaker {
	known := h.speaker(h.Self.Operator, shard)
	if known.epoch < since && (known.askedAt == 0 || h.Now-known.askedAt >= askSpeakerEvery) {
		known.askedAt = max(h.Now, 1)
		for operator := range wire.AllOperators(h.Net).Without(h.Self.Operator).All {
			h.SendNode(h.Home(operator, shard), &wire.Notice{Topic: wire.TopicAskSpeaker, Data: codec.Encode(&wire.Speaks{Shard: shard})})
		}
	}
	return known
}

// OnSpeaker answers that question, or takes an answer. It ignores other notices.
func (h *Host) OnSpeaker(from wire.NodeID, notice *wire.Notice) {
	var m wire.Speaks
	if notice.Topic != wire.TopicAskSpeaker && notice.Topic != wire.TopicSpeaker || !h.Others(from.Operator) ||
		codec.Decode(notice.Data, &m) != nil || int(m.Shard) >= h.Net.Shards {
		return
	}
	if notice.Topic == wire.TopicAskSpeaker {
		known := h.speaker(from.Operator, m.Shard)
		m.Epoch, m.Node = known.epoch, known.node
		h.SendNode(from, &wire.Notice{Topic: wire.TopicSpeaker, Data: codec.Encode(&m)})
	} else if known := h.speaker(h.Self.Operator, m.Shard); m.Epoch > known.epoch {
		known.epoch, known.node = m.Epoch, m.Node
	}
}
