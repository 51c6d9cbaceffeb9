package tier

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A block that nobody gives must not cost the history after it. So a chain's next mending begins past that block.
// It stays owed, and has its turn again after the chain's last hole.

// nextHole returns the owed transitions whose turn it is, or zeros.
func (k *Keeper) nextHole(name format.Address, f pack.Forest) (first, last uint64) {
	if from := k.resumeAt[name]; from > 0 {
		if lost := f.Owed(from - 1); lost != nil {
			return max(from, lost.First), lost.Last
		}
		delete(k.resumeAt, name)
	}
	if lost := f.Owed(0); lost != nil {
		return lost.First, lost.Last
	}
	return 0, 0
}

// takeOffer is take for a block that may begin too late.
func (d *debt) takeOffer(block *pack.Block) {
	if block != nil && block.First() > d.next {
		d.offers = append(d.offers, block.First())
	}
	d.take(block)
	d.unpaid = len(d.sources) == 0
}

// stepOver finds the next number that can be had: from a peer, from the rest of a damaged pack, or in the next hole.
func (d *debt) stepOver() {
	d.unpaid = false
	var sound uint64
	lost, next := *d.forest.Owed(d.next - 1), d.next
	d.errand(func(r *pack.Reading) error {
		sound, _ = r.SoundAfter(lost, next) // it is known to be lost, so an error is no news
		return nil
	}, func(*pack.Reading, error) {
		resume := d.last + 1
		for _, offer := range append(d.offers, sound) {
			if offer > next {
				resume = min(resume, offer)
			}
		}
		if d.forest.Owed(resume-1) == nil {
			delete(d.resumeAt, d.name)
		} else {
			d.resumeAt[d.name] = resume
		}
		d.soon()
	})
}
