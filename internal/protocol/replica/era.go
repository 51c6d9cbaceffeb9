package replica

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// Disks that were put back go on in lower epochs than they had in the history that they abandoned. A copy that was
// away still knows those, and would outrank the living with them. So epochs compare only within one era, which is the
// date of the shard's last resumption that a mark has followed. Every message about a shard names its sender's.

// Era returns the era of the replica's epochs. The mark is the latest that the node knows.
func (r *Replica) Era(mark uint64) uint64 { return max(r.era, r.lineage.Resumed.By(mark)) }

// EnterEra takes a later era from a peer.
func (r *Replica) EnterEra(era uint64) {
	r.era = era
	r.save()
}

// ForgetLives drops the other operators' epochs that lie above those of a peer in a later era, and reports whether
// there were any. A disk that has forgotten can be nobody's referee, so its mark goes too.
func (r *Replica) ForgetLives(told format.Epochs) bool {
	kept := slices.Clone(r.epochs)
	for operator := range kept {
		if operator != int(r.node.Operator) {
			kept[operator] = min(kept[operator], told[operator])
		}
	}
	if slices.Equal(kept, r.epochs) {
		return false
	}
	r.epochs = kept
	r.DropMark()
	return true
}

// Settled reports whether the replica votes after a resumption in this process that a mark has followed.
// Whatever its disk lacked at the start has then been given up.
func (r *Replica) Settled(mark uint64) bool {
	return r.Current() && r.lineage.Resumed.By(mark) > r.resumedAtStart
}
