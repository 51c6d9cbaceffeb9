package upgrade

import (
	"bytes"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money/suspense"
)

// The fifth release took a newcomer that had joined for a desk that credits earlier payments. Its conversion made
// no entry for what such a key was paid without a debt, and it advised dismissing an entry whose party joined later.
// The sixth mended that for a desk's own payments, but did not ask an heir about every leaver.

// ReviewedKey holds how far a chain's suspense list has had all those entries: 1 for the desk's own, and 2 for its leavers' too.
const ReviewedKey = VersionKey + "r"

var reviewed = []byte{2}

// IsReviewed reports whether the record under ReviewedKey leaves nothing to review.
func IsReviewed(record []byte) bool { return bytes.Compare(record, reviewed) >= 0 }

// Review returns the plan that enters them. The survey must have had the transitions before its Conversion,
// and get reads the register as it is now.
func (s *Survey) Review(get func(key string) []byte) Plan {
	missing, named, put := []suspense.Entry{}, map[format.Address]bool{}, map[format.Address]bool{}
	for _, e := range noDebtEntries(s.Conversion.Edits) {
		named[e.Party], put[e.Party] = true, wasPut(e, get)
		if _, err := suspense.Settled(get(suspense.SettledKey(e.ID)), suspense.Decision{To: suspense.Dismissed}); err == nil {
			missing = append(missing, e)
		}
	}
	missing = append(missing, slices.DeleteFunc(s.Plan().suspense, func(e suspense.Entry) bool { return named[e.Party] || e.Desk != s.Key.Address() })...)
	if get(ReviewedKey) != nil {
		missing = nil
	}
	for _, leaver := range s.Departed {
		counted := slices.Contains(s.counted, leaver) || s.Conversion.Edits[unknownKey(leaver, format.Address{})] != nil
		missing = append(missing, slices.DeleteFunc(s.mayHavePaid(leaver), func(e suspense.Entry) bool { return counted && put[e.Party] })...)
	}
	plan := Plan{reviews: true}
	if len(s.handedEarly) > 0 {
		plan.steps = append(plan.steps, s.handedEarly)
	}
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
