package client

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A payout leaves no debt, and a desk's tags are of no use to its heir. So a desk adds up what it
// has paid out to each bank, and hands that over. The heir takes back no more than the desk could have.
// Earlier releases kept no sums, so their payouts have sums of their own, which payouts.go makes as far as it can.

// addToSum adds to the Sum under a key.
func (d *draft) addToSum(key string, amount Amount) {
	var sum ledger.Sum
	d.load(key, &sum)
	d.set(key, codec.Encode(new(ledger.Sum(Amount(sum).AddWrap(amount)))))
}

// adoptSum takes in a record of an estate. A desk that pays out between two hand-overs says twice since when, and the first holds.
func (d *draft) adoptSum(key string, amount Amount) {
	var first ledger.Sum
	switch {
	case !ledger.IsPaidOutSinceKey(key) || !d.load(key, &first):
		d.addToSum(key, amount)
	case amount.Cmp(Amount(first)) < 0:
		d.set(key, codec.Encode(new(ledger.Sum(amount))))
	}
}

// payOut records a payout.
func (d *draft) payOut(bank Address, asset string, amount uint64) {
	if since := ledger.PaidOutSinceKey(d.key.Address()); d.get(since) == nil {
		d.addToSum(since, Amount{Lo: d.number})
	}
	d.addToSum(ledger.PaidOutKey(d.key.Address(), false, bank, asset), Amount{Lo: amount})
}

// isEarlier reports whether a transition comes before its desk began to add up its payouts, given the record of that.
func isEarlier(number uint64, since []byte) bool {
	var first ledger.Sum
	return codec.Decode(since, &first) != nil || number < first.Lo
}

// paidOutKey returns the key of the sum that holds the payout which a note returns.
func paidOutKey(note *Incoming, get func(key string) []byte) (key string, earlier bool) {
	payer := note.Returns.Partition
	earlier = isEarlier(note.Returns.Number, get(ledger.PaidOutSinceKey(payer)))
	return ledger.PaidOutKey(payer, earlier, note.From, note.Asset), earlier
}

// coversPayout reports whether an heir knows that the desk which has left made a payout, and has not got it back.
func (d *draft) coversPayout(note *Incoming) bool {
	var sum ledger.Sum
	key, earlier := paidOutKey(note, d.get)
	d.load(key, &sum)
	return Amount(sum).Cmp64(note.Amount) >= 0 || earlier && note.Stamp.IsBounce() // the operators vouch for a bounce
}

// A return that no sum covers counts as a deposit of the key that it came from: the bank, or an heir that wrote in the bank's place.
// That key has only its word to give, so it must be one that could as well deposit the amount.

// isFromBank reports a note that a key outside the account has paid in its own name, or as its desk's heir, or has left unconsumed.
func (d *draft) isFromBank(note *Incoming) bool {
	return d.fromOutside(note) && (note.From == note.Stamp.Partition || note.givenUp)
}

// isMarked reports whether a desk that has left has marked the bank whose payout a note returns.
func isMarked(note *Incoming, get func(key string) []byte) bool {
	return get(ledger.UnrecordedKey(note.Returns.Partition, note.From)) != nil
}

// mayBeUnrecorded reports a return for an heir that may be real, though no sum covers it.
// Earlier releases kept no record of a payout, nor of a debt to a key that the account lists.
func (d *draft) mayBeUnrecorded(note *Incoming) bool {
	if note.Payout {
		return isMarked(note, d.get) && !d.coversPayout(note)
	}
	return d.isColleague(note.From) && d.alreadySpent(note) && d.get(ledger.OutputKeyKey(note.Returns.Partition)) != nil
}

// couldDeposit reports whether a return that no sum covers is credited.
func (d *draft) couldDeposit(note *Incoming) bool {
	return d.isFromBank(note) && d.isBank(note.Stamp.Partition) && (note.Payout && !note.Stamp.IsBounce() || d.mayBeUnrecorded(note))
}

// awaitsListing reports a return that may be real, though no sum covers it. To credit it would let a key that
// this desk does not list deposit, and to consume it could lose the money. So it waits until the desk lists that key.
func (d *draft) awaitsListing(note *Incoming) bool {
	if note.Returns == nil || note.Returns.Partition == d.key.Address() || note.Amount == 0 || note.Discarded != "" || !d.isFromBank(note) {
		return false
	}
	return d.mayBeUnrecorded(note) && !d.couldDeposit(note)
}

// unpay takes a payment that has come back out of the debts or the payouts.
func (d *draft) unpay(note *Incoming) {
	if d.isUnowed(note) {
		if key := unowedKey(d.net, note); d.get(key) != nil { // the payer has one too, if it began a hand-over and stayed
			d.set(key, nil)
		}
		return
	}
	if !note.Payout {
		d.settle(note.From, note.Asset, note.Amount)
		return
	}
	var sum ledger.Sum
	key, _ := paidOutKey(note, d.get)
	if !d.load(key, &sum) {
		return
	}
	var left []byte
	if Amount(sum).Cmp64(note.Amount) > 0 {
		left = codec.Encode(new(ledger.Sum(Amount(sum).Sub64(note.Amount))))
	}
	d.set(key, left)
}
