package reconciling

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// An evidence is all that shows what a chain has lost.
type evidence struct {
	chainLook
	from      uint64          // the last transition that is known to have paid what the chain says
	opens     bool            // the chain has a recovery to answer for, and not only late rows
	account   *format.Account // nil for a lone key
	outsiders []format.Address
	reach     uint64 // the last that anything is left of
	unheard   []partition.Holder
	heard     []format.Address // colleagues that an earlier run gave up on, and whose rows have come
	survivors []api.Survivor

	returnsFrom uint64           // a lone key's returns after this transition may be lost
	heardPayers []format.Address // whose payouts it may credit again
}

// awaited returns the unheard parties that giving up records: a member's colleagues, and a teller's banks.
func (s *evidence) awaited(self format.Address) (parties []format.Address) {
	for _, h := range s.unheard {
		if !h.Partial && (s.account.Index(h.Address) >= 0 || s.account.IsTeller(self)) {
			parties = append(parties, h.Address)
		}
	}
	return parties
}

func gatherEvidence(ctx context.Context, w *partition.Writer, o *ReconcileOptions) (*evidence, error) {
	if _, err := w.ReadRegister(ctx); err != nil {
		return nil, err
	}
	payees, err := w.ReadPayees(ctx, o.Account)
	if err != nil {
		return nil, err
	}
	holders, err := w.FindHolders(ctx, payees)
	if err != nil {
		return nil, err
	}
	s := &evidence{account: payees.Account, outsiders: payees.Outsiders}
	s.chainLook, err = lookAtChain(ctx, w) // second, or a running writer's notes would seem to be ahead of it
	switch {
	case err != nil:
		return nil, err
	case s.Open:
		s.from = s.From
	case payees.Account == nil && s.due(): // it may have consumed since
		s.from = max(payees.LastPaid, s.Through)
	case s.due():
		s.from, err = w.BeforeReplacements(ctx, s.head.Number)
		if err != nil {
			return nil, err
		}
	default:
		s.from = s.head.Number
	}
	holders = slices.DeleteFunc(holders, func(h partition.Holder) bool { return h.Number <= s.from })
	for _, h := range holders {
		s.reach = max(s.reach, h.Number)
	}
	joins := s.head.Number == 0 && s.account != nil && s.mark > 0 // its whole chain may be lost
	s.opens = s.due() || joins || len(holders) > 0
	payers, err := s.findPayers(ctx, w, payees.LastPaid)
	if err != nil {
		return nil, err
	}
	listings, err := withOwnListing(ctx, w, o.Listings, holders, s)
	if err != nil {
		return nil, err
	}
	if err := takeRows(ctx, w, s, listings); err != nil {
		return nil, err
	}
	end, err := findLostEnd(ctx, w, o.State)
	if err != nil {
		return nil, err
	}
	s.survivors = append(end.Survivors, s.survivors...) // which know their notes and their payees
	if standsFor(end, holders, s) {
		holders = nil
	}
	if s.opens {
		s.unheard, err = s.whoMustList(ctx, w, holders, listings)
	}
	s.hearPayers(payers, listings, o.GiveUp)
	s.reach = max(s.reach, end.To)
	return s, err
}

// findPayers also sets returnsFrom. No recovery stops a lone key from consuming, so that may be well before its head.
func (s *evidence) findPayers(ctx context.Context, w *partition.Writer, lastPaid uint64) ([]payer, error) {
	s.returnsFrom = s.from
	if s.account != nil || s.mark == 0 {
		return nil, nil
	}
	payers, err := unheardPayers(ctx, w, slip.Time(s.mark), s.opens)
	if len(payers) > 0 {
		s.returnsFrom = min(s.from, lastPaid)
		if first := s.firstRecovery(w); first.Mark > 0 {
			s.returnsFrom = min(s.returnsFrom, first.From)
		}
	}
	return payers, err
}

// firstRecovery returns the chain's record as its first recovery left it.
func (s *evidence) firstRecovery(w *partition.Writer) money.Reconciled {
	if value := w.ReadRecord(money.FirstReconciledKey); value != nil {
		return money.ReconciledIn(value)
	}
	return s.Reconciled
}

