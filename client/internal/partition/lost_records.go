package partition

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
)

// unlessUnadvised returns the chosen source of an id with no record, unless another account may have paid it unadvised.
// The id then goes there, since that teller pays it only once.
func (w *Writer) unlessUnadvised(ctx context.Context, id string, p *api.Payment, chosen format.Hash) (format.Hash, error) {
	w.Wallet.Reading.Lock()
	_, err := w.readRegister(ctx) // another device may have paid it from the key's own balance
	w.Wallet.Reading.Unlock()
	if err != nil {
		return chosen, err
	}
	if paid, err := w.chainKnows(ctx, id); paid || err != nil {
		return format.Hash{}, err
	}
	usable := w.Client.Treasuries()
	if len(usable) > 1 {
		if payees, err := treasuriesOf(ctx, w.Client, w.Key.Address(), p.To); err != nil {
			return chosen, err
		} else if payees != nil {
			usable = payees
		}
	}
	var suspects []format.Hash
	for _, treasury := range slices.DeleteFunc(usable, func(treasury format.Hash) bool { return treasury == chosen }) {
		if may, err := w.Wallet.MayHavePaidUnadvised(ctx, treasury, p.Asset); err != nil {
			return chosen, err
		} else if may {
			suspects = append(suspects, treasury)
		}
	}
	if len(suspects) == 0 {
		return chosen, nil
	}
	several := len(suspects) > 1
	if !several && chosen != (format.Hash{}) {
		several, err = w.Wallet.MayHavePaidUnadvised(ctx, chosen, p.Asset)
	}
	if several {
		return chosen, wallets.ErrSeveralMayHavePaid
	}
	return suspects[0], err
}
