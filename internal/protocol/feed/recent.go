package feed

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Each change of a chain is listed to every peer, and by every peer, within a few seconds. Nearly always
// all have it already. So a feed's last places stay in memory with their chains' summaries, and neither
// the listing nor the comparing reads the disk.
const recentPlaces = 64

// An entry is an item, and if that is a chain, where it stands.
type entry struct {
	Item
	summary wire.Summary
	moved   bool // to a later place
}

// recent is a ring of a feed's last places.
type recent struct {
	entries []entry
	tags    []uint64 // the start of each name, so that a search touches few entries
	added   uint64
}

func tagOf(name [32]byte) uint64 { return binary.LittleEndian.Uint64(name[:]) }

// add must be given the same number of places each time.
func (r *recent) add(e *entry, places int) {
	if len(r.entries) < places {
		r.entries, r.tags = append(r.entries, entry{}), append(r.tags, 0)
	}
	at := r.added % uint64(len(r.entries))
	r.entries[at], r.tags[at] = *e, tagOf(e.Name)
	r.added++
}

// at returns the entry at a place, or nil if that is not in memory.
func (fd *feed) at(place uint64) *entry {
	back := uint64(fd.head) - place
	if back >= uint64(len(fd.entries)) {
		return nil
	}
	return &fd.entries[(fd.added-1-back)%uint64(len(fd.entries))]
}

// Had reports whether this replica of a chain has lately stood just where a peer's does.
// It then has nothing to learn from that peer.
func (f *Feeds) Had(s *host.Replica, theirs *wire.Summary) bool {
	fd, wanted := f.of(s), tagOf(theirs.Tail.Partition)
	for i, tag := range fd.tags {
		if tag == wanted && fd.entries[i].summary == *theirs {
			return true
		}
	}
	return false
}

// Unchanged reports whether a chain surely stands as it did for a peer that has read up to a mark. It reads no disk.
func (f *Feeds) Unchanged(s *host.Replica, name format.Address, since wire.FeedMark) bool {
	fd := f.of(s)
	if since.Epoch&^atEnd != s.Mine() || since.Epoch == 0 || since.Seq > uint64(fd.head) {
		return false
	}
	for place := since.Seq + 1; place <= uint64(fd.head); place++ {
		if e := fd.at(place); e == nil || e.Name == name {
			return false
		}
	}
	return true
}
