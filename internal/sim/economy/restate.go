package economy

import (
	"bytes"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// restate gives a teller's twin from before a transition the safeguards that the teller has after it, twice.
// Whoever was frozen, limited or shut out must be so again, and nobody may be let off.
func (e *economy) restate(p *party, t *transition, before map[string][]byte) {
	w := &twin{party: *p}
	w.register = maps.Clone(p.register)
	for key, value := range before {
		w.register[key] = value
	}
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(before))) {
		if s, _ := money.SafeguardIn(p.register, key); s != nil { // a map's read cannot fail
			verdict := w.step(t, func(d *money.Draft) money.Verdict { d.BeginReconciling(0); return d.Restate(s) })
			e.counts["a safeguard is restated: "+verdict.Outcome.String()]++
		}
	}
	for key, old := range before {
		var had, want, got money.Account
		if key[:1] == money.AccountTable { // whose records the oracle checks
			_, _, _ = codec.Decode(old, &had), codec.Decode(p.register[key], &want), codec.Decode(w.register[key], &got)
		}
		lacksCustody := key[:1] == money.CustodyTable && !bytes.Equal(w.register[key], p.register[key])
		isLooser := allowsMore(got.Controls, want.Controls) || allowsMore(got.Controls, had.Controls)
		if isLooser || want.Replaced && !got.Replaced || lacksCustody {
			fail("thief let in", "%v has not restated %q, having lost %v", p, key, t)
		}
	}
}

// allowsMore reports whether a wallet's controls let any payment pass that the others forbid.
func allowsMore(ours, theirs slip.Controls) bool {
	isWider := func(l slip.Limit) bool {
		return l.Payment > 0 && !slices.ContainsFunc(theirs.Limits, func(other slip.Limit) bool {
			return other.Asset == l.Asset && other.Payment >= l.Payment && other.Day >= l.Day
		})
	}
	hasWider := len(ours.Limits) == 0 || slices.ContainsFunc(ours.Limits, isWider)
	return theirs.Frozen && !ours.Frozen || len(theirs.Limits) > 0 && hasWider
}

// safeguardsBefore returns the records of accounts and custodies that a teller's transition is about to change.
func (p *party) safeguardsBefore(t *transition) map[string][]byte {
	before := map[string][]byte{}
	for key, value := range t.Edits {
		var old, now money.Account
		if key[:1] == money.AccountTable {
			_, _ = codec.Decode(p.register[key], &old), codec.Decode(value, &now) // the oracle checks that
		}
		if key[:1] == money.CustodyTable || old.Controls.Version != now.Controls.Version || old.Replaced != now.Replaced {
			before[key] = p.register[key]
		}
	}
	return before
}
