package ledger

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// A snapshot is a change whose edits repeat the whole register, and list every earlier payout.
// A reader that knows nothing of snapshots only sets each record to what it was.
const (
	// ScheduleKey holds the chain's Schedule.
	ScheduleKey = "c"
	// PayoutsKey holds a snapshot's PastPayouts. It is no record, and is not kept as one.
	PayoutsKey = "i"
	// PastKeys is past every key of a register, since a table's letter is ASCII.
	PastKeys = "\xff"
)

const (
	// MaxSnapshot is the most bytes of keys and values that a snapshot repeats.
	MaxSnapshot = 256 << 10
	// MaxPastPayouts is as many as could fit in that.
	MaxPastPayouts = MaxSnapshot / 64

	// Snapshots add at most this much to each transition, which is about what reading its header costs.
	snapshotShare = 256
	leastInterval = 16

	// A transition that clears notes is large anyway. So it takes a small snapshot along, and operators can archive all before it.
	leastCleared = 8
	clearedShare = 32 // bytes for each note
)

// A Schedule says which transition was the last snapshot, or 0, and from which on the next is due.
type Schedule struct{ Last, Due uint64 }

// Code implements codec.Value.
func (s *Schedule) Code(c *codec.Coder) {
	codec.Uint(c, &s.Last)
	codec.Uint(c, &s.Due)
}

// ScheduleAfter returns the schedule that a snapshot of this size sets.
func ScheduleAfter(number uint64, size int) Schedule {
	return Schedule{Last: number, Due: number + uint64(max(size/snapshotShare, leastInterval))}
}

// Room returns the most bytes for which a transition that consumes so many notes should be a snapshot. It is MaxSnapshot if one is due.
func (s *Schedule) Room(number uint64, consumed int) int {
	switch {
	case number >= max(s.Due, leastInterval):
		return MaxSnapshot
	case number > 1 && consumed >= leastCleared:
		return min(consumed*clearedShare, MaxSnapshot/2)
	}
	return 0
}

// A PastPayout is a payout, with the transition that made it.
type PastPayout struct {
	Payout
	Number uint64
}

// Code implements codec.Value.
func (p *PastPayout) Code(c *codec.Coder) {
	p.Payout.Code(c)
	codec.Uint(c, &p.Number)
}

// PastPayouts is those of a snapshot.
type PastPayouts []PastPayout

// Code implements codec.Value.
func (l *PastPayouts) Code(c *codec.Coder) { codec.List(c, (*[]PastPayout)(l), MaxPastPayouts) }

// AllPayouts returns the payouts of the change of transition number, and the earlier ones that it repeats.
func (ch *Change) AllPayouts(number uint64) (all PastPayouts, err error) {
	if i := slices.IndexFunc(ch.Edits, func(e Edit) bool { return e.Key == PayoutsKey }); i >= 0 && codec.Decode(ch.Edits[i].Value, &all) != nil {
		return nil, ErrUnreadable
	}
	all = slices.Grow(all, len(ch.Payouts))
	for _, payout := range ch.Payouts {
		all = append(all, PastPayout{payout, number})
	}
	return all, nil
}
