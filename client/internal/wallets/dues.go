package wallets

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
)

// withoutShares converts a wallet's draft that is never committed, and returns what is on its way to its accounts.
// Book the waiting advices first, or call it again after them. It asks nothing unless an earlier release left shares.
func withoutShares(ctx context.Context, c *remote.Conn, key format.Key, draft *money.Draft, facts *money.Facts) (dues []money.Due, err error) {
	take := func(step func() money.Verdict) {
		if err == nil {
			err = stepInTrial(ctx, c, key, draft, facts, step)
		}
	}
	for _, balance := range slices.Clone(draft.Balances) { // a wallet lists every asset that it ever had
		take(func() money.Verdict { return draft.Convert(balance.Asset) })
	}
	take(func() (verdict money.Verdict) {
		dues, verdict = draft.Dues()
		return verdict
	})
	return dues, err
}

// stepInTrial takes one step in such a draft, and finds the facts that it needs.
func stepInTrial(ctx context.Context, c *remote.Conn, key format.Key, draft *money.Draft, facts *money.Facts, step func() money.Verdict) (err error) {
	if facts.Answers == nil {
		facts.Answers = map[money.Need]money.Answer{}
	}
	for err == nil {
		draft.Used = money.Used{} // so that it has room
		switch verdict := step(); {
		case verdict.Done():
			return nil
		case verdict.Need.Question == money.Remnants:
			facts.Answers[verdict.Need], err = FindRemnants(ctx, c, key, verdict.Need)
		default:
			facts.Answers[verdict.Need], err = remote.NewStandings().HeirsOf(ctx, c, verdict.Need.Desk)
		}
	}
	return err
}

// carryOversIn returns the notes that may tell of a balance of the first release which is now at a teller.
func carryOversIn(c *remote.Conn, key format.Key, notes []*format.Note) []api.Incoming {
	return slices.DeleteFunc(api.OpenAll(api.LazyOpener(c.Net, key), notes), func(n api.Incoming) bool {
		_, said := money.CarriedIn(n.Memo)
		return !said || n.Amount > 0
	})
}

// ownLessCarried returns the key's own balances as those messages will leave them, so that no money shows twice meanwhile.
func (p *Purse) ownLessCarried(c *remote.Conn, key format.Key) ledger.Balances {
	if len(p.carried) == 0 {
		return p.Own
	}
	d, _ := Trial(c, key, p.Records, p.Own)
	for _, message := range p.carried {
		d.Book(new(*api.BookingOf(&message).Opened))
	}
	return d.Balances
}
