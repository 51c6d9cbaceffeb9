package partition

import (
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can lose the record that binds an id to an account, and keep the payment. Only that account's teller then
// knows of it. So on a network that was recovered, an id with no record is put to each teller that it is not meant for.

// restoreSource has a payment name the account whose teller has a verdict on its id, if that id has lost its record.
func (w *Writer) restoreSource(ctx context.Context, id string, p *api.Payment, asked time.Time) error {
	named := w.TreasuryFor(p)
	others := slices.DeleteFunc(slices.Clone(w.Client.Treasuries()), func(t format.Hash) bool { return t == named })
	if id == "" || keyed.NamesSource(id) || p.Amount == 0 || len(others) == 0 {
		return nil
	}
	mark, err := w.markIfUnbound(ctx, id, asked)
	if err != nil || mark == 0 {
		return err
	}
	for _, treasury := range others {
		if has, err := w.Wallet.HasVerdict(ctx, treasury, id, p, mark); err != nil {
			return err
		} else if has {
			p.From = api.AccountIn(treasury)
			break
		}
	}
	return nil
}

// markIfUnbound returns the last recovery's mark, or 0 if there was none or the id needs no teller's word.
func (w *Writer) markIfUnbound(ctx context.Context, id string, asked time.Time) (slip.Time, error) {
	if known, err := w.knows(id); known || err != nil {
		return 0, err
	}
	if err := w.ReadChainSince(ctx, asked); err != nil || w.Wallet.IsDesk() {
		return 0, err
	}
	mark, err := w.markSince(ctx, asked)
	if err != nil || mark == 0 {
		return 0, err
	}
	if paid, err := w.chainKnows(ctx, id); paid || err != nil {
		return 0, err
	}
	if record, err := w.Client.FindRecord(ctx, w.Key, id); record != nil || err != nil {
		return 0, err
	}
	return mark, nil
}

// markSince goes by the claim of a writer that pays from its own balance, since operators end that claim at a recovery.
func (w *Writer) markSince(ctx context.Context, asked time.Time) (mark slip.Time, err error) {
	var claimed bool
	w.InLoop(func() { claimed, mark = w.Core.Confirmed(), slip.Time(w.Core.Recovered()) })
	if claimed {
		return mark, nil
	}
	return w.Wallet.MarkSince(ctx, asked)
}
