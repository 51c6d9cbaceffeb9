package tier

import (
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A disk may be full of notes that were consumed in the very history for which it has no room.
// So that history is read for its ids, and not stored, until the sweeps have made room.

// skimmedAtOnce is how many ids one mending brings. The sweeps must use them before the next ones take their place.
const skimmedAtOnce = 4 * chain.MaxUnknown

func (d *debt) skim(from source) {
	if !d.chains.HasUnknown(d.shard, d.name) {
		delete(d.skimmed, d.name)
		d.putOff()
		return
	}
	if d.skimmedIDs >= skimmedAtOnce {
		d.putOff()
		return
	}
	next := max(d.next, d.skimmed[d.name])
	lost := d.forest.Owed(next - 1)
	if lost == nil {
		delete(d.skimmed, d.name)
		d.putOff()
		return
	}
	next = max(next, lost.First)
	d.fetch(from, next, next, func(b *pack.Block) {
		if b == nil || b.Certificate.Number < next || d.shard.Erased() {
			d.take(nil)
			return
		}
		d.skimmedIDs += len(b.Transitions) + d.chains.LearnSpent(d.shard, d.name, b)
		d.skimmed[d.name], d.gained = b.Certificate.Number+1, d.gained || d.skimmedIDs >= skimmedAtOnce
		d.soon()
	})
}
