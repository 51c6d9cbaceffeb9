package pack_test

import (
	"maps"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/testnet/try"
)

// extents reads all packs as a new store would.
func (h *history) extents() (all []pack.Extent) {
	r := h.reading()
	for _, p := range try.Value(r.Packs()) {
		data, flaw, err := r.Examine(p, 0)
		try.OK(h, flaw, err)
		all = slices.AppendSeq(all, maps.Values(r.Extents(p, data)))
	}
	return all
}

// reuse forgets the forest, and makes another from the packs. Like a node, it drops an extent that does not link.
func (h *history) reuse() {
	committed, extents := uint64(len(h.log)), h.extents()
	h.forest = pack.Forest{}.Through(committed)
	for {
		series := h.forest.SeriesFor(extents, committed)
		if len(series) == 0 {
			return
		}
		linked := try.Value(h.reading().Linked(series, h.log[series[0].Last-1].Hash(h.net)))
		h.forest = h.forest.Filled(linked)
		if len(linked) < len(series) {
			extents = slices.DeleteFunc(extents, func(e pack.Extent) bool { return e == series[len(linked)] })
		}
	}
}

func TestAForestIsMadeAgainFromPacksThatOverlap(t *testing.T) {
	h := newHistory(t)
	h.addPacks(80)
	h.forest = nil
	for last := uint64(11); last < uint64(len(h.log)); last += 11 { // a second archive, as earlier releases wrote
		h.write(last-10, last, 4)
	}
	if got := len(h.extents()); got != len(h.packs) {
		t.Fatalf("%d packs give %d extents", len(h.packs), got)
	}
	delete(h.files, h.reading().Name(h.packs[20].ID))
	delete(h.files, h.reading().Name(h.packs[len(h.packs)-2].ID))
	h.reuse()
	try.OK(t, h.check())
}

func TestPacksOfTransitionsThatARecoveryLostAreNotReused(t *testing.T) {
	h := newHistory(t)
	h.addPacks(10)
	kept, forest := len(h.log), h.forest
	h.addPacks(10)
	lost := len(h.log) - kept
	h.log, h.forest = h.log[:kept], forest
	h.grow(lost+5, 1)
	h.write(uint64(kept+1), uint64(kept+lost/2), 3)
	h.write(uint64(kept+lost/2+1), uint64(len(h.log)), 3)
	delete(h.files, h.reading().Name(h.packs[20].ID))
	h.reuse()
	if owed := h.forest.Owed(0); owed == nil || owed.First != uint64(kept+1) || owed.Last != uint64(kept+lost/2) || h.forest.Owed(owed.Last) != nil {
		t.Fatalf("it owes %+v", owed)
	}
}
