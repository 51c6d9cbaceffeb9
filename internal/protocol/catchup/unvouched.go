package catchup

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// If more than a minority of the disks were put back to one moment, and no other has seen anything later, nothing
// can tell that from a power cut or a reboot at that moment. Only the administrators know. So whenever a shard
// resumes from so many disks that nothing vouches for, all its nodes say so. journal/old-disks.md has the argument.
// They also say so when one disk votes on the word of its durable counter alone.

// Unvouched describes such resumptions since the process started.
type Unvouched struct {
	Shards    wire.ShardSet
	Operators wire.OperatorSet // whose disks they were
	Ago       time.Duration    // since the last
}

// Unvouched returns nil if there was none.
func (u *CatchUp) Unvouched() *Unvouched {
	if u.unvouched.Operators == 0 {
		return nil
	}
	return &Unvouched{wire.ShardSet(nil).Union(u.unvouched.Shards), u.unvouched.Operators, u.h.Now - u.unvouchedAt}
}

// doubt notes the disks that a replica is about to rely on and that are not current, if they are more than may be lost.
func (u *CatchUp) doubt(r *shard, peers wire.OperatorSet) {
	if disks := peers.With(u.h.Self.Operator); disks.Len() > len(r.Epochs())-u.h.Net.Majority() {
		r.doubted |= disks
	}
}

// tellDoubts has every node of the shard report them, once the replica votes.
func (u *CatchUp) tellDoubts(r *shard) {
	if r.doubted == 0 {
		return
	}
	if u.meetsEveryMajority(r.doubted) { // durable counters promise that any majority resumes, so they leave nobody out
		u.dateResumption(r)
	}
	news := &wire.Unvouched{Shard: r.ID, Operators: r.doubted}
	r.doubted = 0
	u.onUnvouched(news)
	for operator := range u.h.Operators() {
		if u.h.Others(operator) {
			u.notify(u.h.Home(operator, r.ID), wire.TopicUnvouched, news)
		}
	}
}

func (u *CatchUp) onUnvouched(m *wire.Unvouched) {
	if int(m.Shard) < u.h.Net.Shards {
		u.unvouched.Shards.Add(m.Shard)
		u.unvouched.Operators |= m.Operators & wire.AllOperators(u.h.Net)
		u.unvouchedAt = u.h.Now
	}
}
