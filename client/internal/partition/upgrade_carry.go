package partition

import (
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// CarryOver sweeps to a wallet's home an amount which the desk paid it under the first release, and tells the wallet.
// It debits nothing, so a wrong amount makes money: get it from Unspent. It takes effect once for a wallet and an asset,
// and a repeat with another amount is ErrKeyReused. It calls done as PayAsync does.
func (w *Writer) CarryOver(debt upgrade.Debt, done func(api.Result)) { w.carryOver(nil, debt, done) }

// CarryOverFor is CarryOver for a debt from Uncarried. It takes effect once for each desk, beside the heir's own.
func (w *Writer) CarryOverFor(desk format.Address, debt upgrade.Debt, done func(api.Result)) {
	w.carryOver(&desk, debt, done)
}

func (w *Writer) carryOver(leaver *format.Address, debt upgrade.Debt, done func(api.Result)) {
	if err := (api.Payment{To: debt.Wallet, Asset: debt.Asset, Amount: debt.Amount}).Check(); err != nil {
		done(api.RefusalError(format.NoteID{}, err))
		return
	}
	message := api.Payment{To: debt.Wallet, Asset: debt.Asset, Memo: money.Carried{Amount: debt.Amount, Uncollected: debt.Uncollected, Notes: debt.Notes}.Memo()}
	if _, said := money.CarriedIn(message.Memo); !said || message.Check() != nil { // or it would be saved, and record no debt
		done(api.RefusalError(format.NoteID{}, api.Invalid(errors.New("a tally's notes were altered: make it again"))))
		return
	}
	w.submit([]api.Outgoing{{ID: upgrade.CarryID(leaver, debt), Payment: message}}, done)
}
