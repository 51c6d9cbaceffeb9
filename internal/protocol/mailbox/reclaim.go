package mailbox

import (
	"cmp"
	"slices"
)

// Room is worth far more copying to a disk that declines notes. All shards share each segment,
// so those that move to an added node leave only a little garbage in any one.
const (
	reclaimParts = 32 // of a segment, of which one must be garbage
	batchShare   = 8  // of the free space, since the copies take room before they free any
	lossShare    = 4  // of the free space, which copying may cost before it stops
)

// reclaiming is the account of whether copying pays. It does not while a snapshot keeps the deleted files.
type reclaiming struct {
	low   bool
	room  uint64 // free or in segments, at the last look
	batch uint64 // the size of the segments cleaned since, which is the most that they can have cost
	lost  uint64 // of that room, since the disk became low
}

// Reclaim cleans the few segments with the most garbage if the disk is low, and none is being cleaned. Call it after each SetFree.
func (b *Boxes) Reclaim(low bool) {
	r := &b.reclaiming
	if !low {
		*r = reclaiming{}
	}
	r.low = low
	if !low || len(b.segments.wasteful) > 0 {
		return
	}
	worth, room := b.worthReclaiming()
	r.lost = min(max(r.lost+r.room, room)-room, r.lost+r.batch)
	r.room, r.batch = room, 0
	if r.lost > b.diskFree/lossShare || b.diskFree < 2*b.h.Disk.Segments().FullAt() {
		return
	}
	for copied := uint64(0); len(worth) > 0 && copied < b.diskFree/batchShare; worth = worth[1:] {
		b.cleanIn(tickEvery, worth[0])
		copied += worth[0].live
		r.batch += worth[0].written
	}
	b.wake()
}

// worthReclaiming returns such segments, the best first, and the room that is free or in any segment.
func (b *Boxes) worthReclaiming() (worth []*segment, room uint64) {
	room = b.diskFree
	for _, s := range b.segments.all {
		room += s.written
		if b.wastes(s, reclaimParts) {
			worth = append(worth, s)
		}
	}
	slices.SortFunc(worth, func(x, y *segment) int {
		return cmp.Or(cmp.Compare(y.garbage(), x.garbage()), cmp.Compare(x.number, y.number))
	})
	return worth, room
}
