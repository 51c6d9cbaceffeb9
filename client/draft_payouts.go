package client

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A payout leaves no debt, and a desk's tags are of no use to its heir. So a desk adds up what it
// has paid out to each bank, and hands that over. The heir takes back no more than the desk could have.

// addToSum adds to the Sum under a key.
func (d *draft) addToSum(key string, amount Amount) {
	var sum ledger.Sum
	d.load(key, &sum)
	d.set(key, codec.Encode(new(ledger.Sum(Amount(sum).AddWrap(amount)))))
}

// paidOut returns what a return's payer has paid out to its sender, and not got back. Earlier releases kept no record.
func (d *draft) paidOut(note *Incoming) (_ Amount, recorded bool) {
	var sum ledger.Sum
	recorded = d.load(ledger.PaidOutKey(note.Returns.Partition, note.From, note.Asset), &sum)
	return Amount(sum), recorded
}

// coversPayout reports whether an heir may take back a payout of the desk that has left.
func (d *draft) coversPayout(note *Incoming) bool {
	sum, recorded := d.paidOut(note)
	switch {
	case sum.Cmp64(note.Amount) >= 0:
		return true
	case note.Stamp.IsBounce() && !recorded: // the operators vouch for it
		return true
	}
	// A sender that this desk lists could as well deposit the amount.
	return note.For == nil && note.From == note.Stamp.Partition && d.keepsRecordOf(note.From) && d.lists(note.From)
}

// unpay takes a payment that has come back out of the debts or the payouts.
func (d *draft) unpay(note *Incoming) {
	if !note.Payout {
		d.settle(note.From, note.Asset, note.Amount)
		return
	}
	sum, recorded := d.paidOut(note)
	if !recorded {
		return
	}
	var left Amount // a record of nothing stays, or the next bounce would pass for an earlier release's
	if sum.Cmp64(note.Amount) > 0 {
		left = sum.Sub64(note.Amount)
	}
	d.set(ledger.PaidOutKey(note.Returns.Partition, note.From, note.Asset), codec.Encode((*ledger.Sum)(&left)))
}
