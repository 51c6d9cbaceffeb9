package wallets

import (
	"context"

	"noterelay.example/noterelay/internal/format"
)

// ShowUse is ClaimPayments for the accounts that are not known to be open. It reports a failure, after which the next use tries again.
// Begun says that the operators have just shown the key's chain to have begun.
func (w *Wallet) ShowUse(ctx context.Context, begun bool) (missed bool) {
	c, self := w.Client, w.Key.Address()
	if begun {
		return c.ShowUse(ctx, w.Key, true) != nil
	}
	var unopened []format.Hash
	w.Mu.Lock()
	d, _ := Trial(c, w.Key, w.Purse.Records, nil)
	for _, treasury := range c.Treasuries() {
		if w.Purse.Desk || d.View(treasury).Open {
			c.Signs.Forgive([2]format.Address{self, c.HomeOf(treasury, self)})
		} else {
			unopened = append(unopened, treasury)
		}
	}
	w.Mu.Unlock()
	return c.LeaveSigns(ctx, w.Key, unopened) != nil
}
