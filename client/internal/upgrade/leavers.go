package upgrade

import (
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// An heir cannot read its leaver's chain. So it has an entry with no amount for each newcomer that the leaver may have paid,
// unless the leaver had that entry itself. Its estate shows that: each such entry adds to a mayReturnKey, which no settlement lowers.

// A Leaver is a desk that has left to this one.
type Leaver struct {
	Desk format.Address
	Via  format.Address // whose estate brought its books: its own, or that of the last heir before this one
}

// EnteredPrefix begins the keys that a desk has if it had an entry for a newcomer, or a desk whose heir it is.
func EnteredPrefix(newcomer format.Address) string { return mayReturnKey(newcomer, "") }

// mayHavePaid returns those entries. Only the leaver's folder says whether it did.
func (s *Survey) mayHavePaid(leaver format.Address) (entries []Entry) {
	for _, payee := range s.Newcomers {
		entries = append(entries, Entry{Cause: NoDebt, Party: payee, Count: 1, Desk: leaver})
	}
	return entries
}

// followSums keeps each mayReturnKey and unknownKey among some edits.
func (s *Survey) followSums(edits map[string][]byte) {
	if s.written == nil {
		s.written = records{}
	}
	at := len(ledger.PayoutsOf(format.Address{}))
	for key, sum := range edits {
		if strings.HasPrefix(key, ledger.PaidOutPrefix) && len(key) > at && key[at] == anyUnknownKey[at] {
			s.written[key] = sum
		}
	}
}

// DropEntered follows a transition from the conversion on, and takes the entries out of a review that an estate in it shows to be made already.
func (s *Survey) DropEntered(review *Plan, edits map[string][]byte) {
	// An estate has sums, so it tells nothing if two desks could have added to them.
	payers := slices.DeleteFunc(slices.Clone(s.Departed), func(l Leaver) bool {
		return edits[ledger.OutputKeyKey(l.Via)] == nil || slices.Contains(s.Newcomers, l.Desk)
	})
	for key, sum := range edits {
		i := slices.IndexFunc(s.Joined, func(party format.Address) bool { return strings.HasPrefix(key, EnteredPrefix(party)) })
		if i >= 0 && len(payers) == 1 && sumIn(sum).Cmp(sumIn(s.written[key])) > 0 {
			review.suspense = slices.DeleteFunc(review.suspense, func(e Entry) bool {
				return e.ID == "" && e.Desk == payers[0].Desk && e.Party == s.Joined[i]
			})
		}
	}
	s.followSums(edits)
}

// Asks returns the newcomers that only a leaver of this desk's may have paid.
func (p *Plan) Asks(desk format.Address) (parties []format.Address) {
	for _, e := range p.suspense {
		if e.ID == "" && e.Desk != desk {
			parties = append(parties, e.Party)
		}
	}
	return parties
}

// removeEntered is DropEntered for a bequest, which an heir may consume after it has made the entries.
func removeEntered(b Books, account *format.Account, bequest *slip.Estate) {
	if bequest.Version == 0 || slices.ContainsFunc(bequest.Keys, func(k ledger.LeftKey) bool { return k.Desk != bequest.Keys[0].Desk }) {
		return
	}
	for _, party := range account.Partitions {
		if !slices.ContainsFunc(bequest.Payouts, func(p slip.Payout) bool { return strings.HasPrefix(ledger.PaidOutPrefix+p.Key, EnteredPrefix(party)) }) {
			continue
		}
		key := (&Entry{Cause: NoDebt, Party: party}).key()
		if e, err := ReadEntry(b.Get(key)); err == nil && e.Count == 1 && len(bequest.Keys) > 0 && e.Desk == bequest.Keys[0].Desk {
			remove(b, key, e)
		}
	}
}
