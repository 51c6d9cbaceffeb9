package format_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// The limits of a chain's tail and pages rest on this size, and must keep them within a frame.
func TestATransitionsSizeCountsTheAccountThatItCarries(t *testing.T) {
	narrow := &format.Account{Partitions: []format.Address{{1}}}
	roster := format.Roster{Version: 1, NewKeys: make([]format.NewKey, format.MaxPartitions)}
	x := &format.Transition{Binding: narrow.With(roster, format.Stretch{Headers: make([]format.Header, 1024)})}
	if encoded := len(codec.Encode(x)); x.Size() < encoded {
		t.Errorf("its size is %d, and its encoding has %d bytes", x.Size(), encoded)
	}
}
