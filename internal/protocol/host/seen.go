package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A node that starts behind the stamp that a peer last saw has an old disk. The peer may
// have restarted too, as after a general outage, so it keeps other operators' stamps on its own disk.
//
// The stamps go only with rounds that write anyway, or two idle nodes would keep each other writing.
const keepStampEvery = 10 * time.Second

// A sighting is the stamp of one of a peer's processes.
type sighting struct {
	session uint64
	stamp   wire.DiskStamp
}

func (s *sighting) Code(c *codec.Coder) {
	codec.Uint(c, &s.session)
	s.stamp.Code(c)
}

// keeping is when a peer's stamp is to be saved next.
type keeping struct {
	due     bool
	session uint64 // that was saved last
	at      time.Duration
}

func sightingKey(node wire.NodeID) Key {
	return tableNode.Key(1).Uint(uint64(node.Operator)).Uint(uint64(node.Index))
}

// doubtedKey holds the stamp that this disk had when it was last distrusted.
func doubtedKey() Key { return tableNode.Key(2) }

// recallDoubtedStamp has the node go on showing that stamp until it has voted again.
// The peers know only that one, and a second start would otherwise hide an old disk from them.
func (h *Host) recallDoubtedStamp() {
	var doubted wire.DiskStamp
	if !h.Disk.Load(doubtedKey(), &doubted) || doubted == (wire.DiskStamp{}) {
		return
	}
	for s := range h.Shards {
		if s.Current() || s.Marked() {
			h.Disk.Delete(doubtedKey())
			return
		}
	}
	h.boot = doubted
}

// rolledBack reports whether a peer's process began behind what an earlier one was seen to save.
func (h *Host) rolledBack(from wire.NodeID, p *peer, e *wire.Envelope) bool {
	seen := sighting{p.session, p.stamp}
	if p.session == 0 {
		h.Disk.Load(sightingKey(from), &seen)
	}
	return e.Session != seen.session && e.Boot.Disk == seen.stamp.Disk && e.Boot.Counter < seen.stamp.Counter
}

// keepStamp has a peer's stamp saved now and then, and as soon as it passes a copy that was made before the peer's start.
func (h *Host) keepStamp(from wire.NodeID, p *peer, e *wire.Envelope) {
	if k := &p.keeping; h.Others(from.Operator) && !k.due && e.Stamp != e.Boot && (k.session != p.session || h.Now-k.at >= keepStampEvery) {
		k.due, h.round.sighted = true, append(h.round.sighted, from)
	}
}

func (h *Host) saveStamps() {
	for _, id := range h.round.sighted {
		p := h.peer(id)
		p.keeping = keeping{session: p.session, at: h.Now}
		h.Disk.Save(sightingKey(id), &sighting{p.session, p.stamp})
	}
	h.round.sighted = h.round.sighted[:0]
}
