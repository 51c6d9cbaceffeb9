package replica

import (
	"math"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A recovery gives up what only the missing disks hold, and payers then go on as if it had never been written. So a copy
// that lay elsewhere while its operator went through a recovery must never be read again. Two marks of recoveries tell.

// A lineage places a copy among the network's recoveries.
type lineage struct {
	wire.Lineage
	suspect bool // it has claimed after another disk spoke for its operator, and its peers have yet to judge it
}

// blank is the Admitted of a copy that holds nothing, which no recovery can have given up.
const blank = math.MaxUint64

func (l *lineage) code(c *codec.Coder) {
	l.Code(c)
	c.Bool(&l.suspect)
}

// Lineage returns the replica's marks.
func (r *Replica) Lineage() wire.Lineage { return r.lineage.Lineage }

// Before reports whether the copy holds anything from before a mark that it has not been admitted under.
func (r *Replica) Before(mark uint64) bool { return r.lineage.Admitted < mark }

// Blank reports whether the replica has yet to take anything from another copy.
func (r *Replica) Blank() bool { return r.lineage.Admitted == blank }

// Suspect reports whether the copy may be one that a recovery gave up. Other operators may read nothing of it.
func (r *Replica) Suspect() bool { return r.lineage.suspect || r.lineage.LeftOut }

// Admit ends the suspicion. The mark is the latest that the node knows.
func (r *Replica) Admit(mark uint64) {
	r.lineage.suspect, r.lineage.LeftOut = false, false
	r.lineage.Admitted = max(r.lineage.Admitted, mark)
	r.save()
}

// Fill comes before the replica takes anything from another copy. A blank one is from then on as old as that mark.
func (r *Replica) Fill(mark uint64) {
	if r.Blank() {
		r.Mix(mark)
	}
}

// Mix comes before it takes anything from a copy that nobody has judged, and makes it at least as old as that one.
func (r *Replica) Mix(admitted uint64) {
	if admitted < r.lineage.Admitted {
		r.lineage.Admitted = admitted
		r.save()
	}
}

// VotesUnder records that a current replica has merged all that a majority held, some time after a mark was raised.
func (r *Replica) VotesUnder(mark uint64) {
	if mark > r.lineage.Voted {
		r.lineage.Voted = mark
		r.Admit(mark)
	}
}

// Disown acts on a peer's word that the operator has voted under a later mark, and so on another disk.
// No epoch may show that: this disk's own can be higher, if all who had recorded them have been restored.
func (r *Replica) Disown() {
	r.lineage.suspect = true
	r.Distrust(wire.Bad)
}

// HearResumed records that the shard has gone on from disks that may be old. The mark is the latest that is known.
func (r *Replica) HearResumed(told wire.Resumptions, mark uint64) {
	if joined := r.lineage.Resumed.Join(told, mark); joined != r.lineage.Resumed {
		r.lineage.Resumed = joined
		r.save()
	}
}

// LeaveOut acts on a peer's word that the shard has resumed without this copy, and that a mark has followed.
// The disk has forgotten nothing, so it is only unproven.
func (r *Replica) LeaveOut() {
	r.lineage.LeftOut = true
	r.Distrust(wire.Unproven)
}
