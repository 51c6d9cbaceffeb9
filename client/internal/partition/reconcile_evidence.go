package partition

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A Holder is a key that has, or may have, notes of a payer's lost transitions.
type Holder struct {
	Address format.Address `json:"address"`
	// Number is the last such transition. It is 0 for a payee outside the treasury, whose chain does not show what it has consumed.
	Number uint64 `json:"number,omitempty"`
	// Partial says that it has listed what it can, and has other money of those transitions too.
	Partial bool `json:"partial,omitempty"`
}

// An evidence is all that shows what a chain has lost.
type evidence struct {
	chainLook
	from      uint64 // the last transition that is known to have paid what the chain says
	opens     bool   // the chain has a recovery to answer for, and not only late rows
	ofTeller  bool
	reach     uint64 // the last that anything is left of
	unheard   []Holder
	heard     []format.Address // colleagues that an earlier run gave up on, and whose rows have come
	survivors []api.Survivor
}

func (w *Writer) gatherEvidence(ctx context.Context, o *ReconcileOptions) (*evidence, error) {
	if _, err := w.readRegister(ctx); err != nil {
		return nil, err
	}
	payees, err := w.readPayees(ctx, o.Account)
	if err != nil {
		return nil, err
	}
	holders, err := w.findHolders(ctx, payees)
	if err != nil {
		return nil, err
	}
	s := &evidence{ofTeller: payees.account.IsTeller(w.Key.Address())}
	s.chainLook, err = w.lookAtChain(ctx) // second, or a running writer's notes would seem to be ahead of it
	switch {
	case err != nil:
		return nil, err
	case s.Open:
		s.from = s.From
	case payees.account == nil && s.due(): // it may have consumed since
		s.from = max(payees.lastPaid, s.Through)
	case s.due():
		s.from, err = w.beforeReplacements(ctx, s.head.Number)
		if err != nil {
			return nil, err
		}
	default:
		s.from = s.head.Number
	}
	holders = slices.DeleteFunc(holders, func(h Holder) bool { return h.Number <= s.from })
	for _, h := range holders {
		s.reach = max(s.reach, h.Number)
	}
	s.opens = s.due() || len(holders) > 0
	listings, err := w.withOwnListing(ctx, o.Listings, holders, s)
	if err != nil {
		return nil, err
	}
	if err := w.takeRows(ctx, s, listings); err != nil {
		return nil, err
	}
	end, err := w.findLostEnd(ctx, o.State)
	if err != nil {
		return nil, err
	}
	s.survivors = append(end.Survivors, s.survivors...) // which know their notes and their payees
	// A folder with another transition of the same number proves nothing, so it must know each holder's last note.
	isNews := func(h Holder) bool {
		return !slices.ContainsFunc(end.Survivors, func(row api.Survivor) bool { return row.To == h.Address && row.Number == h.Number })
	}
	if s.opens && s.reach > s.from && (end.From > s.from || end.To < s.reach || slices.ContainsFunc(holders, isNews)) {
		s.unheard, err = w.unheard(ctx, holders, payees.outsiders, listings, s.from)
	}
	s.reach = max(s.reach, end.To)
	return s, err
}

// beforeReplacements steps back from a chain's head over the transitions that replaced its key. No recovery stops those,
// since a thief must be shut out at once. So they may have taken the numbers of lost transitions.
func (w *Writer) beforeReplacements(ctx context.Context, number uint64) (uint64, error) {
	for generation := w.Key.Custody().Generation; generation > 0 && number > 1; generation-- {
		page, err := w.Client.ReadChain(ctx, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: number - 1, Changes: true}, number-1)
		if err != nil {
			return 0, err
		}
		previous, _, err := format.SplitChange(page.Changes[0])
		if err != nil || previous.Custody.Generation == generation {
			return number, err
		}
		number--
	}
	return number, nil
}

// payees are the keys that a chain's notes may have gone to.
type payees struct {
	account   *format.Account
	outsiders []format.Address // for a lone key, all that it is known to have paid
	lastPaid  uint64           // a lone key's last transition that paid, if only a message
}

// readPayees needs the register as the chain leaves it.
func (w *Writer) readPayees(ctx context.Context, joining *format.Account) (p payees, err error) {
	p.account, err = w.Client.JoinedAccount(ctx, w.Key)
	if err == nil && p.account == nil && joining != nil {
		p.account, err = w.Client.Latest(ctx, w.Key, joining)
	}
	if err != nil {
		return p, err
	}
	if p.account != nil {
		policy, err := w.Policy()
		p.outsiders = slices.Concat(p.account.AllBanks(), cmp.Or(policy, new(ledger.Policy)).Senders)
		p.outsiders = slices.DeleteFunc(sortedOnce(p.outsiders), func(a format.Address) bool { return p.account.Index(a) >= 0 })
		return p, err
	}
	for posting, err := range history.Postings(ctx, w.Client, w.Key, 0, 0) {
		if err != nil {
			return p, err
		}
		if posting.Incomplete {
			p.lastPaid = posting.Number
		}
		for _, m := range posting.Movements {
			if m.Kind != movement.Paid || m.Treasury != (format.Hash{}) {
				continue
			}
			p.lastPaid = posting.Number
			if m.Amount > 0 {
				p.outsiders = append(p.outsiders, m.Party)
			}
		}
	}
	p.outsiders = sortedOnce(p.outsiders)
	return p, nil
}

