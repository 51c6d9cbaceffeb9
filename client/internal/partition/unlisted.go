package partition

import (
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
)

// checkNoHiddenFunds is checkAccountsListed for a new id that the key's own balance would refuse as an overdraft.
func (w *Writer) checkNoHiddenFunds(batch []api.Outgoing) error {
	c, p := w.Client, &batch[0]
	if len(batch) > 1 || w.options.Opaque || w.account.Load() != nil || !wallets.MayMissAccounts(c, true) {
		return nil
	}
	own := w.State().Balances
	if written, known := w.Wallet.Written(w.Life, 0); known {
		own = written.Own // which leaves out what desks owe
	}
	if own.Of(p.Asset).Cmp64(p.Amount) >= 0 {
		return nil
	}
	unlisted := wallets.CheckNoAccount(w.Life, c, w.Key, func(treasury format.Hash) bool { return wallets.Predates(c, treasury) }, wallets.AllDebts)
	if !errors.Is(unlisted, api.ErrInvalid) {
		return unlisted
	}
	// Whoever hears that a paid id is bad input may pay again under another.
	if record, err := c.FindRecord(w.Life, w.Key, p.ID); record != nil || err != nil {
		return err
	}
	return unlisted
}
