package host

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// When operators stop in turn, the last of them name as referees those that they heard last. A crash in between must
// not make a node forget who those were. So it saves them, whenever a clean stop leaves it without a majority.

// departures is what it saves.
type departures struct {
	stayed wire.OperatorSet // the other operators that still ran, or have come back
	gone   []uint8          // the rest, as far as they had been heard; the latest first
}

func (d *departures) Code(c *codec.Coder) {
	codec.Uint(c, &d.stayed)
	codec.Each(c, &d.gone, format.MaxOperators, codec.Uint)
}

func departuresKey() Key { return tableNode.Key(4) }

// NoteDeparture follows Lose.
func (h *Host) NoteDeparture(id wire.NodeID) {
	if !h.Others(id.Operator) || !h.Stops(id) || h.Stopping {
		return
	}
	d := departures{stayed: h.operatorsWith(func(p *peer) bool { return p.connected })}
	if d.stayed.Len()+1 >= h.Net.Majority() {
		return
	}
	heard := map[uint8]time.Duration{}
	for operator := range wire.AllOperators(h.Net).Without(h.Self.Operator).All {
		if at, ever := h.lastHeardInAll(operator); ever && !d.stayed.Has(operator) {
			d.gone, heard[operator] = append(d.gone, operator), at
		}
	}
	slices.SortStableFunc(d.gone, func(a, b uint8) int { return cmp.Compare(heard[b], heard[a]) })
	h.departures = d
	h.Disk.Save(departuresKey(), &d)
}

// NotePresence follows an envelope from a node. Its operator may leave again unseen, so the saved order no longer places it.
func (h *Host) NotePresence(id wire.NodeID) {
	if d := &h.departures; len(d.gone) > 0 && h.Others(id.Operator) && !d.stayed.Has(id.Operator) {
		d.stayed = d.stayed.With(id.Operator)
		d.gone = slices.DeleteFunc(d.gone, func(operator uint8) bool { return operator == id.Operator })
		h.Disk.Save(departuresKey(), d)
	}
}

// heardBeforeStart is LastHeard by the saved order, in times before this process began. If an operator that stayed has
// left unseen, the order is unknown. A guess would be worse than no mark, which lets a node that has not rebooted vote at once.
func (h *Host) heardBeforeStart(operator uint8) (at time.Duration, ever bool) {
	rank := slices.Index(h.departures.gone, operator)
	if rank < 0 || h.departures.stayed&^h.operatorsWith(func(p *peer) bool { return p.echoed != 0 }) != 0 {
		return 0, false
	}
	return -time.Duration(rank + 1), true
}

// lastHeardInAll is the latest of an operator's LastHeard, if there is one in every shard that this node votes in.
func (h *Host) lastHeardInAll(operator uint8) (latest time.Duration, ever bool) {
	for s := range h.Shards {
		if !s.Current() {
			continue
		}
		at, heard := h.LastHeard(operator, s.ID)
		if !heard {
			return 0, false
		}
		if !ever || at > latest {
			latest, ever = at, true
		}
	}
	return latest, ever
}

// operatorsWith returns the other operators of which some node passes a test.
func (h *Host) operatorsWith(passes func(*peer) bool) (operators wire.OperatorSet) {
	for operator := range h.Operators() {
		if h.Others(operator) && slices.ContainsFunc(h.peers[operator], passes) {
			operators = operators.With(operator)
		}
	}
	return operators
}
