package partition

import (
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/wallets"
)

// checkTellersListed returns an ErrInvalid for a new id that names no source, and that the key's own balance would refuse,
// if the network file trusts a treasury and lists no tellers at all. A newer file has another default, so the id must stay free.
func (w *Writer) checkTellersListed(batch []api.Outgoing) error {
	c, p := w.Client, &batch[0]
	isLone := len(batch) == 1 && !w.options.Opaque && w.account.Load() == nil
	if !isLone || p.From != (api.Funds{}) || len(c.Net.Trusted) == 0 || len(c.Treasuries()) > 0 {
		return nil
	}
	own := w.State().Balances
	if written, known := w.Wallet.Written(w.Life, 0); known {
		own = written.Own // which leaves out what desks owe
	}
	if own.Of(p.Asset).Cmp64(p.Amount) >= 0 {
		return nil
	}
	// Whoever hears that a paid id is bad input may pay again under another.
	if record, err := c.FindRecord(w.Life, w.Key, p.ID); record != nil || err != nil {
		return err
	}
	return fmt.Errorf("the key's own balance is too low: %w", wallets.ErrUnlisted(c.Net.Trusted[0]))
}
