package kept

import "testing"

func TestAGapLetsGoOfNoEarlierNote(t *testing.T) {
	k := Keeper{mode: All, limit: 128 << 20}
	k.Committed(1, false, func() Load { return Load{Notes: 1, Weight: 100} })
	k.Committed(2, true, func() Load { return Load{} })
	if keep := k.Ask(); keep.After != 0 {
		t.Errorf("operators are told to let go up to transition %d", keep.After)
	}
}

func TestLittleIsKeptBehindAReaderAndAllAheadOfIt(t *testing.T) {
	const each = 1 << 20
	k := Keeper{mode: Recent, limit: 128 * each}
	r := k.NewReader(0, func() {})
	for number := range uint64(100) {
		k.Committed(number+1, false, func() Load { return Load{Notes: 1, Weight: each} })
	}
	for _, step := range []struct{ passed, after uint64 }{{10, 0}, {50, 34}, {100, 84}} {
		r.Passed(step.passed)
		if keep := k.Ask(); keep.After != step.after {
			t.Errorf("with a reader at %d, it lets go up to %d, want %d", step.passed, keep.After, step.after)
		}
	}
}
