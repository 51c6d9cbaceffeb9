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
	"noterelay.example/noterelay/internal/money"
)

// An evidence is all that shows what a chain has lost.
type evidence struct {
	chainLook
	from      uint64          // the last transition that is known to have paid what the chain says
	opens     bool            // the chain has a recovery to answer for, and not only late rows
	account   *format.Account // nil for a lone key
	reach     uint64          // the last that anything is left of
	unheard   []partition.Holder
	heard     []format.Address // colleagues that an earlier run gave up on, and whose rows have come
	survivors []api.Survivor
}

// awaited returns the unheard colleagues that may have a desk's parcel, or a leg of a teller's trade.
func (s *evidence) awaited(self format.Address) (colleagues []format.Address) {
	for _, h := range s.unheard {
		bothTellers := s.account.IsTeller(self) && s.account.IsTeller(h.Address)
		if s.account.Index(h.Address) >= 0 && !h.Partial && !bothTellers {
			colleagues = append(colleagues, h.Address)
		}
	}
	return colleagues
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
	s := &evidence{account: payees.Account}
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
	s.opens = s.due() || len(holders) > 0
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
	// A folder with another transition of the same number proves nothing, so it must know each holder's last note.
	isNews := func(h partition.Holder) bool {
		return !slices.ContainsFunc(end.Survivors, func(row api.Survivor) bool { return row.To == h.Address && row.Number == h.Number })
	}
	if s.opens && s.reach > s.from && (end.From > s.from || end.To < s.reach || slices.ContainsFunc(holders, isNews)) {
		s.unheard, err = unheard(ctx, w, holders, payees.Outsiders, listings, s.from)
	}
	s.reach = max(s.reach, end.To)
	return s, err
}

// withOwnListing adds what a key has paid to itself.
func withOwnListing(ctx context.Context, w *partition.Writer, given []api.Listing, holders []partition.Holder, s *evidence) ([]api.Listing, error) {
	if !slices.ContainsFunc(holders, func(h partition.Holder) bool { return h.Address == w.Key.Address() }) {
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
	first := s.Reconciled
	if value, err := w.Book.Register.Get(money.FirstReconciledKey); err != nil {
		return err
	} else if value != nil {
		first = money.ReconciledIn(value)
	}
	var unsure, returns []api.Survivor
	for i := range listings {
		if err := listings[i].Check(w.Key.Address(), s.mark); err != nil {
			return err
		}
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
	returns, err := tracing.LostReturns(ctx, w.Client, w.Key, returns, s.from)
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

// unheard returns who must still list what it has, once transitions are known to be lost.
// An outsider whose chain has begun may have consumed their notes, and nothing shows that.
func unheard(ctx context.Context, w *partition.Writer, holders []partition.Holder, outsiders []format.Address, listings []api.Listing, from uint64,
) ([]partition.Holder, error) {
	for _, outsider := range outsiders {
		standing, err := w.Client.Standing(ctx, outsider, true)
		if err != nil {
			return nil, err
		}
		if standing.Begun && !slices.ContainsFunc(holders, func(h partition.Holder) bool { return h.Address == outsider }) {
			holders = append(holders, partition.Holder{Address: outsider})
		}
	}
	listed := func(h partition.Holder, partly bool) bool {
		return slices.ContainsFunc(listings, func(l api.Listing) bool { return l.By == h.Address && l.After <= from && l.Partial == partly })
	}
	holders = slices.DeleteFunc(holders, func(h partition.Holder) bool { return listed(h, false) })
	for i := range holders {
		holders[i].Partial = listed(holders[i], true)
	}
	slices.SortStableFunc(holders, func(a, b partition.Holder) int { return cmp.Compare(b.Number, a.Number) })
	return holders, nil
}
