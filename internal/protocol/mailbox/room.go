package mailbox

import (
	"cmp"
	"slices"
)

// A run that is not filed yet is still to be written up to three times: to the log, to a table and to a segment.
// The free space shows none of that, so such runs may come to only a small part of it.
const unfiledShare = 8

// SetFree says how many bytes the disk has free. Until then it has plenty.
func (b *Boxes) SetFree(bytes uint64) { b.diskFree = bytes }

func (b *Boxes) mostUnfiled() uint64 { return b.diskFree / unfiledShare }

// Crowded reports whether more runs must wait until those that are here are filed.
func (b *Boxes) Crowded() bool { return b.unfiledBytes > b.mostUnfiled() }

// pressed reports whether the fresh blocks must be filed now, for lack of memory or of room.
func (b *Boxes) pressed() bool { return b.freshBytes > min(b.limits.FreshBytes, b.mostUnfiled()/2) }

// Room is worth far more copying to a disk that declines notes. All shards share each segment,
// so those that move to an added node leave only a little garbage in any one.
const (
	reclaimParts = 32
	reclaimBatch = 16 // segments, so that the copying ends soon after there is room
)

// Reclaim cleans the few segments with the most garbage, unless some are being cleaned. Call it for as long as the disk is low.
func (b *Boxes) Reclaim() {
	if len(b.segments.wasteful) > 0 || b.diskFree < 2*b.h.Disk.Segments().FullAt() { // the copies take room before they free any
		return
	}
	var worth []*segment
	for _, s := range b.segments.all {
		if b.wastes(s, reclaimParts) {
			worth = append(worth, s)
		}
	}
	slices.SortFunc(worth, func(x, y *segment) int {
		return cmp.Or(cmp.Compare(y.garbage(), x.garbage()), cmp.Compare(x.number, y.number))
	})
	for _, s := range worth[:min(len(worth), reclaimBatch)] {
		b.cleanSoon(s)
	}
	b.wake()
}
