package replica

import "noterelay.example/noterelay/internal/format/wire"

// A durable write counter that matches after a reboot shows that the disk has forgotten nothing,
// unless both were restored from one snapshot. So the replica turns unproven, and is "counted":
// it may fall back on the counter's word if too few peers vote to check it.

// Withhold ends a current replica's voting. It keeps its epoch: a claim would contest a node that has taken the shard since.
func (r *Replica) Withhold() {
	r.assert(r.Current(), "only a current replica withholds its vote")
	r.kind, r.counted = wire.Unproven, r.mine
	r.save()
}

// Counted reports whether the replica is unproven only because its durable counter has been through a reboot.
func (r *Replica) Counted() bool { return r.counted != 0 }

// Withholds reports whether a counted replica is still in its old epoch, so that it can vote with no peer's help.
func (r *Replica) Withholds() bool { return r.Counted() && r.counted == r.mine }

// Returning reports whether the replica has a way back to its vote that an heir would lack.
func (r *Replica) Returning() bool { return r.Marked() || r.Counted() }
