package host

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// LastEcho returns when this process sent the latest envelope that a node has shown it received, and whether there is one.
func (h *Host) LastEcho(id wire.NodeID) (sent time.Duration, ever bool) {
	sent = h.peer(id).echoed
	return sent, sent != 0
}

// A hearsay is what the source of a shard had heard, and when it said so.
type hearsay struct {
	at   time.Duration
	ages []uint64
}

// LastHeard is LastEcho for an operator's replica of a shard. What the node that handed the shard over had heard counts too,
// and so does what this one had before a crash.
func (h *Host) LastHeard(operator uint8, shard format.Shard) (at time.Duration, ever bool) {
	at, ever = h.LastEcho(h.Home(operator, shard))
	if told := h.hearsay[shard]; told.ages != nil && told.ages[operator] != 0 {
		if then := told.at - time.Duration(told.ages[operator]); !ever || then > at {
			return then, true
		}
	}
	if !ever {
		return h.heardBeforeStart(operator, shard)
	}
	return at, ever
}

// TellHeir passes LastHeard on. The heir may never meet the operators that stopped just before the move.
func (h *Host) TellHeir(heir wire.NodeID, shard format.Shard) {
	m := wire.Hearsay{Shard: shard, Ages: make([]uint64, h.Operators())}
	for operator := range h.Operators() {
		if at, ever := h.LastHeard(operator, shard); ever {
			m.Ages[operator] = uint64(max(h.Now-at, 1))
		}
	}
	h.SendNode(heir, &wire.Notice{Topic: wire.TopicHearsay, Data: codec.Encode(&m)})
}

// OnHearsay takes what TellHeir sent. It ignores other notices.
func (h *Host) OnHearsay(from wire.NodeID, notice *wire.Notice) {
	var m wire.Hearsay
	if notice.Topic == wire.TopicHearsay && !h.Others(from.Operator) && codec.Decode(notice.Data, &m) == nil && len(m.Ages) == len(h.Net.Operators) {
		h.hearsay[m.Shard] = hearsay{h.Now, m.Ages}
	}
}
