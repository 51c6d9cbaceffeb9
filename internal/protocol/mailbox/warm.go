package mailbox

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A store may be far larger than memory, and the loop must not wait for the disk. So a reader
// has what it lacks fetched, all at once, and the loop does other work meanwhile.
const (
	warmRuns   = 4096
	warmBlocks = 256     // at a time, which is more than most pages need
	warmBytes  = 8 << 20 // likewise
	denseRuns  = 4       // of one block, for which it is fetched whole
	warmSample = 4       // blocks in memory, after which the rest is taken to be

	firstLook = 250 * time.Microsecond
	lastLook  = 100 * time.Millisecond // after which the reader waits for the disk after all
)

// A warming fetches runs that come in order.
type warming struct {
	*Boxes
	runs, blocks int
	bytes        uint64
	number       uint64
	wanted       kv.Slots // of that block
	cold         bool
}

func (w *warming) add(arrival uint64) (more bool) {
	number, slot := blockOf(arrival)
	if number != w.number {
		w.fetch()
	}
	w.number = number
	if w.holds(arrival) { // or else an earlier format filed it
		w.wanted.Add(slot)
	}
	w.runs++
	fresh := w.look(number).fresh != nil // and so are all that follow
	return !fresh && w.runs < warmRuns && w.blocks < warmBlocks && w.bytes < warmBytes && (w.cold || w.blocks < warmSample)
}

func (w *warming) fetch() {
	wanted, files := w.wanted, w.h.Disk.Segments()
	if wanted == (kv.Slots{}) {
		return
	}
	w.wanted = kv.Slots{}
	w.blocks++
	switch k := w.look(w.number); {
	case k.fresh != nil:
	case wanted.Len() >= denseRuns || k.bytes > fetchedRunBytes*uint64(k.live.Len()):
		w.cold = !files.Fetch(k.place) || w.cold
		w.bytes += k.place.Size
	default:
		for slot := range wanted.All() {
			_, inMemory := files.Peek(k.place, slot)
			w.cold = w.cold || !inMemory
		}
	}
}

// Warm begins to fetch a mailbox's next runs from an arrival on, and reports whether they seem to be in memory already.
func (b *Boxes) Warm(mailbox format.Address, from uint64) bool {
	s, w := b.shardOf(mailbox), warming{Boxes: b}
	if b.view(s, &mailbox, impatient) == nil {
		return false
	}
	b.scanArrivals(s, mailbox, from, b.Arrived(), func(l listing) bool { return w.add(l.arrival) })
	w.fetch()
	return !w.cold
}

// WhenWarm calls read once a mailbox's next runs are in memory, which is mostly at once.
func (b *Boxes) WhenWarm(mailbox format.Address, from uint64, read func()) {
	b.lookAgain(firstLook, func() bool { return b.Warm(mailbox, from) }, read)
}

// WhenFound calls read once a mailbox's Usage need not wait for the sheets, which is mostly at once.
func (b *Boxes) WhenFound(mailbox format.Address, read func()) {
	b.lookAgain(firstLook, func() bool { return b.view(b.shardOf(mailbox), &mailbox, impatient) != nil }, read)
}

func (b *Boxes) lookAgain(after time.Duration, warm func() bool, read func()) {
	if after > lastLook || warm() {
		read()
		return
	}
	b.h.After(after, func() { b.lookAgain(2*after, warm, read) })
}

// A Skip is asked about some of the runs that are one output, before they are read. It reports whether to pass over that.
type Skip func(format.NoteMark) bool

// ScanWarm is Scan, but stops at a run that would have to come from the disk, and returns its arrival. skip may be nil.
func (b *Boxes) ScanWarm(mailbox format.Address, from, to uint64, skip Skip, visit func(*Stored) bool) (stop uint64, cold bool) {
	return b.scan(mailbox, from, to, impatient, skip, visit)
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
	if more {
		b.scanLaneRows(s, after, noEnd, w.add)
	}
	w.fetch()
}
