// Package mailbox stores runs of notes, once each, and finds them two ways: by
// their place in a lane, for replicas, and by their arrival in a mailbox, for readers.
// A note that waits for long costs no memory.
package mailbox

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Boxes is all the mailboxes of a node.
type Boxes struct {
	h        *host.Host
	arrivals host.Count // numbers the runs in the order that they reached this node
	unfiled  unfiled
	quota    quota
	lately   [8]format.Address // the mailboxes of some runs that were just filed
	deepest  format.Address

	// KeptLimit is the most bytes of one chain's consumed notes that stay set aside.
	KeptLimit uint64

	// Attended says whether a mailbox's owner is at work on it.
	Attended func(format.Address) bool
	// OnArrival is told of each run that is added, and OnFiled of each that gets keys of its own.
	OnArrival func(format.Address)
	OnFiled   func(*format.Run)
	// OnUnfile is told of each filed run that is about to be deleted.
	OnUnfile func(format.Shard, format.Position)
}

// New opens the mailboxes, each of which may hold quota bytes. Set the hooks, and then call Resume.
func New(h *host.Host, quota uint64) *Boxes {
	b := &Boxes{h: h}
	b.startQuota(quota)
	h.Disk.Load(host.TableArrivals.Key(0), &b.arrivals)
	b.unfiled.boxes, b.unfiled.lanes = map[format.Address]*unfiledBox{}, make([][]unfiledLane, h.Net.Shards)
	return b
}

// Arrived counts the runs that have reached this node. No mailbox has ever ended later.
func (b *Boxes) Arrived() uint64 { return uint64(b.arrivals) }

// Usage is what a mailbox holds. On disk it is a tally of the filed runs, and is absent if there are none.
type Usage struct {
	Front, End   uint64 // Front <= each run's arrival < End
	Notes, Bytes uint64
}

// Code implements codec.Value.
func (u *Usage) Code(c *codec.Coder) {
	codec.Uint(c, &u.Front)
	codec.Uint(c, &u.End)
	codec.Uint(c, &u.Notes)
	codec.Uint(c, &u.Bytes)
}

// A slot is a run's place in its mailbox.
type slot struct {
	Mailbox format.Address
	Arrival uint64
}

func (s *slot) Code(c *codec.Coder) {
	s.Mailbox.Code(c)
	codec.Uint(c, &s.Arrival)
}

// A Stored is a run as this replica holds it.
type Stored struct {
	format.Run
	Arrival uint64
}

func (b *Boxes) key(t host.Table, mailbox format.Address) host.Key {
	return t.Key(b.h.Net.ShardOf(mailbox)).Name(mailbox)
}

func entryKey(shard format.Shard, p format.Position) host.Key {
	return host.TableEntry.Key(shard).Lane(p.Lane).Uint(p.Seq)
}

// Usage returns what a mailbox holds.
func (b *Boxes) Usage(mailbox format.Address) Usage {
	u := b.filed(mailbox)
	if box := b.unfiled.boxes[mailbox]; box != nil {
		if u.Notes == 0 {
			u.Front = box.queue[0].order
		}
		u.End, u.Notes, u.Bytes = box.queue[len(box.queue)-1].order+1, u.Notes+box.notes, u.Bytes+box.bytes
	}
	return u
}

func (b *Boxes) filed(mailbox format.Address) (u Usage) {
	b.h.Disk.Load(b.key(host.TableMailbox, mailbox), &u)
	return u
}

// file gives a run keys of its own. It reads nothing, since most mailboxes are in no cache.
func (b *Boxes) file(r *format.Run, arrival uint64) {
	at := slot{r.Mailbox(), arrival}
	b.h.Disk.Add(b.key(host.TableMailbox, at.Mailbox), &Usage{arrival, arrival + 1, uint64(len(r.Notes)), uint64(r.Size())})
	b.quota.most[b.h.Net.ShardOf(at.Mailbox)] += uint64(r.Size())
	b.lately[arrival%uint64(len(b.lately))] = at.Mailbox
	b.h.Disk.Insert(b.key(host.TableRun, at.Mailbox).Uint(at.Arrival), r)
	b.h.Disk.Insert(entryKey(b.h.Net.ShardOf(at.Mailbox), r.Position), &at)
	b.OnFiled(r)
}

func (b *Boxes) load(at slot, p format.Position) *Stored {
	if at.Arrival == setAside {
		return b.loadKept(at.Mailbox, p)
	}
	r := &Stored{Arrival: at.Arrival}
	if !b.h.Disk.Load(b.key(host.TableRun, at.Mailbox).Uint(at.Arrival), &r.Run) {
		host.Damaged("a lane points to a run that is gone")
	}
	return r
}

