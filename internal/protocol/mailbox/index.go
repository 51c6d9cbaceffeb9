package mailbox

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sort"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// hashSeed is secret, because anyone can choose addresses.
var hashSeed = maphash.MakeSeed()

// An id is a place in one of an index's arrays. 0 is none.
type id uint32

// An index finds one shard's runs by position and by mailbox. It is a few arrays
// without pointers, so a run costs 60 bytes, and the collector nothing.
type index struct {
	entries []entry
	boxes   []box
	buckets []id // of boxes, by the hash of their address
	lanes   []laneList

	freeEntry, freeBox id // each leads to the next by its next
	runs, mailboxes    int
	bytes              uint64
}

// An entry is a run. Those of a mailbox are linked in the order of their arrival.
type entry struct {
	arrival, seq uint64
	filing
	bytes          uint32
	notes          uint16
	lane, box      id
	previous, next id
}

// A filing is what stands for a run's ids once it has left memory. It is zero until then.
type filing struct {
	digest uint64
	mark   format.NoteMark
}

// A box is a mailbox that has entries.
type box struct {
	address     format.Address
	bytes       uint64
	notes       uint32
	first, last id
	next        id // in its bucket
}

// A laneList has a lane's entries in its order, which is also that of their arrival.
type laneList struct {
	name format.Lane
	last uint64 // the greatest seq that it has had
	ids  []id
}

func (x *index) ref(i id) Ref {
	e := &x.entries[i]
	return Ref{format.Position{Lane: x.lanes[e.lane].name, Seq: e.seq}, e.arrival, uint64(e.notes), uint64(e.bytes)}
}

func (x *index) mailbox(i id) *format.Address { return &x.boxes[x.entries[i].box].address }

// add takes a run that is later than all others in arrival, and in its lane.
func (x *index) add(mailbox *format.Address, r Ref) id {
	lane := x.openLane(r.Lane)
	l := &x.lanes[lane]
	if len(l.ids) > 0 && l.last >= r.Seq {
		host.Damaged("a second run for a place in a lane, which is there")
	}
	at := x.openBox(mailbox)
	b := &x.boxes[at]
	i := x.newEntry()
	x.entries[i] = entry{arrival: r.Arrival, seq: r.Seq, bytes: uint32(r.Bytes), notes: uint16(r.Notes), lane: lane, box: at, previous: b.last}
	if b.last == 0 {
		b.first = i
	} else {
		x.entries[b.last].next = i
	}
	b.last = i
	b.notes += uint32(r.Notes)
	b.bytes += r.Bytes
	x.bytes += r.Bytes
	l.ids, l.last = append(l.ids, i), r.Seq
	return i
}

func (x *index) newEntry() id {
	x.runs++
	if i := x.freeEntry; i != 0 {
		x.freeEntry = x.entries[i].next
		return i
	}
	x.entries = slices.Grow(x.entries, x.runs+1-len(x.entries))[:x.runs+1]
	return id(x.runs)
}

func (x *index) remove(i id) {
	e := x.entries[i]
	lane := &x.lanes[e.lane]
	lane.ids = deleteAt(lane.ids, x.below(lane, e.seq))

	b := &x.boxes[e.box]
	b.notes -= uint32(e.notes)
	b.bytes -= uint64(e.bytes)
	x.bytes -= uint64(e.bytes)
	if e.previous == 0 {
		b.first = e.next
	} else {
		x.entries[e.previous].next = e.next
	}
	if e.next == 0 {
		b.last = e.previous
	} else {
		x.entries[e.next].previous = e.previous
	}
	if b.first == 0 {
		x.closeBox(e.box)
	}
	x.entries[i].next, x.freeEntry = x.freeEntry, i
	x.runs--
}

// deleteAt moves whichever side is shorter.
func deleteAt(ids []id, at int) []id {
	if at >= len(ids)/2 {
		return slices.Delete(ids, at, at+1)
	}
	copy(ids[1:], ids[:at])
	return ids[1:]
}

// openLane finds a lane's list, or else takes over an empty one, so that old lanes leave nothing behind.
func (x *index) openLane(name format.Lane) id {
	at := slices.IndexFunc(x.lanes, func(l laneList) bool { return l.name == name })
	if at < 0 {
		at = slices.IndexFunc(x.lanes, func(l laneList) bool { return len(l.ids) == 0 })
	}
	if at < 0 {
		at = len(x.lanes)
		x.lanes = append(x.lanes, laneList{})
	}
	x.lanes[at].name = name
	return id(at)
}

