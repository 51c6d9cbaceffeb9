package mailbox

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A store may be far larger than memory, and the loop must not wait for the disk. So whoever
// is about to read runs first has their blocks fetched, all at once, and does other work meanwhile.
const (
	warmBlocks = 32 // at a time, which is more than most pages need
	warmRuns   = 1024
	staysWarm  = 10 * time.Second

	firstLook = 250 * time.Microsecond
	lastLook  = 100 * time.Millisecond // after which the reader waits for the disk after all
)

// A warming fetches the blocks of runs that come in order.
type warming struct {
	*Boxes
	runs, blocks int
	last         uint64
	cold         bool
}

func (w *warming) add(arrival uint64) (more bool) {
	if number, _ := blockOf(arrival); w.blocks == 0 || number != w.last {
		w.blocks++
		w.last = number
		k := w.block(number)
		if k.fresh != nil { // and so are all that follow
			return false
		}
		w.fetch(k)
	}
	w.runs++
	return w.blocks < warmBlocks && w.runs < warmRuns
}

func (w *warming) fetch(k *block) {
	switch {
	case k.empty() || w.h.Now < k.warmUntil:
	case w.h.Disk.Segments().Fetch(k.place):
		k.warmUntil = w.h.Now + staysWarm
	default:
		w.cold = true
	}
}

// Warm begins to fetch a mailbox's next runs from an arrival on, and reports whether they are in memory already.
func (b *Boxes) Warm(mailbox format.Address, from uint64) bool {
	s, w, more := b.shardOf(mailbox), warming{Boxes: b}, true
	b.scanRunKeys(s, mailbox, from, b.Arrived(), func(arrival uint64, _ []byte) bool {
		more = w.add(arrival)
		return more
	})
	if box := s.box(&mailbox); box != nil && more {
		for i := s.seek(box, from); more && i != 0; i = s.entries[i].next {
			more = w.add(s.entries[i].arrival)
		}
	}
	return !w.cold
}

// WhenWarm calls read once a mailbox's next runs are in memory, which is mostly at once.
func (b *Boxes) WhenWarm(mailbox format.Address, from uint64, read func()) {
	b.lookAgain(firstLook, func() bool { return b.Warm(mailbox, from) }, read)
}

func (b *Boxes) lookAgain(after time.Duration, warm func() bool, read func()) {
	if after > lastLook || warm() {
		read()
		return
	}
	b.h.After(after, func() { b.lookAgain(2*after, warm, read) })
}

// WarmLane begins to fetch a lane's runs past a position.
func (b *Boxes) WarmLane(shard format.Shard, after format.Position) {
	after.Seq++
	s, w, more := &b.shards[shard], warming{Boxes: b}, true
	b.scanLaneKeys(s, after, func(_, value []byte) bool {
		var at slot
		host.MustDecode(value, &at)
		more = at.Arrival == setAside || w.add(at.Arrival)
		return more
	})
	for ids := s.from(after); more && len(ids) > 0; ids = ids[1:] {
		more = w.add(s.entries[ids[0]].arrival)
	}
}
