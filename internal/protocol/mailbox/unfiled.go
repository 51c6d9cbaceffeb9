package mailbox

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Most notes are consumed moments after they arrive. So a round's runs are saved
// as one Arrivals record and indexed in memory, and only those that linger are
// filed under keys of their own. A run that nobody is about to read is filed at once.
const (
	fileAfter       = 800 * time.Millisecond
	fileEvery       = 10 * time.Millisecond
	maxUnfiledBytes = 96 << 20
)

// Arrivals is the record of the runs that arrived in one round. Its key ends in the first one's number.
type Arrivals []format.Run

// Code implements codec.Value. At full speed the disk is the limit, so a run names its mailbox once.
func (a *Arrivals) Code(c *codec.Coder) {
	codec.Each(c, (*[]format.Run)(a), 1<<30, func(c *codec.Coder, r *format.Run) {
		r.Position.Code(c)
		var to *format.Address
		codec.Each(c, &r.Notes, format.MaxRun, func(c *codec.Coder, n *format.Note) {
			if to == nil {
				to = &n.To
				to.Code(c)
			} else if c.Decoding() {
				n.To = *to
			}
			n.ID.Code(c)
			codec.Option(c, &n.Stamp)
			c.Bytes(&n.Sealed, format.MaxSealed)
		})
	})
}

// size is a little more than that of the record's encoding.
func (a Arrivals) size() (size int) {
	for i := range a {
		size += a[i].Size() + 8
	}
	return size
}

// A batch is an Arrivals record in memory. A run that is removed has no notes.
type batch struct {
	first uint64
	runs  Arrivals
	left  int
	born  time.Duration
	saved bool
}

func (t *batch) key() host.Key { return host.TableUnfiled.Key(0).Uint(t.first) }

// An indexEntry points to an unfiled run. A lane sorts its entries by seq, and a mailbox by arrival.
type indexEntry struct {
	order uint64
	batch *batch
	index int
}

func (m indexEntry) run() *format.Run { return &m.batch.runs[m.index] }
func (m indexEntry) arrival() uint64  { return m.batch.first + uint64(m.index) }

// A queue is ascending. Removed runs stay in it until they are at its front.
type queue []indexEntry

func (q queue) from(order uint64) queue {
	i, _ := slices.BinarySearchFunc(q, order, func(m indexEntry, order uint64) int { return cmp.Compare(m.order, order) })
	return q[i:]
}

func (q *queue) trim() {
	for len(*q) > 0 && (*q)[0].run().Notes == nil {
		(*q)[0], *q = indexEntry{}, (*q)[1:]
	}
}

func (q queue) visit(visit func(*Stored) bool) (more bool) {
	var r Stored
	for _, m := range q {
		r = (Stored{*m.run(), m.arrival()})
		if r.Notes != nil && !visit(&r) {
			return false
		}
	}
	return true
}

type unfiledBox struct {
	queue
	notes, bytes uint64
}

type unfiledLane struct {
	name format.Lane
	queue
}

// unfiled holds the runs that are not filed yet. Each arrived after all the filed ones of its mailbox.
type unfiled struct {
	batches []*batch // oldest first
	boxes   map[format.Address]*unfiledBox
	lanes   [][]unfiledLane // by shard
	bytes   uint64
	ticking bool

	lastRuns int // in the last batch
}

func (f *unfiled) lane(shard format.Shard, name format.Lane) *queue {
	lanes := f.lanes[shard]
	for i := range lanes {
		if lanes[i].name == name {
			return &lanes[i].queue
		}
	}
	return nil
}

// find returns the unfiled run at a position.
func (f *unfiled) find(shard format.Shard, p format.Position) (m indexEntry, found bool) {
	if q := f.lane(shard, p.Lane); q != nil {
		if rest := q.from(p.Seq); len(rest) > 0 && rest[0].order == p.Seq {
			return rest[0], rest[0].run().Notes != nil
		}
	}
	return m, false
}

