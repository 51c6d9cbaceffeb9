package tier

import (
	"errors"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// reuse pays as much of a debt as it can with the strays, which takes no room. Otherwise it goes on to the next source.
func (d *debt) reuse() {
	found := d.strays[d.shard.ID]
	if found == nil {
		d.surveyFor(d.shard.ID, false)
		d.putOff()
		return
	}
	extents, committed := found.chains[d.name], d.chains.Committed(d.name)
	series := d.forest.SeriesFor(extents, committed)
	_, moving := d.lenders[d.shard.ID]
	switch {
	case !moving && !d.shard.Current() && slices.ContainsFunc(extents, func(e pack.Extent) bool { return e.Last > committed }):
		d.putOff() // its catch-up will get that far
	case len(series) == 0:
		d.take(nil)
	default:
		d.findHash(series[0].Last, d.sources[1:], func(hash format.Hash) { d.link(found, series, hash) })
	}
}

// findHash gives then the hash of a committed transition. The one after it tells that, and is the likelier to be at hand.
func (d *debt) findHash(number uint64, sources []source, then func(format.Hash)) {
	if len(sources) == 0 || d.shard.Erased() {
		d.take(nil)
		return
	}
	asked := min(number+1, d.chains.Committed(d.name))
	d.fetch(sources[0], asked, asked, func(b *pack.Block) {
		switch {
		case b == nil || b.First() != asked:
			d.findHash(number, sources[1:], then)
		case asked == number:
			then(b.Transitions[0].Hash(d.h.Net))
		default:
			then(b.Transitions[0].Previous)
		}
	})
}

// link adopts as much of a series as leads to a hash, and forgets the first extent that does not.
func (d *debt) link(found *strays, series pack.Series, hash format.Hash) {
	var linked pack.Series
	var packs []pack.Pack
	d.errand(func(r *pack.Reading) (err error) {
		linked, err = r.Linked(series, hash)
		if err != nil {
			return err
		}
		var needed []pack.Pack
		for _, e := range linked {
			needed = append(needed, e.Needs())
		}
		packs, err = r.Find(needed)
		return err
	}, func(_ *pack.Reading, err error) {
		var useless pack.ID
		if fault, ok := errors.AsType[*pack.Fault](err); ok {
			useless, linked = fault.Pack, nil
		} else if err != nil {
			d.take(nil)
			return
		} else if len(linked) < len(series) {
			useless = series[len(linked)].Pack
		}
		found.chains[d.name] = slices.DeleteFunc(found.chains[d.name], func(e pack.Extent) bool { return e.Pack == useless })
		d.settle(d.forest.Filled(linked), packs)
		d.putOff()
	})
}

// settle records a forest that needs no new pack, and lists those that it does need.
func (d *debt) settle(f pack.Forest, packs []pack.Pack) {
	for _, p := range packs {
		if !d.lists(p.ID) {
			d.h.Disk.Save(reusedKey(p.ID), new(host.Count))
			d.list(p)
			d.proofs.void()
			d.relisted++
		}
	}
	d.setForest(d.shard, d.name, f)
	d.gained = true
}
