package client

import (
	"errors"
	"strings"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/money"
)

const carryIDPrefix = upgrade.CarryIDPrefix

var errCarryNeedsDesk = errors.New("only a desk can carry a balance over, and only to a key outside its account")

// CarryOver sweeps to a wallet's home an amount which the desk paid it under the first release, and tells the wallet.
// It debits nothing, so a wrong amount makes money: get it from Unspent. It takes effect once for a wallet and an asset,
// and a repeat with another amount is ErrKeyReused. It calls done as PayAsync does.
func (w *Writer) CarryOver(debt Debt, done func(Result)) { w.carryOver(nil, debt, done) }

// CarryOverFor is CarryOver for a debt from Uncarried. It takes effect once for each desk, beside the heir's own.
func (w *Writer) CarryOverFor(desk Address, debt Debt, done func(Result)) {
	w.carryOver(&desk, debt, done)
}

func (w *Writer) carryOver(leaver *Address, debt Debt, done func(Result)) {
	if err := (Payment{To: debt.Wallet, Asset: debt.Asset, Amount: debt.Amount}).Check(); err != nil {
		done(refused(NoteID{}, err))
		return
	}
	message := Payment{To: debt.Wallet, Asset: debt.Asset, Memo: money.Carried{Amount: debt.Amount, Uncollected: debt.Uncollected, Notes: debt.Notes}.Memo()}
	if _, said := money.CarriedIn(message.Memo); !said || message.Check() != nil { // or it would be saved, and record no debt
		done(refused(NoteID{}, invalid(errors.New("a tally's notes were altered: make it again"))))
		return
	}
	w.submit([]Outgoing{{ID: upgrade.CarryID(leaver, debt), Payment: message}}, done)
}

// oweCarried records the debt, if a payment is the message of CarryOver.
func (d *draft) oweCarried(out Outgoing) error {
	if !strings.HasPrefix(out.ID, carryIDPrefix) {
		return nil
	}
	if d.account == nil || d.opaque || d.account.Index(out.To) >= 0 {
		return errCarryNeedsDesk
	}
	carried, _ := money.CarriedIn(out.Memo)
	upgrade.Carry(d, upgrade.CarriedFor(d.key.Address(), out.ID), Debt{Wallet: out.To, Asset: out.Asset, Amount: carried.Amount}, &d.Balances)
	return nil
}
