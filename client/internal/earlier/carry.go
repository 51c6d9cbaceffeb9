package earlier

import (
	"errors"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// CarryOver sweeps to a wallet's home an amount which the desk paid it under the first release, and tells the wallet.
// It debits nothing, so a wrong amount makes money: get it from Unspent. It takes effect once for a wallet and an asset,
// and a repeat with another amount is ErrKeyReused. It calls done as PayAsync does.
func CarryOver(w *partition.Writer, debt upgrade.Debt, done func(api.Result)) {
	carryOver(w, nil, debt, done)
}

// CarryOverFor is CarryOver for a debt from Uncarried. It takes effect once for each desk, beside the heir's own.
func CarryOverFor(w *partition.Writer, desk format.Address, debt upgrade.Debt, done func(api.Result)) {
	carryOver(w, &desk, debt, done)
}

func carryOver(w *partition.Writer, leaver *format.Address, debt upgrade.Debt, done func(api.Result)) {
	if err := (api.Payment{To: debt.Wallet, Asset: debt.Asset, Amount: debt.Amount}).Check(); err != nil {
		done(api.RefusalError(format.NoteID{}, err))
		return
	}
	message := api.Payment{To: debt.Wallet, Asset: debt.Asset, Memo: money.Carried{Amount: debt.Amount, Uncollected: debt.Uncollected, Notes: debt.Notes}.Memo()}
	if _, said := money.CarriedIn(message.Memo); !said || message.Check() != nil { // or it would be saved, and record no debt
		done(api.RefusalError(format.NoteID{}, api.Invalid(errors.New("a tally's notes were altered: make it again"))))
		return
	}
	w.Submit([]api.Outgoing{{ID: upgrade.CarryID(leaver, debt), Payment: message}}, done)
}

// MustNotCommit reports a transition by which that release credits a desk's payment to a wallet's own
// balance. It must not commit late: a tally may have found the payment uncollected, and the carry-over would then
// leave that money there, besides moving it to the wallet's account.
func (*migrator) MustNotCommit(e *api.Event) bool {
	credited := func(n api.Incoming) bool { return n.Discarded == "" && !n.Direct() && n.Stamp.Account != format.Hash{} }
	return api.ExtrasOf(e).FirstRelease && e.Account == format.Hash{} && slices.ContainsFunc(e.Received, credited)
}

var errCarryNeedsDesk = errors.New("only a desk can carry a balance over, and only to a key outside its account")

// BookPayment records the debt, if a payment is the message of CarryOver.
func (*migrator) BookPayment(d *booking.Draft, out api.Outgoing) error {
	if !strings.HasPrefix(out.ID, money.CarryIDPrefix) {
		return nil
	}
	if d.Account == nil || d.Opaque || d.Account.Index(out.To) >= 0 {
		return errCarryNeedsDesk
	}
	carried, _ := money.CarriedIn(out.Memo)
	upgrade.Carry(d, upgrade.CarriedFor(d.Key.Address(), out.ID), upgrade.Debt{Wallet: out.To, Asset: out.Asset, Amount: carried.Amount}, &d.Balances)
	return nil
}
