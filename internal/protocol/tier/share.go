package tier

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A shard's heir first looks for its source's packs in its own archive. If they are there, it lists them, and copies nothing.

// share takes the answer to a question for the lender's forest, or nil.
func (d *debt) share(m *wire.Past) {
	var theirs, grafted pack.Forest
	if m == nil || codec.Decode(m.Refs, &theirs) != nil || d.shard.Erased() {
		d.take(nil)
		return
	}
	if theirs.Last() > d.chains.Committed(d.name) { // an extent that is cut short still answers for all its ids
		d.putOff()
		return
	}
	var needed []pack.Pack
	d.look(func(r *pack.Reading) (err error) {
		grafted, needed, err = r.Graft(d.forest, theirs)
		return err
	}, func() { d.adopt(grafted, slices.DeleteFunc(needed, d.listsAllOf)) })
}

func (k *Keeper) listsAllOf(p pack.Pack) bool {
	var size host.Count
	return k.h.Disk.Load(packKey(p.ID), &size) && uint64(size) >= p.Size
}

func (d *debt) adopt(grafted pack.Forest, unlisted []pack.Pack) {
	if grafted == nil {
		d.take(nil)
		return
	}
	var found []pack.Pack
	d.look(func(r *pack.Reading) (err error) {
		found, err = r.Find(unlisted)
		return err
	}, func() {
		d.settle(grafted, found)
		d.putOff()
	})
}

// look is an errand whose failure says only that the two archives differ. The history is then copied.
func (d *debt) look(work func(*pack.Reading) error, then func()) {
	var err error
	d.errand(func(r *pack.Reading) error {
		err = work(r)
		return nil
	}, func(*pack.Reading, error) {
		if err != nil {
			d.take(nil)
		} else {
			then()
		}
	})
}
