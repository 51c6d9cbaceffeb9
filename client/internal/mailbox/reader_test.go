package mailbox

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

// A reader that is behind opens its notes at leisure, and turns to connections that are slow to leave an operator.
func TestAFollowerIsBehindOnlyIfItsPassGoesOn(t *testing.T) {
	const large = wire.MaxPageBytes / 2
	for name, c := range map[string]struct {
		cursor          wire.Cursor
		follows, behind bool
	}{
		"the pass ends at a note on its way": {wire.Cursor{Session: 1, Next: 9, End: 9}, true, false},
		"the pass goes on":                   {wire.Cursor{Session: 1, Next: 5, End: 9}, true, true},
		"old notes are still to come":        {wire.Cursor{Session: 2, Next: 9, End: 9}, true, true},
		"it reads only what waits now":       {wire.Cursor{Session: 1, Next: 9, End: 9}, false, true},
	} {
		r := Reader{cursor: wire.Cursor{Session: 1}}
		r.movePast(&wire.Page{Cursor: c.cursor, More: true}, large, large, c.follows)
		if r.Behind != c.behind {
			t.Errorf("%s: Behind is %v", name, r.Behind)
		}
	}
}
