package client

import (
	"errors"
	"strings"

	"noterelay.example/noterelay/client/internal/upgrade"
)

const carryIDPrefix = upgrade.CarryIDPrefix

var errCarryNeedsDesk = errors.New("only a desk can carry a balance over, and only to a key outside its account")

// CarryOver records that a desk owes a wallet an amount which it paid under the first release, and tells the wallet.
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
	message := Payment{To: debt.Wallet, Asset: debt.Asset, Memo: upgrade.CarryMemo(debt.Amount)}
	w.submit([]Outgoing{{ID: upgrade.CarryID(leaver, debt), Payment: message}}, done)
}

// oweCarried records the debt, if a payment is the message of CarryOver.
func (d *draft) oweCarried(out Outgoing) error {
	if !strings.HasPrefix(out.ID, carryIDPrefix) {
		return nil
	}
	if !d.keepsRecordOf(out.To) {
		return errCarryNeedsDesk
	}
	amount, _ := upgrade.CarriedIn(out.Memo)
	upgrade.Carry(books{d}, upgrade.CarriedFor(d.key.Address(), out.ID), Debt{Wallet: out.To, Asset: out.Asset, Amount: amount}, &d.Balances)
	return nil
}

// readMessage lets a wallet learn of a debt that was carried over. It adds nothing to the balance.
//
// A desk that the wallet names is believed in full. The wallet may have counted some of that debt already, if it collected an
// earlier payment after its upgrade. A share that is too large costs at most one return, which corrects it. One that is too small strands money.
// A stranger backs only what nobody else does, or it could have the wallet's payments sent its way.
func (d *draft) readMessage(note *Incoming) {
	if d.account != nil || !note.byDesk() || !d.names(note) && d.policy != nil && !d.policy.Anyone {
		return
	}
	carried, said := upgrade.CarriedIn(note.Memo)
	if !said {
		return
	}
	if d.names(note) {
		d.recordOverlap(note)
		d.addBacking(note, carried)
		return
	}
	held, backed := d.Balances.Of(note.Asset), total(d.backing(note.Asset))
	if held.Cmp(backed) <= 0 {
		return
	}
	if unbacked := held.Sub(backed); unbacked.Cmp64(carried) < 0 {
		carried = unbacked.Lo
	}
	d.addBacking(note, carried)
}
