package host

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// wordLasts is how long after a question its answer counts.
const wordLasts = 3 * time.Second

// A Word is what a node has lately said of its replica of a shard, on its own link. It is zero if the node is silent.
type Word struct {
	Heard, Votes bool
	MayOwe       bool // it has not said that it holds all the history

	Told                     bool          // the rest is known
	Age                      time.Duration // of the question
	Sound, Claimed, Promised bool          // as in wire.Stakes
	Frozen, Rival            bool          // likewise
}

// stakes is the last that a peer has told.
type stakes struct {
	wire.Stakes
	askedAt, toldFor time.Duration // when it was last asked, and when the question that it answered was
}

// Word returns what a node has said of a shard, and asks it again.
func (h *Host) Word(id wire.NodeID, shard format.Shard) (w Word) {
	told := h.stakes[id]
	if told == nil {
		told = new(stakes)
		h.stakes[id] = told
	}
	if told.askedAt == 0 || h.Now-told.askedAt >= probeEvery {
		told.askedAt = max(h.Now, 1)
		if h.Reach(id) {
			h.SendNode(id, &wire.Notice{Topic: wire.TopicAskStakes, Data: codec.Encode(&wire.Stakes{Asked: h.clock()})})
		}
	}
	if !h.heard(h.peer(id)) {
		return Word{}
	}
	w.Heard, w.Votes, w.MayOwe = true, h.Votes(id, shard), true
	if told.toldFor != 0 && h.Now-told.toldFor < wordLasts {
		w.Told, w.Age = true, h.Now-told.toldFor
		w.Sound, w.Claimed, w.Promised = told.Sound.Has(shard), told.Claimed.Has(shard), told.Promised.Has(shard)
		w.Frozen, w.Rival = told.Frozen.Has(shard), told.Rivals.Has(shard)
		w.MayOwe = told.Owing.Has(shard)
	}
	return w
}

func (h *Host) heard(p *peer) bool { return p.echoed != 0 && h.Now-p.echoed < wordLasts }

// SiblingVotes reports whether another node of this operator has lately said that it votes in a shard. It asks those that it has met.
func (h *Host) SiblingVotes(shard format.Shard) bool {
	return slices.ContainsFunc(h.peers[h.Self.Operator], func(p *peer) bool {
		return p.index != h.Self.Index && h.Word(wire.NodeID{Operator: h.Self.Operator, Index: p.index}, shard).Votes
	})
}

// OnStakes answers a question about this node's stakes, or takes an answer. It ignores other notices.
func (h *Host) OnStakes(from wire.NodeID, notice *wire.Notice) {
	var m wire.Stakes
	if notice.Topic != wire.TopicAskStakes && notice.Topic != wire.TopicStakes || codec.Decode(notice.Data, &m) != nil {
		return
	}
	if notice.Topic == wire.TopicAskStakes {
		h.SendNode(from, &wire.Notice{Topic: wire.TopicStakes, Data: codec.Encode(h.ownStakes(from, m.Asked))})
		return
	}
	// The clock of an earlier process is out of range.
	if told, asked := h.stakes[from], time.Duration(m.Asked-h.Session>>2); told != nil && asked > told.toldFor && asked <= h.Now {
		told.Stakes, told.toldFor = m, asked
	}
}

func (h *Host) ownStakes(asker wire.NodeID, asked uint64) *wire.Stakes {
	m := &wire.Stakes{Asked: asked}
	for _, p := range h.peers[asker.Operator] {
		if p.index == asker.Index || !h.Others(asker.Operator) {
			continue
		}
		if p.connected && h.Now-p.echoed >= silentAfter { // an idle link carries no mail
			h.Probe(wire.NodeID{Operator: asker.Operator, Index: p.index})
		}
		if h.heard(p) {
			m.Rivals = m.Rivals.Union(p.unready.Others(h.Net))
		}
	}
	for s := range h.Shards {
		if s.Kind() != wire.Bad {
			m.Sound.Add(s.ID)
		}
		if s.Mine() != 0 {
			m.Claimed.Add(s.ID)
		}
		if s.Heir() != 0 {
			m.Frozen.Add(s.ID)
		}
		if s.Ticket() != 0 {
			m.Promised.Add(s.ID)
		}
		if !s.Current() || h.MayOwe(s.ID) { // one that is catching up may yet skip
			m.Owing.Add(s.ID)
		}
	}
	return m
}
