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
