package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A stop is a clean stop of one machine's replica. It is past once its operator has voted in that shard again.
type stop struct {
	shard format.Shard
	epoch format.Epoch
	past  bool
}

// holdsOldMark reports whether the disk's record of a shard has the mark of a stop that is past.
func (r *Replica) holdsOldMark(shard format.Shard) bool {
	s := &r.shards[shard]
	return s.Marked() && slices.Contains(r.stops, stop{shard, s.StoppedIn(), true})
}

// checkMark follows the marks of clean stops. An image that was put back after its
// operator had voted again must never vote by its mark, whether or not it lacks anything.
func (r *Replica) checkMark(shard format.Shard, old *host.Replica, reborn bool) {
	s := &r.shards[shard]
	if s.Marked() && old.TicketMarked() { // an image of a move's target takes the same mark again
		s.oldImage = r.holdsOldMark(shard)
	}
	if s.Marked() && (old.Current() || old.TicketMarked()) {
		r.stops = append(r.stops, stop{shard: shard, epoch: s.StoppedIn()})
	}
	if reborn && old.Marked() && s.oldImage {
		Fail("old image votes", "node %v votes in shard %d by the mark of epoch %d", r.id, shard, old.StoppedIn())
	}
	s.oldImage = s.oldImage && s.Marked()
	if !reborn {
		return
	}
	for _, sibling := range r.o.replicas[r.id.Operator] {
		for i, earlier := range sibling.stops {
			sibling.stops[i].past = earlier.past || earlier.shard == shard
		}
	}
}