// standsFor reports a folder that knows all the lost transitions of which the holders have notes. One with another
// transition of the same number proves nothing, so it must know each holder's last note.
func standsFor(end tracing.LostEnd, holders []partition.Holder, s *evidence) bool {
	isNews := func(h partition.Holder) bool {
		isLast := func(row api.Survivor) bool { return row.To == h.Address && row.Number == h.Number }
		return !slices.ContainsFunc(end.Survivors, isLast)
	}
	return end.From <= s.from && end.To >= s.reach && !slices.ContainsFunc(holders, isNews)
}

// withOwnListing adds what a key has paid to itself.
func withOwnListing(
	ctx context.Context, w *partition.Writer, given []api.Listing, holders []partition.Holder, s *evidence,
) ([]api.Listing, error) {
	self := w.Key.Address()
	holds := slices.ContainsFunc(holders, func(h partition.Holder) bool { return h.Address == self })
	if !holds && (!s.opens || !slices.Contains(s.outsiders, self)) {
		return given, nil
	}
	own, err := tracing.ListSurvivors(ctx, w.Client, w.Key, w.Key.Address(), s.from)
	if err != nil {
		return nil, err
	}
	return append(slices.Clone(given), *own), nil
}

// takeRows adds the listed notes that the chain lacks.
func takeRows(ctx context.Context, w *partition.Writer, s *evidence, listings []api.Listing) error {
	first := s.firstRecovery(w)
	if err := api.CheckListings(listings, w.Key.Address(), s.mark); err != nil {
		return err
	}
	var unsure, returns []api.Survivor
	for i := range listings {
		if record, err := w.Book.Register.Get(money.UnheardKey(listings[i].By)); err != nil {
			return err
		} else if money.IsHeard(record, listings[i].After) {
			s.heard = append(s.heard, listings[i].By)
		}
		for _, row := range listings[i].Rows {
			switch n := row.Number; {
			case row.Return && s.account == nil:
				returns = append(returns, row)
			case n > s.from, s.From < n && n <= s.Through:
				s.survivors, s.reach = append(s.survivors, row), max(s.reach, n)
			case n > first.From && first.Mark > 0: // it may be late, and a new transition may have its number
				unsure = append(unsure, row)
			}
		}
	}
	returns, err := tracing.LostReturns(ctx, w.Client, w.Key, returns, s.returnsFrom)
	if err != nil {
		return err
	}
	for _, row := range returns {
		s.reach = max(s.reach, row.Number)
	}
	late, err := tracing.Unrecorded(ctx, w.Client, w.Key, unsure)
	s.survivors = slices.Concat(s.survivors, returns, late)
	return err
}

func findLostEnd(ctx context.Context, w *partition.Writer, state string) (tracing.LostEnd, error) {
	records, err := folder.OpenRecords(ctx, w.Client, w.Key, state)
	if err != nil {
		return tracing.LostEnd{}, err
	}
	end, err := tracing.FindLostEnd(ctx, records)
	return end, errors.Join(err, records.Close())
}

// whoMustList returns the payees that have yet to. An outsider whose chain has begun always must: it may have
// consumed a lost transition's note, nothing shows that, and a folder that lacks the transition looks whole.
func (s *evidence) whoMustList(
	ctx context.Context, w *partition.Writer, holders []partition.Holder, listings []api.Listing,
) ([]partition.Holder, error) {
	begun, err := w.Begun(ctx, s.outsiders)
	if err != nil {
		return nil, err
	}
	for _, outsider := range begun {
		if !slices.ContainsFunc(holders, func(h partition.Holder) bool { return h.Address == outsider }) {
			holders = append(holders, partition.Holder{Address: outsider})
		}
	}
	var unheard []partition.Holder
	for _, h := range holders {
		if whole, partial := hasListed(listings, h.Address, s.from); !whole {
			h.Partial = partial
			unheard = append(unheard, h)
		}
	}
	slices.SortStableFunc(unheard, func(a, b partition.Holder) int { return cmp.Compare(b.Number, a.Number) })
	return unheard, nil
}

// hasListed reports whether a key has told all that it has of the transitions after a number, or only what it can.
func hasListed(listings []api.Listing, key format.Address, after uint64) (whole, partial bool) {
	for _, l := range listings {
		if l.By == key && l.After <= after {
			whole, partial = whole || !l.Partial, partial || l.Partial
		}
	}
	return whole, partial
}
