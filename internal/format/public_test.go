package format

import (
	"reflect"
	"testing"
)

func TestSplitChange(t *testing.T) {
	keep := Public{Keep: &Keep{After: 300, Bookmark: 2}}
	if got, want := string(keep.Bytes()), "noterelay/public\x01\x01\x03\xac\x02\x02"; got != want {
		t.Errorf("encoded as %q, want %q", got, want)
	}
	for front, want := range map[string]Public{
		"":                   {},
		string(keep.Bytes()): keep,
		publicPrefix + "\x02\x01\x03\xac\x02\x02\x09\x01x": keep, // with a tag of the future
	} {
		got, rest, err := SplitChange([]byte(front + "secret"))
		if err != nil || !reflect.DeepEqual(got, want) || string(rest) != "secret" {
			t.Errorf("%q gave %+v, %q, %v", front, got, rest, err)
		}
	}
	for _, bad := range []string{"", "\x01\x01\x01\x05", "\x01\x01\x03\x05\x05\x05", "\x02\x09\x00\x09\x00", "\x11"} {
		if _, _, err := SplitChange([]byte(publicPrefix + bad)); err == nil {
			t.Errorf("%q was read", bad)
		}
	}
}

func TestATransitionKeepsNothingUnlessItAsks(t *testing.T) {
	for want, change := range map[uint64][]byte{7: []byte("secret"), 3: Public{Keep: &Keep{After: 3}}.Bytes()} {
		if got := (&Transition{Header: Header{Number: 7}, Change: change}).KeepsAfter(); got != want {
			t.Errorf("%q keeps after %d, want %d", change, got, want)
		}
	}
}
