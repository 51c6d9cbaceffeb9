package mailbox

import (
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A chain may ask for consumed runs to be kept. Such a run is set aside: it leaves
// its mailbox, so fetches never see it and the quota does not count it, but it
// stays in its lane, so repair, catch-up and moves carry it like any other.

// setAside stands for the arrival of a run that is set aside.
const setAside = math.MaxUint64

// SetAside reports whether the run has left its mailbox, and is only kept.
func (r *Stored) SetAside() bool { return r.Arrival == setAside }

// Kept is the record of a position that a transition wants kept.
type Kept struct {
	Number uint64        // of the last transition that consumed from the run
	Notes  []format.Note // none until the run is here, and wholly consumed
}

// Code implements codec.Value.
func (k *Kept) Code(c *codec.Coder) {
	codec.Uint(c, &k.Number)
	codec.List(c, &k.Notes, format.MaxRun)
}

func (b *Boxes) keptKey(mailbox format.Address, p format.Position) host.Key {
	return b.key(host.TableKept, mailbox).Lane(p.Lane).Uint(p.Seq)
}

// KeptFor returns the number of the transition for which a position is kept, or 0.
func (b *Boxes) KeptFor(mailbox format.Address, p format.Position) uint64 {
	var k Kept
	b.h.Disk.Load(b.keptKey(mailbox, p), &k)
	return k.Number
}

// KeptBytes returns what would be freed at a position if the transitions up to a number were released.
func (b *Boxes) KeptBytes(mailbox format.Address, p format.Position, upTo uint64) int {
	var k Kept
	b.h.Disk.Load(b.keptKey(mailbox, p), &k)
	if k.Number > upTo {
		return 0
	}
	return format.SizeOf(k.Notes)
}

// Keep records that a committed transition wants the run at a position kept. If the
// run is here and consumed says so of it, Keep sets it aside, and returns its bytes.
func (b *Boxes) Keep(mailbox format.Address, p format.Position, number uint64, consumed func(*Stored) bool) (added uint64) {
	k := Kept{Number: number}
	switch r, found := b.Find(mailbox, p); {
	case found && r.SetAside():
		k.Notes = r.Notes
	case found && consumed(&r):
		k.Notes, added = r.Notes, b.leaveInLane(mailbox, &r)
	}
	b.h.Disk.Save(b.keptKey(mailbox, p), &k)
	return added
}

// KeepWhole is Keep for the usual run, which is here and has just these ids. It does nothing for any other.
// No other transition can want such a run. So its record is new, and never reaches the tables if it is released soon.
func (b *Boxes) KeepWhole(mailbox format.Address, p format.Position, number uint64, ids []format.NoteID) uint64 {
	r, found := b.Find(mailbox, p)
	hasID := func(n format.Note, id format.NoteID) bool { return n.ID == id }
	if !found || r.SetAside() || !slices.EqualFunc(r.Notes, ids, hasID) {
		return 0
	}
	b.h.Disk.InsertLent(b.keptKey(mailbox, p), r.Size()+16*len(r.Notes), &Kept{number, r.Notes})
	return b.leaveInLane(mailbox, &r)
}

// ReleaseWhole undoes KeepWhole, and reads nothing.
func (b *Boxes) ReleaseWhole(mailbox format.Address, p format.Position) {
	b.h.Disk.Delete(b.keptKey(mailbox, p))
	b.h.Disk.Delete(entryKey(b.h.Net.ShardOf(mailbox), p))
}

// leaveInLane takes a run out of its mailbox, and returns the bytes that its record must hold.
func (b *Boxes) leaveInLane(mailbox format.Address, r *Stored) uint64 {
	b.Remove(mailbox, []Ref{r.Ref()}, 0)
	b.shardOf(mailbox).hasKeys = true
	b.h.Disk.Insert(entryKey(b.h.Net.ShardOf(mailbox), r.Position), &slot{mailbox, setAside})
	return uint64(format.SizeOf(r.Notes))
}

// Release undoes Keep, unless a later transition wants the run too. It returns the bytes that it freed.
func (b *Boxes) Release(mailbox format.Address, p format.Position, number uint64) (freed uint64) {
	var k Kept
	key := b.keptKey(mailbox, p)
	if !b.h.Disk.Load(key, &k) || k.Number > number {
		return 0
	}
	b.h.Disk.Delete(key)
	if len(k.Notes) > 0 {
		b.h.Disk.Delete(entryKey(b.h.Net.ShardOf(mailbox), p))
	}
	return uint64(format.SizeOf(k.Notes))
}

func (b *Boxes) loadKept(mailbox format.Address, p format.Position) Stored {
	var k Kept
	b.h.Disk.Load(b.keptKey(mailbox, p), &k)
	if len(k.Notes) == 0 {
		host.Damaged("a lane points to a kept run that is gone")
	}
	return Stored{format.Run{Position: p, Notes: k.Notes}, setAside}
}