// Find returns a mailbox's run at a position.
func (b *Boxes) Find(mailbox format.Address, p format.Position) (r Stored, found bool) {
	shard := b.h.Net.ShardOf(mailbox)
	if m, found := b.unfiled.find(shard, p); found {
		return Stored{*m.run(), m.arrival()}, m.run().Mailbox() == mailbox
	}
	var at slot
	if !b.h.Disk.Load(entryKey(shard, p), &at) || at.Mailbox != mailbox {
		return r, false
	}
	return *b.load(at, p), true
}

// LastFiled returns the number of the last filed run of a lane, if that is past a position, and otherwise the position's.
func (b *Boxes) LastFiled(shard format.Shard, p format.Position) uint64 {
	last := p.Seq
	p.Seq++
	b.h.Disk.Scan(entryKey(shard, p), host.TableEntry.Key(shard).Lane(p.Lane).End(), func(key, _ []byte) bool {
		last = host.LastUint(key)
		return true
	})
	return last
}

// ScanLane visits the runs that a lane still holds past a position, until visit returns false.
func (b *Boxes) ScanLane(shard format.Shard, after format.Position, visit func(*Stored) bool) {
	after.Seq++
	more, unfiled := true, queue(nil)
	if q := b.unfiled.lane(shard, after.Lane); q != nil {
		unfiled = q.from(after.Seq)
	}
	b.h.Disk.Scan(entryKey(shard, after), host.TableEntry.Key(shard).Lane(after.Lane).End(), func(key, value []byte) bool {
		var at slot
		host.MustDecode(value, &at)
		p := format.Position{Lane: after.Lane, Seq: host.LastUint(key)}
		later := unfiled.from(p.Seq)
		more, unfiled = unfiled[:len(unfiled)-len(later)].visit(visit) && visit(b.load(at, p)), later
		return more
	})
	if more {
		unfiled.visit(visit)
	}
}

// Scan visits a mailbox's runs that arrived in [from, to), until visit returns false. It must not change their notes.
func (b *Boxes) Scan(mailbox format.Address, from, to uint64, visit func(*Stored) bool) {
	u := b.filed(mailbox)
	more := b.scanFiled(mailbox, max(from, u.Front), min(to, u.End), visit)
	if box := b.unfiled.boxes[mailbox]; more && box != nil {
		box.from(from).visit(func(r *Stored) bool { return r.Arrival < to && visit(r) })
	}
}

func (b *Boxes) scanFiled(mailbox format.Address, from, to uint64, visit func(*Stored) bool) (more bool) {
	if from >= to {
		return true
	}
	prefix := b.key(host.TableRun, mailbox)
	if from+1 == to { // as in most wallets, and a lookup costs far less than a scan
		r := &Stored{Arrival: from}
		return !b.h.Disk.Load(prefix.Uint(from), &r.Run) || visit(r)
	}
	more = true
	b.h.Disk.Scan(prefix.Uint(from), prefix.Uint(to), func(key, value []byte) bool {
		r := &Stored{Arrival: host.LastUint(key)}
		host.MustDecode(slices.Clone(value), &r.Run)
		more = visit(r)
		return more
	})
	return more
}

// A Ref is enough of a Stored to delete it, without its bodies.
type Ref struct {
	format.Position
	Arrival      uint64
	Notes, Bytes uint64
}

// Ref returns the run's Ref.
func (r *Stored) Ref() Ref { return Ref{r.Position, r.Arrival, uint64(len(r.Notes)), uint64(r.Size())} }

// Remove deletes runs that are held and wholly consumed. No run that stays arrived before front.
func (b *Boxes) Remove(mailbox format.Address, refs []Ref, front uint64) {
	refs = slices.DeleteFunc(refs, func(r Ref) bool {
		m, unfiled := b.unfiled.find(b.h.Net.ShardOf(mailbox), r.Position)
		if unfiled {
			b.drop(m)
		}
		return unfiled
	})
	if len(refs) == 0 && front == 0 {
		return
	}
	u := b.filed(mailbox)
	if len(refs) == 0 && (front <= u.Front || u.Notes == 0) {
		return
	}
	for _, r := range refs {
		b.OnUnfile(b.h.Net.ShardOf(mailbox), r.Position)
		b.h.Disk.Delete(b.key(host.TableRun, mailbox).Uint(r.Arrival))
		b.h.Disk.Delete(entryKey(b.h.Net.ShardOf(mailbox), r.Position))
		u.Notes, u.Bytes = u.Notes-r.Notes, u.Bytes-r.Bytes
	}
	u.Front = max(u.Front, front)
	if key := b.key(host.TableMailbox, mailbox); u.Notes == 0 {
		b.h.Disk.Delete(key)
	} else {
		b.h.Disk.Save(key, &u)
	}
}
