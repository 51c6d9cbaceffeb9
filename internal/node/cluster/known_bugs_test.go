package cluster

import "testing"

// After a handover the old holder's nodes are gone, and only the seed leads to the new one.
func TestKnownAnOperatorWithOneSeedIsAskedOnlyAtItsLastNodes(t *testing.T) {
	const gone = 7
	f := foreign{seeds: 1, homes: []uint32{gone}, contact: gone}
	for range 1000 {
		if f.anyNode([]uint32{0}) != gone {
			t.Fatal("it asks elsewhere too, so see whether the known issue is fixed")
		}
	}
}
