package client

import "noterelay.example/noterelay/internal/format/ledger"

// Earlier releases recorded no debt to a key that the account lists, so that older money draws on a newer debt when it is spent.
// The debt then falls short of a real return, and no carry-over makes it up. The desk cannot tell this from a key that both spends
// and returns a payment. So the return waits until the desk lists that key or owes it as much.

// isOverdrawn reports a return that lacks only a debt, from a key that the account lists.
func (d *draft) isOverdrawn(note *Incoming) bool {
	origin := note.Returns
	if origin == nil || note.Amount == 0 || note.Discarded != "" || note.Declines() || !d.alreadySpent(note) {
		return false
	}
	if note.Stamp.IsBounce() || note.recalled || !d.isColleague(note.From) || !d.isFromBank(note) {
		return false
	}
	if origin.Partition != d.key.Address() {
		return note.afterDebtless
	}
	return d.wasPaid(note) && d.get(ledger.ReturnedKey(origin.Number, origin.Index)) == nil
}

// takesWordFor reports such a return whose sender could as well deposit what the debt lacks.
// A deposit never goes to a wallet, which might be that sender's own.
func (d *draft) takesWordFor(note *Incoming) bool {
	return d.isOverdrawn(note) && note.For == nil && d.isBank(note.Stamp.Partition)
}

// awaitsDebt reports a return that may be real, though the debt to its sender does not cover it.
func (d *draft) awaitsDebt(note *Incoming) bool {
	return (d.awaitsCarryOver(note) || d.isOverdrawn(note)) && !d.takesWordFor(note)
}

// closeOverdrawn takes what is left of the debt, for a return that is credited on its sender's word.
func (d *draft) closeOverdrawn(note *Incoming) {
	if d.takesWordFor(note) {
		d.setOwed(note.From, note.Asset, Amount{})
	}
}

// recallDebtless finds out from a hand-over's marks whether a note returns a payment with a debt that followed one without. It runs outside the loop.
func (w *Writer) recallDebtless(note *Incoming) {
	origin, account := note.Returns, w.account.Load()
	if origin == nil || account == nil || account.Index(note.From) < 0 {
		return
	}
	first, _ := ledger.DebtlessKey(origin.Partition, note.From, 0)
	key, bit := ledger.DebtlessKey(origin.Partition, note.From, origin.Number)
	earlier, err := w.book.register.NextKey(first, key)
	note.postponeOn(err)
	bits := sumIn(w.readRecord(key))
	note.afterDebtless = !hasBit(bits, bit) && (earlier != "" || bits.TrailingZeros() < int(bit))
}