// Add stores a run that is new to this replica. It keeps the notes, which must not change.
// It reports whether it filed the run at once.
func (b *Boxes) Add(r *format.Run) (filed bool) {
	f, mailbox := &b.unfiled, r.Mailbox()
	if len(f.batches) == 0 || f.batches[len(f.batches)-1].saved {
		f.batches = append(f.batches, &batch{first: uint64(b.arrivals), born: b.h.Now, runs: make(Arrivals, 0, f.lastRuns*5/4+4)})
	}
	t := f.batches[len(f.batches)-1]
	index := len(t.runs)
	box := f.boxes[mailbox]
	if box == nil && !b.Attended(mailbox) {
		t.runs = append(t.runs, format.Run{}) // it has its number all the same
		b.file(r, uint64(b.arrivals))
		b.arrivals++
		b.OnArrival(mailbox)
		return true
	}
	t.runs = append(t.runs, *r)
	t.left++
	if box == nil {
		box = new(unfiledBox)
		f.boxes[mailbox] = box
	}
	size := uint64(r.Size())
	box.queue = append(box.queue, indexEntry{uint64(b.arrivals), t, index})
	box.notes, box.bytes, f.bytes = box.notes+uint64(len(r.Notes)), box.bytes+size, f.bytes+size
	b.arrivals++

	shard := b.h.Net.ShardOf(mailbox)
	q := f.lane(shard, r.Lane)
	if q == nil {
		f.lanes[shard] = append(f.lanes[shard], unfiledLane{name: r.Lane})
		q = f.lane(shard, r.Lane)
	}
	*q = append(*q, indexEntry{r.Seq, t, index})
	b.OnArrival(mailbox)
	return false
}

// drop takes a run out of memory. Its record goes with the last of its runs,
// so a crash may bring back some that were consumed, to be swept again.
func (b *Boxes) drop(m indexEntry) {
	f, r := &b.unfiled, m.run()
	mailbox, size := r.Mailbox(), uint64(r.Size())
	box := f.boxes[mailbox]
	box.notes, box.bytes, f.bytes = box.notes-uint64(len(r.Notes)), box.bytes-size, f.bytes-size
	r.Notes = nil
	box.trim()
	if box.notes == 0 {
		delete(f.boxes, mailbox)
	}
	f.lane(b.h.Net.ShardOf(mailbox), r.Lane).trim()
	m.batch.left--
	if m.batch.left == 0 && m.batch.saved {
		b.h.Disk.Delete(m.batch.key())
	}
}

// Flush saves the runs that were added in this round.
func (b *Boxes) Flush() {
	f := &b.unfiled
	if len(f.batches) == 0 || f.batches[len(f.batches)-1].saved {
		return
	}
	t := f.batches[len(f.batches)-1]
	t.saved, f.lastRuns = true, len(t.runs)
	if t.left > 0 {
		record := slices.Clone(t.runs) // dropping a run changes the batch
		b.h.Disk.InsertLent(t.key(), record.size(), &record)
	}
	b.h.Disk.Save(host.TableArrivals.Key(0), &b.arrivals)
	b.fileOld(b.h.Now - fileAfter)
	if !f.ticking {
		b.fileLater()
	}
}

// fileLater sleeps until the oldest unfiled batch is due.
func (b *Boxes) fileLater() {
	f := &b.unfiled
	f.ticking = len(f.batches) > 0
	if f.ticking {
		b.h.After(max(fileEvery, f.batches[0].born+fileAfter-b.h.Now), func() {
			b.fileOld(b.h.Now - fileAfter)
			b.fileLater()
		})
	}
}

// fileOld files the runs that arrived before a time, and more while too many are unfiled.
func (b *Boxes) fileOld(before time.Duration) {
	for f := &b.unfiled; len(f.batches) > 0 && f.batches[0].saved; f.batches[0], f.batches = nil, f.batches[1:] {
		t := f.batches[0]
		if t.left > 0 && t.born >= before && f.bytes <= maxUnfiledBytes {
			return
		}
		for i := 0; t.left > 0; i++ {
			if t.runs[i].Notes != nil {
				run := t.runs[i] // dropping it empties the original
				b.drop(indexEntry{batch: t, index: i})
				b.file(&run, t.first+uint64(i))
			}
		}
	}
}

// FileAll files every unfiled run, so that all of a shard is under its own keys.
func (b *Boxes) FileAll() {
	b.Flush()
	b.fileOld(b.h.Now + 1)
}

// Resume files the runs that were unfiled when the node stopped.
func (b *Boxes) Resume() {
	var firsts []uint64
	b.h.Disk.ScanAll(host.TableUnfiled.Key(0), func(key, _ []byte) { firsts = append(firsts, host.LastUint(key)) })
	for _, first := range firsts {
		t := &batch{first: first}
		b.h.Disk.Load(t.key(), &t.runs)
		b.h.Disk.Delete(t.key())
		for i := range t.runs {
			// A run that was set aside is still in its round's record, and must not be stored twice.
			if r := &t.runs[i]; len(r.Notes) > 0 && b.h.Disk.Get(entryKey(b.h.Net.ShardOf(r.Mailbox()), r.Position)) == nil {
				b.file(r, first+uint64(i))
			}
		}
	}
}