// below counts a lane's entries before a seq. Runs mostly go in order, so that none
// after this one is missing. Its distance from the last then shows where it is.
func (x *index) below(l *laneList, seq uint64) int {
	if seq > l.last {
		return len(l.ids)
	}
	if back := l.last - seq; back < uint64(len(l.ids)) {
		if at := len(l.ids) - 1 - int(back); x.entries[l.ids[at]].seq == seq {
			return at
		}
	}
	return sort.Search(len(l.ids), func(at int) bool { return x.entries[l.ids[at]].seq >= seq })
}

// from returns a lane's entries from a position on.
func (x *index) from(p format.Position) []id {
	for i := range x.lanes {
		if l := &x.lanes[i]; l.name == p.Lane {
			return l.ids[x.below(l, p.Seq):]
		}
	}
	return nil
}

// find returns the entry at a position, or 0.
func (x *index) find(p format.Position) id {
	if ids := x.from(p); len(ids) > 0 && x.entries[ids[0]].seq == p.Seq {
		return ids[0]
	}
	return 0
}

// oldest returns the entry that arrived first, or 0.
func (x *index) oldest() (oldest id) {
	for i := range x.lanes {
		if ids := x.lanes[i].ids; len(ids) > 0 && (oldest == 0 || x.entries[ids[0]].arrival < x.entries[oldest].arrival) {
			oldest = ids[0]
		}
	}
	return oldest
}

// seek returns a box's first entry from an arrival on, or 0. Readers are mostly near one end, so it walks in from both.
func (x *index) seek(b *box, arrival uint64) id {
	for low, high := b.first, b.last; ; low, high = x.entries[low].next, x.entries[high].previous {
		if x.entries[low].arrival >= arrival {
			return low
		}
		if x.entries[high].arrival < arrival {
			return x.entries[high].next
		}
	}
}

// link returns what leads to a mailbox's box: 0 if it has none. There must be buckets.
func (x *index) link(mailbox *format.Address) *id {
	link := &x.buckets[maphash.Bytes(hashSeed, mailbox[:])&uint64(len(x.buckets)-1)]
	for *link != 0 && x.boxes[*link].address != *mailbox {
		link = &x.boxes[*link].next
	}
	return link
}

// box returns nil if a mailbox has no entries.
func (x *index) box(mailbox *format.Address) *box {
	if x.mailboxes == 0 {
		return nil
	}
	if at := *x.link(mailbox); at != 0 {
		return &x.boxes[at]
	}
	return nil
}

func (x *index) openBox(mailbox *format.Address) id {
	if 2*x.mailboxes >= len(x.buckets) {
		x.growBuckets()
	}
	if at := *x.link(mailbox); at != 0 {
		return at
	}
	x.mailboxes++
	at := x.freeBox
	if at != 0 {
		x.freeBox = x.boxes[at].next
	} else {
		at = id(x.mailboxes)
		x.boxes = slices.Grow(x.boxes, x.mailboxes+1-len(x.boxes))[:x.mailboxes+1]
	}
	x.boxes[at] = box{address: *mailbox}
	*x.link(mailbox) = at
	return at
}

func (x *index) closeBox(at id) {
	b := &x.boxes[at]
	*x.link(&b.address) = b.next
	b.next, x.freeBox = x.freeBox, at
	x.mailboxes--
}

func (x *index) growBuckets() {
	x.buckets = make([]id, max(2*len(x.buckets), 4))
	for at := range x.boxes {
		if b := &x.boxes[at]; b.first != 0 {
			b.next = 0
			*x.link(&b.address) = id(at)
		}
	}
}

type keptRun struct {
	mailbox format.Address
	filing
	Ref
}

// An index gives its memory back once it has room for this many entries, and uses under an eighth of that.
const roomyIndex = 1024

func (x *index) roomy() bool { return cap(x.entries) >= roomyIndex && 8*x.runs < cap(x.entries) }

// keepFrom drops the entries from before an arrival, at a cost only for the others. It appends those to a buffer.
func (x *index) keepFrom(arrival uint64, kept []keptRun) []keptRun {
	for lane := range x.lanes {
		l := &x.lanes[lane]
		for at := len(l.ids) - 1; at >= 0 && x.entries[l.ids[at]].arrival >= arrival; at-- {
			kept = append(kept, keptRun{*x.mailbox(l.ids[at]), x.entries[l.ids[at]].filing, x.ref(l.ids[at])})
		}
		l.ids = l.ids[:0]
	}
	slices.SortFunc(kept, func(a, b keptRun) int { return cmp.Compare(a.Arrival, b.Arrival) })
	if x.roomy() {
		*x = index{}
	}
	clear(x.buckets)
	*x = index{entries: x.entries[:0], boxes: x.boxes[:0], buckets: x.buckets, lanes: x.lanes}
	for i := range kept {
		added := x.add(&kept[i].mailbox, kept[i].Ref)
		x.entries[added].filing = kept[i].filing
	}
	return kept
}
