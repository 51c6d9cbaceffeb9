package client

import (
	"context"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
)

// A Due is what a desk owed a wallet under a release without tellers, and is not known to have swept.
type Due = money.Due

// withoutShares converts a wallet's draft that is never committed, and returns what is on its way to its accounts.
// Book the waiting advices first, or call it again after them. It asks nothing unless an earlier release left shares.
func (c *Client) withoutShares(ctx context.Context, key Key, draft *money.Draft, facts *money.Facts) (dues []Due, err error) {
	take := func(step func() money.Verdict) {
		if err == nil {
			err = c.stepInTrial(ctx, key, draft, facts, step)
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

// LastWithDues returns, for each asset, the last transition after which a wallet's own balance still counted its Dues, as releases without tellers had it.
// The next one takes them out, which shows in its Posting as Adjusted.
func (c *Client) LastWithDues(ctx context.Context, key Key) (map[string]uint64, error) {
	last, counts := map[string]uint64{}, map[string]bool{}
	for past, err := range c.changes(ctx, key, 1, 0) {
		if err != nil {
			return nil, err
		}
		for name, value := range editsOf(past.Change) {
			if asset, is := strings.CutPrefix(name, ledger.BackingKey("")); is {
				counts[asset] = value != nil
			}
		}
		for asset, still := range counts {
			if still {
				last[asset] = past.header.Number
			}
		}
	}
	return last, nil
}

// stepInTrial takes one step in such a draft, and finds the facts that it needs.
func (c *Client) stepInTrial(ctx context.Context, key Key, draft *money.Draft, facts *money.Facts, step func() money.Verdict) (err error) {
	if facts.Answers == nil {
		facts.Answers = map[money.Need]money.Answer{}
	}
	for err == nil {
		draft.Used = money.Used{} // so that it has room
		switch verdict := step(); {
		case verdict.Done():
			return nil
		case verdict.Need.Question == money.Remnants:
			facts.Answers[verdict.Need], err = c.findRemnants(ctx, key, verdict.Need)
		default:
			facts.Answers[verdict.Need], err = newStandings().heirsOf(ctx, c, verdict.Need.Desk)
		}
	}
	return err
}

// carryOversIn returns the notes that may tell of a balance of the first release which is now at a teller.
func (c *Client) carryOversIn(key Key, notes []*Note) []Incoming {
	return slices.DeleteFunc(openAll(lazyOpener(c.net, key), notes), func(n Incoming) bool {
		_, said := money.CarriedIn(n.Memo)
		return !said || n.Amount > 0
	})
}

// ownLessCarried returns the key's own balances as those messages will leave them, so that no money shows twice meanwhile.
func (p *purse) ownLessCarried(c *Client, key Key) Balances {
	if len(p.carried) == 0 {
		return p.own
	}
	d, _ := c.trial(key, p.records, p.own)
	for _, message := range p.carried {
		d.Book(new(*message.opened))
	}
	return d.Balances
}
