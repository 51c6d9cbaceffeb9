package client

import (
	"noterelay.example/noterelay/client/internal/upgrade"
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

// payOut records a payout.
func (d *draft) payOut(bank Address, asset string, amount uint64) {
	d.addToSum(ledger.PaidOutKey(d.key.Address(), bank, asset), Amount{Lo: amount})
}

// coversPayout reports whether an heir knows that the desk which has left made a payout, and has not got it back.
func (d *draft) coversPayout(note *Incoming) bool {
	return upgrade.CoversPayout(books{d}, note.Returns.Partition, note.From, note.Asset, note.Amount)
}

// unpay takes a payment that has come back out of the debts or the payouts.
func (d *draft) unpay(note *Incoming) {
	if note.Payout {
		upgrade.TakePayout(books{d}, note.Returns.Partition, note.From, note.Asset, note.Amount)
	} else {
		d.settle(note.From, note.Asset, note.Amount)
	}
}
