package host

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// When operators stop in turn, the last of them name as referees those that they heard last. A crash in between must
// not make a node forget who those were. So it saves them, whenever a clean stop leaves a shard without a majority.
// Each shard has its own order, since an operator's nodes may stop at different times.

// departures is what it saves for a shard.
type departures struct {
	shard  format.Shard
	stayed wire.OperatorSet // the other operators whose replicas still ran, or have come back
	gone   []wire.NodeID    // the homes of the rest, as far as they had been heard; the latest first
}

func (d *departures) Code(c *codec.Coder) {
	codec.Uint(c, &d.shard)
	codec.Uint(c, &d.stayed)
	codec.List(c, &d.gone, format.MaxOperators)
}

// rank is an operator's place in gone, or -1.
func (d *departures) rank(operator uint8) int {
	return slices.IndexFunc(d.gone, func(id wire.NodeID) bool { return id.Operator == operator })
}

func departuresKey() Key { return tableNode.Key(5) }

func (h *Host) loadDepartures() {
	h.Disk.ScanAll(departuresKey(), func(_, value []byte) {
		var d departures
		MustDecode(value, &d)
		h.holdDepartures(d)
	})
	// An earlier build kept one order for the whole node, and would find it stale after a rollback.
	if old := tableNode.Key(4); h.Disk.Get(old) != nil {
		h.Disk.Delete(old)
	}
}

func (h *Host) holdDepartures(d departures) {
	h.departures[d.shard] = d
	for _, id := range d.gone {
		h.departed[id] = true
	}
}

func (h *Host) saveDepartures(d departures) {
	key := departuresKey().Uint(uint64(d.shard))
	if len(d.gone) > 0 {
		h.holdDepartures(d)
		h.Disk.Save(key, &d)
	} else if _, saved := h.departures[d.shard]; saved {
		delete(h.departures, d.shard)
		h.Disk.Delete(key)
	}
}

// NoteDeparture follows Lose.
func (h *Host) NoteDeparture(id wire.NodeID) {
	if !h.Others(id.Operator) || !h.Stops(id) || h.Stopping {
		return
	}
	for s := range h.Shards {
		if h.Home(id.Operator, s.ID) != id {
			continue
		}
		if d := h.departuresFrom(s); d.stayed.Len()+1 < h.Net.Majority() {
			h.saveDepartures(d)
		}
	}
}

// departuresFrom returns a shard's order as it is now. A replica that does not vote will name nobody, and keeps none.
func (h *Host) departuresFrom(s *Replica) departures {
	d, before, heard := departures{shard: s.ID}, h.departures[s.ID], map[wire.NodeID]time.Duration{}
	for operator := range wire.AllOperators(h.Net).Without(h.Self.Operator).All {
		home := h.Home(operator, s.ID)
		if rank := before.rank(operator); rank >= 0 {
			home = before.gone[rank] // Home forgets it in a crash
		}
		if h.peer(home).connected {
			d.stayed = d.stayed.With(operator)
		} else if at, ever := h.LastHeard(operator, s.ID); ever && s.Current() {
			d.gone, heard[home] = append(d.gone, home), at
		}
	}
	slices.SortStableFunc(d.gone, func(a, b wire.NodeID) int { return cmp.Compare(heard[b], heard[a]) })
	return d
}

// NotePresence follows an envelope from a node.
func (h *Host) NotePresence(id wire.NodeID) {
	if !h.departed[id] {
		return
	}
	for _, shard := range slices.Sorted(maps.Keys(h.departures)) {
		if slices.Contains(h.departures[shard].gone, id) {
			h.noteReturn(id.Operator, shard)
		}
	}
	delete(h.departed, id)
}

// noteReturn notes that an operator's replica is back. It may leave again unseen, so the saved order no longer places it.
func (h *Host) noteReturn(operator uint8, shard format.Shard) {
	d := h.departures[shard]
	if rank := d.rank(operator); rank >= 0 {
		d.stayed, d.gone = d.stayed.With(operator), slices.Delete(d.gone, rank, rank+1)
		h.saveDepartures(d)
	}
}

// heardBeforeStart is LastHeard by the saved order, in times before this process began. If a replica that stayed has
// left unseen, the order is unknown. A guess would be worse than no mark, which lets a node that has not rebooted vote at once.
func (h *Host) heardBeforeStart(operator uint8, shard format.Shard) (at time.Duration, ever bool) {
	d := h.departures[shard]
	for stayed := range d.stayed.All {
		if _, heard := h.LastEcho(h.Home(stayed, shard)); !heard {
			return 0, false
		}
	}
	rank := d.rank(operator)
	return -time.Duration(rank + 1), rank >= 0
}
