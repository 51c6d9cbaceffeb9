package upgrade

import (
	"maps"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

// An heir cannot read its leaver's chain, and no estate says what a person decided there. So an heir has an entry
// with no amount for each newcomer that the leaver may have paid: a question, which counts in no total.

// mayHavePaid returns those entries. Only the leaver's folder says whether it did.
func (s *Survey) mayHavePaid(leaver format.Address) (entries []suspense.Entry) {
	for _, payee := range s.Newcomers {
		entries = append(entries, suspense.Entry{Cause: suspense.NoDebt, Party: payee, Count: 1, Desk: leaver})
	}
	return entries
}

// AsksAboutLeavers reports a plan of a desk's that has such an entry.
func (p *Plan) AsksAboutLeavers(desk format.Address) bool {
	return slices.ContainsFunc(p.suspense, func(e suspense.Entry) bool { return e.ID == "" && e.Desk != desk })
}

// DropAsked takes out of a review the questions that the transition of an earlier review has put already.
func (p *Plan) DropAsked(edits map[string][]byte, get func(key string) []byte) {
	for _, asked := range noDebtEntries(edits) {
		if wasPut(asked, get) {
			p.suspense = slices.DeleteFunc(p.suspense, func(e suspense.Entry) bool { return e.Party == asked.Party && e.Desk == asked.Desk })
		}
	}
}

// wasPut reports an entry that is on the list, or that a person has settled. The sixth release took some off by itself.
func wasPut(e suspense.Entry, get func(key string) []byte) bool {
	return get(e.Key()) != nil || get(suspense.SettledKey(e.ID)) != nil
}

// followLeavers notes the leavers that a conversion has counted, and those that handed over before there were payments out of suspense.
func (s *Survey) followLeavers(edits map[string][]byte) {
	for _, leaver := range s.Departed {
		if edits[unknownKey(leaver, format.Address{})] != nil {
			s.counted = append(s.counted, leaver)
		}
		if edits[ledger.OutputKeyKey(leaver)] != nil {
			s.handedEarly = append(s.handedEarly, money.AllSettledRecord(leaver))
		}
	}
}

func noDebtEntries(edits map[string][]byte) (entries []suspense.Entry) {
	for _, key := range slices.Sorted(maps.Keys(edits)) {
		if e, err := suspense.ReadEntry(edits[key]); err == nil && strings.HasPrefix(key, suspense.Prefix) && e.Cause == suspense.NoDebt {
			entries = append(entries, e)
		}
	}
	return entries
}
