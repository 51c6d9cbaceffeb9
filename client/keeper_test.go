package client

import "testing"

func TestAGapLetsGoOfNoEarlierNote(t *testing.T) {
	k := keeper{on: true, limit: DefaultMaxUnhandled}
	k.committed(&Event{Header: Header{Number: 1}, load: &keptLoad{notes: 1, weight: 100}})
	k.committed(&Event{Header: Header{Number: 2}, Rebuilt: true})
	if keep := k.ask(); keep.After != 0 {
		t.Errorf("operators are told to let go up to transition %d", keep.After)
	}
}
