package spent

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// sorted returns a sorted copy. The loop waits for it, and numbers sort several times as fast as ids.
// So each id is first ranked by one: the leading bits in which the ids differ, and then its place in the list.
func sorted(ids []format.NoteID) []format.NoteID {
	front := func(i int) uint64 { return binary.BigEndian.Uint64(ids[i][:]) }
	var differing uint64
	for i := range ids {
		differing |= front(i) ^ front(0)
	}
	place, ranks := uint64(1)<<bits.Len(uint(len(ids)))-1, make([]uint64, 0, 32)
	ranks = slices.Grow(ranks, len(ids))
	for i := range ids {
		ranks = append(ranks, front(i)<<bits.LeadingZeros64(differing)&^place|uint64(i))
	}
	slices.Sort(ranks)
	ordered, tie := make([]format.NoteID, len(ids)), 0
	for i, rank := range ranks {
		ordered[i] = ids[rank&place]
		if i+1 == len(ranks) || ranks[i+1]&^place != rank&^place {
			slices.SortFunc(ordered[tie:i+1], format.NoteID.Compare)
			tie = i + 1
		}
	}
	return ordered
}