func sortedOnce(all []format.Address) []format.Address {
	slices.SortFunc(all, format.Address.Compare)
	return slices.Compact(all)
}

// findHolders returns the keys that have any note of this one's, each with the last transition that paid one.
// A note that waits shows that by its stamp, and one that a colleague has consumed by the marks of its chain.
func (w *Writer) findHolders(ctx context.Context, p payees) ([]Holder, error) {
	account, mailboxes := p.account, p.outsiders
	if account != nil {
		mailboxes = slices.Concat(account.Partitions, mailboxes)
	}
	c, holders := w.Client, make([]Holder, len(mailboxes))
	err := api.ForEach(ctx, mailboxes, func(ctx context.Context, i int, mailbox format.Address) error {
		waiting, err := c.WaitingStamp(ctx, w.Key, mailbox)
		holders[i] = Holder{Address: mailbox, Number: waiting}
		if err != nil || account.Index(mailbox) < 0 {
			return err
		}
		if standing, err := c.Standing(ctx, mailbox, true); err != nil || standing.Account != account.ID(c.Net) {
			return err
		}
		head, err := c.Head(ctx, w.Key, mailbox)
		holders[i].Number = max(waiting, head.MarkOf(account.Index(w.Key.Address())))
		return err
	})
	return slices.DeleteFunc(holders, func(h Holder) bool { return h.Number == 0 }), err
}

// withOwnListing adds what a key has paid to itself.
func (w *Writer) withOwnListing(ctx context.Context, given []api.Listing, holders []Holder, s *evidence) ([]api.Listing, error) {
	if !slices.ContainsFunc(holders, func(h Holder) bool { return h.Address == w.Key.Address() }) {
		return given, nil
	}
	own, err := tracing.ListSurvivors(ctx, w.Client, w.Key, w.Key.Address(), s.from)
	if err != nil {
		return nil, err
	}
	return append(slices.Clone(given), *own), nil
}

// takeRows adds the listed notes that the chain lacks.
func (w *Writer) takeRows(ctx context.Context, s *evidence, listings []api.Listing) error {
	first := s.Reconciled
	if value, err := w.Book.Register.Get(money.FirstReconciledKey); err != nil {
		return err
	} else if value != nil {
		first = money.ReconciledIn(value)
	}
	var unsure []api.Survivor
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
			case n > s.from, s.From < n && n <= s.Through:
				s.survivors, s.reach = append(s.survivors, row), max(s.reach, n)
			case n > first.From && first.Mark > 0 && !row.Return: // it may be late, and a new transition may have its number
				unsure = append(unsure, row)
			}
		}
	}
	late, err := tracing.Unrecorded(ctx, w.Client, w.Key, unsure)
	s.survivors = append(s.survivors, late...)
	return err
}

func (w *Writer) findLostEnd(ctx context.Context, state string) (tracing.LostEnd, error) {
	records, err := folder.OpenRecords(ctx, w.Client, w.Key, state)
	if err != nil {
		return tracing.LostEnd{}, err
	}
	end, err := tracing.FindLostEnd(ctx, records)
	return end, errors.Join(err, records.Close())
}

// unheard returns who must still list what it has, once transitions are known to be lost.
// An outsider whose chain has begun may have consumed their notes, and nothing shows that.
func (w *Writer) unheard(
	ctx context.Context, holders []Holder, outsiders []format.Address, listings []api.Listing, from uint64,
) ([]Holder, error) {
	for _, outsider := range outsiders {
		standing, err := w.Client.Standing(ctx, outsider, true)
		if err != nil {
			return nil, err
		}
		if standing.Begun && !slices.ContainsFunc(holders, func(h Holder) bool { return h.Address == outsider }) {
			holders = append(holders, Holder{Address: outsider})
		}
	}
	listed := func(h Holder, partly bool) bool {
		return slices.ContainsFunc(listings, func(l api.Listing) bool { return l.By == h.Address && l.After <= from && l.Partial == partly })
	}
	holders = slices.DeleteFunc(holders, func(h Holder) bool { return listed(h, false) })
	for i := range holders {
		holders[i].Partial = listed(holders[i], true)
	}
	slices.SortStableFunc(holders, func(a, b Holder) int { return cmp.Compare(b.Number, a.Number) })
	return holders, nil
}
