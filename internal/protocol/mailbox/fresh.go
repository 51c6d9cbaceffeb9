package mailbox

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// Most notes are consumed moments after they arrive. So a block begins fresh: its runs are in
// memory, and each round saves those that it added as one record. Only what is left of the block
// a little later is filed, which writes it to a segment and deletes those records.
const (
	fileAfter  = 500 * time.Millisecond
	awaitFor   = 10 * time.Second // while the owners of a block's runs are at work, and only late
	blockBytes = 1 << 20          // after which a block takes no more runs
)

// fresh is a block's runs in memory.
type fresh struct {
	runs     arrivals // by slot; they never change, not even when they are removed
	size     uint64   // of them all
	awaited  kv.Slots // those whose mailbox was attended
	records  []uint64 // the first arrival in each
	saved    int      // how many runs those have
	born     time.Duration
	filing   bool
	unsynced bool // its round has given it a place, and is not durable yet
}

// arrivals is the record of the runs that one round added to a block.
type arrivals []format.Run

func (a *arrivals) Code(c *codec.Coder) {
	codec.Each(c, (*[]format.Run)(a), 1<<30, func(c *codec.Coder, r *format.Run) { codeRun(c, r, codeSealed) })
}

// size is a little more than that of the record's encoding.
func (a arrivals) size() (size int) {
	for i := range a {
		size += a[i].Size() + 8
	}
	return size
}

func freshKey(arrival uint64) host.Key { return host.TableFresh.Key(0).Uint(arrival) }

// Add stores a run that is past all that this replica holds of its lane. It keeps the notes, which must not change.
func (b *Boxes) Add(r *format.Run) {
	k, mailbox := b.openBlock(), r.Mailbox()
	f := k.fresh
	slot := len(f.runs)
	ref := Ref{r.Position, k.arrival(slot), uint64(len(r.Notes)), uint64(r.Size())}
	f.runs = append(f.runs, *r)
	f.size += ref.Bytes
	if b.Attended(mailbox) {
		f.awaited.Add(slot)
	}
	k.live.Add(slot)
	k.bytes += ref.Bytes
	b.touch(k)
	b.freshBytes += ref.Bytes
	b.unfiledBytes += ref.Bytes
	b.arrivals++
	if len(f.runs) == kv.BlockSlots || f.size >= blockBytes {
		b.closeBlock()
	}
	b.shardOf(mailbox).add(&mailbox, ref)
	b.OnArrival(&f.runs[slot])
}

// openBlock returns the block that takes the next run.
func (b *Boxes) openBlock() *block {
	if b.open == nil {
		b.arrivals = (b.arrivals + kv.BlockSlots - 1) / kv.BlockSlots * kv.BlockSlots
		number, _ := blockOf(uint64(b.arrivals))
		b.open = &block{number: number, fresh: &fresh{runs: make(arrivals, 0, b.lastRuns), born: b.h.Now}}
		b.blocks[number], b.lastBlock = b.open, b.open
		b.fresh = append(b.fresh, b.open)
	}
	return b.open
}

func (b *Boxes) closeBlock() { b.open, b.lastRuns = nil, len(b.open.fresh.runs) }

// saveArrivals saves the runs that were added to a block in this round.
func (b *Boxes) saveArrivals(k *block) {
	f := k.fresh
	if record := f.runs[f.saved:]; len(record) > 0 {
		first := k.arrival(f.saved)
		if b.placeInRound(k) {
			record = nil
		}
		b.h.Disk.InsertLent(freshKey(first), record.size(), &record)
		f.records, f.saved = append(f.records, first), len(f.runs)
	}
}

// loadFresh undoes saveArrivals.
func (k *block) loadFresh(disk *host.Disk) {
	f := new(fresh)
	disk.Scan(freshKey(k.arrival(0)), freshKey(k.arrival(kv.BlockSlots)), func(key, value []byte) bool {
		var record arrivals
		host.MustDecode(slices.Clone(value), &record)
		if host.LastUint(key) != k.arrival(len(f.runs)) {
			host.Damaged("a fresh block lacks a record")
		}
		f.records, f.runs = append(f.records, host.LastUint(key)), append(f.runs, record...)
		f.size += uint64(record.size())
		return true
	})
	if k.placed() {
		f.runs, f.size = k.loadPlaced(disk), k.bytes
	}
	if k.live.Below(min(len(f.runs), kv.BlockSlots)) != k.live.Len() {
		host.Damaged("a fresh block lacks its last record")
	}
	k.fresh, f.saved = f, len(f.runs)
}

// resumeFresh loads the fresh blocks, and indexes their runs, which are later than all that are listed.
func (b *Boxes) resumeFresh() {
	b.h.Disk.ScanAll(host.TableFresh.Key(0), func(key, _ []byte) {
		if number, slot := blockOf(host.LastUint(key)); slot == 0 {
			b.blocks[number] = loadBlock(b.h.Disk, number)
			b.fresh = append(b.fresh, b.blocks[number])
		}
	})
	for _, k := range b.fresh {
		k.loadFresh(b.h.Disk)
		b.freshBytes += k.fresh.size
		b.unfiledBytes += k.fresh.size
		for slot := range k.live.All() {
			r := Stored{k.fresh.runs[slot], k.arrival(slot)}
			if s := b.shardOf(r.Mailbox()); !s.keyed(r.Arrival) {
				s.add(new(r.Mailbox()), r.Ref())
			}
		}
	}
}

// endFresh takes a block's runs out of memory, once it is filed or empty.
func (b *Boxes) endFresh(k *block) {
	if k == b.open {
		b.closeBlock()
	}
	for _, first := range k.fresh.records {
		b.h.Disk.Delete(freshKey(first))
	}
	if !k.fresh.filing {
		b.freshBytes -= k.fresh.size
	}
	b.unfiledBytes -= k.fresh.size
	b.fresh = slices.DeleteFunc(b.fresh, func(other *block) bool { return other == k })
	k.fresh = nil
}

// due reports whether a fresh block should be filed. To file what is about to be
// consumed would write it twice, just when a slow disk is why it is late.
func (b *Boxes) due(k *block) bool {
	age := b.h.Now - k.fresh.born
	if age >= awaitFor || b.pressed() {
		return true
	}
	awaited := k.fresh.awaited
	for i := range awaited {
		awaited[i] &= k.live[i]
	}
	return age >= fileAfter && 4*awaited.Len() <= k.live.Len()
}

// fileDue begins to write the blocks that are due, in order.
func (b *Boxes) fileDue() {
	for _, k := range b.fresh {
		f := k.fresh
		if f.filing || k.empty() {
			continue
		}
		if !b.due(k) {
			return
		}
		if k == b.open {
			b.closeBlock()
		}
		f.filing = true
		b.freshBytes -= f.size
		if k.placed() {
			b.filePlaced(k)
			continue
		}
		b.write(k, func(segment uint64) kv.Writing {
			return b.h.Disk.Segments().Write(segment, k.live, f.size, recorder(f.runs))
		})
	}
}

// filed is the end of a block's filing.
func (b *Boxes) filed(k *block) {
	runs := k.fresh.runs
	b.endFresh(k)
	for slot := range k.live.All() {
		r := Stored{runs[slot], k.arrival(slot)}
		if s := b.shardOf(r.Mailbox()); !s.keyed(r.Arrival) {
			b.list(s, &runs[slot], r.Ref())
		}
		b.lately[k.number%uint64(len(b.lately))] = r.Mailbox()
	}
	for slot := range k.live.All() {
		b.OnFiled(&runs[slot])
	}
}
