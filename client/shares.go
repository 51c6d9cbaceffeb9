package client

import (
	"context"
	"slices"

	"noterelay.example/noterelay/internal/money"
)

// A Due is what a desk owed a wallet under a release without tellers, and is not known to have swept.
type Due = money.Due

// withoutShares converts a wallet's draft that is never committed, and returns what is on its way to its accounts.
// Book the waiting advices first, or call it again after them. It asks nothing unless an earlier release left shares.
func (c *Client) withoutShares(ctx context.Context, draft *money.Draft, facts *money.Facts) (dues []Due, err error) {
	take := func(step func() money.Verdict) {
		for err == nil {
			draft.Used = money.Used{} // so that it has room
			verdict := step()
			if verdict.Done() {
				return
			}
			if facts.Answers == nil {
				facts.Answers = map[money.Need]money.Answer{}
			}
			facts.Answers[verdict.Need], err = newStandings().heirsOf(ctx, c, verdict.Need.Desk)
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
