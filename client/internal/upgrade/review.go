package upgrade

import (
	"maps"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
)

// The fifth release took a newcomer that had joined for a desk that credits earlier payments. Its conversion made
// no entry for what such a key was paid without a debt, and it advised dismissing an entry whose party joined later.

// ReviewedKey is present once a chain's suspense list has had all those entries.
const ReviewedKey = VersionKey + "r"

// Review returns the plan that enters them. The survey must have had the transitions before its Conversion,
// and get reads the register as it is now.
func (s *Survey) Review(get func(key string) []byte) Plan {
	missing, named := []Entry{}, map[format.Address]bool{}
	for _, key := range slices.Sorted(maps.Keys(s.Conversion.Edits)) {
		e, err := ReadEntry(s.Conversion.Edits[key])
		if err != nil || !strings.HasPrefix(key, SuspensePrefix) || e.Cause != NoDebt {
			continue
		}
		named[e.Party] = true
		if _, err := Settled(get(SettledKey(e.ID)), Decision{To: Dismissed}); err == nil {
			missing = append(missing, e)
		}
	}
	missing = append(missing, slices.DeleteFunc(s.Plan().suspense, func(e Entry) bool { return named[e.Party] || e.Desk != s.Key.Address() })...)
	for _, leaver := range s.Departed {
		key := unknownKey(leaver.Desk, format.Address{})
		counted := s.written[key] != nil || s.Conversion.Edits[key] != nil // it had left by the conversion
		missing = append(missing, slices.DeleteFunc(s.mayHavePaid(leaver.Desk), func(e Entry) bool { return counted && named[e.Party] })...)
	}
	plan := Plan{reviews: true}
	for _, e := range missing {
		// A key that was listed only after the conversion has been a wallet, whose balance a carry-over brings.
		if slices.Contains(s.Joined, e.Party) && s.Account.Index(e.Party) < s.Conversion.Listed && !s.isRuledOut(e) {
			plan.suspense = append(plan.suspense, e)
		}
	}
	return plan
}

// FoundNothing reports a review that makes no entry.
func (p *Plan) FoundNothing() bool { return p != nil && p.reviews && p.Idle() }
