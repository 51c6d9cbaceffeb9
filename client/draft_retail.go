package client

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// Nobody can believe a wallet's own balance, since only the wallet writes it. So a desk
// records what it has paid each wallet, and the wallet spends that money through that desk.
// Each figure has one writer, so no two payments can both spend it, whatever the wallet runs.

const (
	reasonPassedOn   = "it was passed on"
	reasonNotOwed    = "the desk owes the sender only " // and the amount, which the wallet reads
	reasonPayeeSays  = "the address that was paid sent it back: "
	reasonBadPayee   = "the address to pay is not a usable key"
	reasonPayeeLeft  = "the desk to pay has left the account"
	reasonPayeeFull  = "the mailbox of the address to pay is full"
	reasonMemoTooBig = "the operators' disks are too full for so long a memo"
)

// keepsRecordOf reports whether this is a desk, and the address is outside its account.
func (d *draft) keepsRecordOf(a Address) bool {
	return d.account != nil && !d.opaque && !d.isColleague(a)
}

func (d *draft) owed(wallet Address, asset string) Amount {
	var sum ledger.Sum
	if !d.load(ledger.OwedKey(wallet, asset), &sum) {
		return Amount{}
	}
	return Amount(sum)
}

func (d *draft) setOwed(wallet Address, asset string, sum Amount) {
	var value []byte
	if !sum.IsZero() {
		value = codec.Encode((*ledger.Sum)(&sum))
	}
	d.set(ledger.OwedKey(wallet, asset), value)
}

func (d *draft) owes(wallet Address, asset string, amount uint64) bool {
	return d.account != nil && !d.opaque && d.owed(wallet, asset).Cmp64(amount) >= 0
}

// owe records a desk's payment to a wallet, or to a key that may yet be one.
func (d *draft) owe(wallet Address, asset string, amount uint64) {
	if amount > 0 && d.account != nil && !d.opaque && !d.hasJoined(wallet) {
		delete(d.cleared, wallet)
		d.setOwed(wallet, asset, d.owed(wallet, asset).AddWrap64(amount))
	}
}

// oweOrPayOut is owe, except for a bank. Money comes in from that, and leaves for good by going back to it.
func (d *draft) oweOrPayOut(to Address, asset string, amount uint64) (payout bool) {
	payout = amount > 0 && d.keepsRecordOf(to) && d.isBank(to)
	if payout {
		d.payOut(to, asset, amount)
	} else {
		d.owe(to, asset, amount)
	}
	return payout
}

// settle undoes owe, for an amount that the desk owes.
func (d *draft) settle(wallet Address, asset string, amount uint64) {
	if d.owes(wallet, asset, amount) {
		d.setOwed(wallet, asset, d.owed(wallet, asset).Sub64(amount))
	}
}

// redeem spends what the desk owes a note's sender: it credits the note, or passes it on.
// It returns why the note is not credited.
func (d *draft) redeem(note *Incoming, memo []byte) (reason string) {
	payee := *note.PassTo
	switch unpayable := d.whyUnpayable(payee, note.Amount); {
	case d.account.EverBank(note.From):
		return reasonNotOwed + "0"
	case !d.owesSender(note):
		return reasonNotOwed + d.owed(note.From, note.Asset).String()
	case payee == d.key.Address():
		reason = d.credit(note)
		if reason == "" {
			d.settle(note.From, note.Asset, note.Amount)
		}
		return reason
	case seal.CheckAddress(payee) != nil:
		return reasonBadPayee
	case unpayable != "":
		return unpayable
	case d.blocked(payee):
		return reasonPayeeFull
	case d.lowDisks && len(memo) > lowDiskSize/2:
		return reasonMemoTooBig
	}
	d.settle(note.From, note.Asset, note.Amount)
	payout := d.oweOrPayOut(payee, note.Asset, note.Amount)
	d.relay(Outgoing{
		Payment: Payment{To: payee, Asset: note.Asset, Amount: note.Amount, Memo: memo},
		Route:   Route{For: note.origin(), Whole: note.Whole, Payout: payout},
	})
	note.Memo = nil // it is not for this desk's software
	return reasonPassedOn
}

// passBack gives a wallet its money again, after the address that it paid has returned it.
func (d *draft) passBack(note *Incoming) {
	payee := note.From
	d.owe(note.For.Partition, note.Asset, note.Amount)
	d.giveBack(note, knownMoney, Route{Returns: note.For, PassTo: &payee, Whole: note.Whole}, payeeSays(note))
}

// payeeSays returns the reason that a wallet gets. It is never the payee's words alone, which could pass for the desk's.
func payeeSays(note *Incoming) []byte {
	reason := append([]byte(reasonPayeeSays), note.Memo...)
	return reason[:min(len(reason), ledger.MaxReason)]
}

// A Part is one note of a wallet's payment. It goes to a desk that owes the wallet money, and that desk pays the recipient.
type Part struct {
	Via    Address
	Amount uint64
	NoteID NoteID
}
