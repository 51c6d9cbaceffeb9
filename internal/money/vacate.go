package money

import (
	"encoding/binary"
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A teller keeps no money for a key that can give no order, since nobody could ever move it.
// Its writer calls Vacate for each such key at its start, with each new roster, and after a step has changed that key's account.

// Orderless returns those keys, among the ones whose home this teller is.
func (f *Facts) Orderless() []format.Address {
	roster := f.Account.Roster()
	return slices.DeleteFunc(slices.Concat(roster.Left, roster.FormerBanks), func(key format.Address) bool { return !f.keeps(slip.WalletOf(key)) })
}

// Vacate empties the account of a desk that has left. The money goes to its last heir, or else to suspense, as a former bank's does.
// The outcome is Read if there was none, and NoRoom until the desk's chain is closed.
func (d *Draft) Vacate(key format.Address) Verdict {
	return d.step(paymentRoom, func() (verdict Verdict) {
		if d.facts.Account.IsFormerBank(key) {
			return d.suspendAccount(key, slip.FromBank)
		}
		if len(d.account(slip.WalletOf(key)).final()) == 0 {
			return verdict
		}
		line := d.ask(Need{Question: Heirs, Desk: key})
		if line.Yes && len(line.Heirs) == 0 {
			return Verdict{Outcome: NoRoom}
		}
		d.markElder(key) // which it may have left too soon to cause
		a := d.account(slip.WalletOf(key))
		verdict.Outcome = Paid
		for _, b := range slices.Clone(a.final()) {
			if d.debitAccount(a, b.Asset, b.Amount) {
				a.Number++
				verdict = d.passToHeir(key, line, a.Number, b)
			}
		}
		a.Swept = nil
		d.put(AccountKey(a.wallet), &a.Account)
		return verdict
	})
}

// suspendAccount moves all of an account to suspense, under its owner's name. The outcome is Read if it has nothing.
func (d *Draft) suspendAccount(key format.Address, reason slip.Reason) (verdict Verdict) {
	d.releaseEnded(key, reason)
	a := d.account(slip.WalletOf(key))
	a.Swept, a.Latest = nil, max(a.Latest, 1) // as after an order
	why := slip.Why{Reason: reason, Words: "this key is a wallet's no more, so the money went to its teller's suspense"}
	for _, b := range slices.Clone(a.Balances) {
		if !d.debitAccount(a, b.Asset, b.Amount) {
			continue
		}
		verdict = d.suspend(a.wallet, b.Asset, b.Amount, reason)
		d.enter(a, &key, slip.Advice{Event: slip.TakenBack, Party: d.facts.Self, Asset: b.Asset, Amount: ledger.Sum{Lo: b.Amount.Lo}, Why: why})
	}
	return verdict
}

// givesUpAccount reports the word of another treasury's desk that it had opened an account here. Operators vouch that it is one.
func (d *Draft) givesUpAccount(note *Note, r *slip.Recall) bool {
	own := note.Stamp != nil && r.Payer == note.From && r.Payee == note.From
	return own && d.facts.isForeign(note.Stamp.Account) && d.facts.keeps(slip.WalletOf(note.From)) && d.account(slip.WalletOf(note.From)).Holder != nil
}

// creditToTurnDown returns a credit from before such a desk's account was open, which can still go back to its payer.
// That holds only while nothing has left the account, or another payer's money would go in its place.
func (d *Draft) creditToTurnDown(r *slip.Recall) (credit unclaimed, _ slip.Reason) {
	key, _ := creditKeys(r)
	if d.account(slip.WalletOf(r.Payee)).Latest > 0 || codec.Decode(d.get(key), &credit) != nil || !d.facts.inRoster(credit.by) {
		return unclaimed{}, slip.Claimed
	}
	return credit, slip.None
}

// asksForOwnAccount reports how a recovered desk has its account paid to its balance. It asks by its chain, since only its first key can sign an order.
func (f *Facts) asksForOwnAccount(note *Note, r *slip.Recall) bool {
	return *r == slip.Recall{Payer: note.From, Payee: note.From} && f.isColleague(note.Stamp) && f.keeps(slip.WalletOf(note.From))
}

// payOwnAccount gives the orders in that desk's place.
func (d *Draft) payOwnAccount(desk format.Address) Verdict {
	for _, b := range d.account(slip.WalletOf(desk)).Balances {
		a := d.account(slip.WalletOf(desk))
		o := &slip.Order{Deadline: d.facts.Now, Payee: desk, Asset: b.Asset, Amount: lesser(b.Amount, amount{Lo: math.MaxUint64}).Lo}
		binary.BigEndian.PutUint64(o.Ref[:], uint64(a.Latest+1)<<16) // which no verdict has
		d.decide(a, desk, o)
	}
	if d.account(slip.WalletOf(desk)).Holder == nil { // so that a later sweep is advised
		return d.inquiry(&Note{From: desk}, new(slip.Inquiry))
	}
	return Verdict{}
}

// final returns the money that no payer can take back.
func (a *account) final() ledger.Balances {
	if a.Holder == nil {
		return a.Swept
	}
	return a.Balances
}

// passToHeir sends one balance on as a return to the desk, so that it follows the line of heirs as any return does.
func (d *Draft) passToHeir(desk format.Address, line Answer, entry uint64, b ledger.Balance) Verdict {
	heir := line.last(desk)
	if !line.Yes || b.Amount.Hi > 0 || d.facts.Full(heir) || d.facts.Account.IsTeller(heir) {
		return d.suspend(slip.WalletOf(desk), b.Asset, b.Amount, slip.NoHeir)
	}
	back := &slip.Return{
		Treasury: d.facts.Treasury, By: desk, Payment: slip.Payment{Payer: desk, Payee: d.facts.Self, Asset: b.Asset, Amount: b.Amount.Lo},
		Why: slip.Why{Reason: slip.PayeeLeft, Words: "it was in the account of a desk that has left"},
	}
	binary.BigEndian.PutUint64(back.Ref[8:], entry)
	d.send(heir, back)
	return Verdict{Outcome: Paid}
}

// last returns the end of a desk's line of heirs.
func (line Answer) last(desk format.Address) format.Address {
	return append([]format.Address{desk}, line.Heirs...)[len(line.Heirs)]
}
