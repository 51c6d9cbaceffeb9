package host

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// HandoversKey holds the handovers, even if there are none. The store of an earlier release lacks it.
func HandoversKey() Key { return tableNode.Key(7) }

// RevocationsKey begins the keys of the revocations.
func RevocationsKey() Key { return tableNode.Key(8) }

// KnowsMore reports whether a peer may hold revocations that this node lacks. Its answers then let no write in.
func (h *Host) KnowsMore(id wire.NodeID) bool { return h.peer(id).knowsMore }

// SetKnowsMore says whether it may.
func (h *Host) SetKnowsMore(id wire.NodeID, more bool) {
	if p := h.peer(id); p.knowsMore != more {
		p.knowsMore = more
		h.openGates()
	}
}

// Lapsed returns the reply to a client's write whose token has been revoked since the node read it, or nil.
// It is no refusal: the end of the connection tells why.
func (h *Host) Lapsed(caller Caller, token format.TokenID, from format.Origin) *wire.Problem {
	if caller.IsClient() && h.Revoked != (format.Hash{}) && h.Bars(token, from) {
		return wire.Problemf(wire.NotReady, "this connection is ending")
	}
	return nil
}

// FileCounts is what the store of an earlier release knows of the files beside it that end tokens.
type FileCounts struct {
	Revocations, Handovers uint32 // that they hold at least
	Doubted                bool   // they have lost some, and the peers have not made up for that
}

// Code implements codec.Value.
func (f *FileCounts) Code(c *codec.Coder) {
	codec.Uint(c, &f.Revocations)
	codec.Uint(c, &f.Handovers)
	c.Bool(&f.Doubted)
}

// EarlierCounts returns that, or nil if the release kept no count. Call it before Start. The release that did saved no counts
// of zero, but it was the first to write anything to shards 1 to 6 of this table, which it did with its first notes.
func (h *Host) EarlierCounts() (counts *FileCounts) {
	h.Disk.Scan(tableNode.Key(1), HandoversKey(), func(_, _ []byte) bool {
		counts = new(FileCounts)
		return false
	})
	if counts != nil {
		h.Disk.Load(tableNode.Key(6), counts)
	}
	return counts
}

// DoubtFiles treats the disk as after a power cut, since those files may have lost something. The mark of a clean stop does not cover them.
func (h *Host) DoubtFiles(verdict wire.Kind) wire.Kind {
	for s := range h.Shards {
		s.DropMark()
	}
	if verdict == wire.Current {
		h.Distrust(wire.Unproven)
	}
	return max(verdict, wire.Unproven)
}
