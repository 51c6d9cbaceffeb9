package money

import (
	"crypto/sha256"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A bank's own books: the deposits that it makes, and the payouts that it settles or returns.

// BankTable has a bank's records of those, and a desk's of deposits and settlements. Each is written once.
const BankTable = "P"

const payoutPrefix = BankTable + "p"

// PayoutRecordKey holds the Payout that a note has brought.
func PayoutRecordKey(note format.NoteID) string { return payoutPrefix + string(note[:]) }

func returnedKey(payout format.NoteID) string { return BankTable + "r" + string(payout[:]) }

func madeKey(deposit slip.Ref) string { return BankTable + "d" + string(deposit[:]) }

func declinedKey(deposit slip.Ref) string { return BankTable + "x" + string(deposit[:]) }

// SettlementKey is in a desk's register once a bank has settled that payout.
func SettlementKey(p slip.Payment) string {
	digest := sha256.Sum256(codec.Encode(&p))
	return BankTable + "s" + string(digest[:16])
}

// A Payout is a treasury's payment that a bank has credited.
type Payout struct {
	Treasury format.Hash
	By       format.Address // the member that sent it
	slip.Payment
}

// Code implements codec.Value.
func (p *Payout) Code(c *codec.Coder) {
	p.Treasury.Code(c)
	p.By.Code(c)
	p.Payment.Code(c)
}

// PayoutIn returns the payout that an edit records, and the id of its note. It is nil for any other edit.
func PayoutIn(key string, value []byte) (*Payout, format.NoteID) {
	note, is := strings.CutPrefix(key, payoutPrefix)
	if !is || len(note) != len(format.NoteID{}) {
		return nil, format.NoteID{}
	}
	if p := new(Payout); codec.Decode(value, p) == nil {
		return p, format.NoteID([]byte(note))
	}
	return nil, format.NoteID{}
}

// recordPayout follows the credit of a transfer.
func (d *Draft) recordPayout(note *Note, t *slip.Transfer) {
	if d.facts.Bank && note.Stamp.Account != (format.Hash{}) {
		d.put(PayoutRecordKey(note.ID), &Payout{note.Stamp.Account, note.From, t.Payment})
	}
}

// Deposit makes one. It goes to a mailbox, which is the payee's if that is a desk, and otherwise its home's.
// The caller makes each id once.
func (d *Draft) Deposit(p Payment, mailbox format.Address) Verdict {
	return d.whole(func() slip.Reason {
		if reason := d.Spend(p.Asset, p.Amount, ledger.Sum{Lo: p.Amount}); reason != slip.None {
			return reason
		}
		made := slip.Payment{Payer: d.facts.Self, Payee: p.To, Ref: p.Ref, Asset: p.Asset, Amount: p.Amount}
		if d.get(madeKey(p.Ref)) == nil {
			d.put(madeKey(p.Ref), &mailbox)
		}
		d.output(mailbox, &slip.Deposit{Transfer: slip.Transfer{Payment: made, Memo: p.Memo}})
		return slip.None
	})
}

// undoDeposit is Refused the first time that the mailbox of a deposit says that it was not credited. Nobody else is
// believed: its payee knows the Ref too, and would have the money both here and at the bank.
func (d *Draft) undoDeposit(from format.Address, ref slip.Ref, why slip.Why) Verdict {
	mailbox, made := load[format.Address](d, madeKey(ref))
	if !made || mailbox != from || d.get(declinedKey(ref)) != nil {
		return Verdict{Why: why}
	}
	d.set(declinedKey(ref), []byte{1})
	return Verdict{Outcome: Refused, Why: why}
}

// declined books the word that a direct note or a deposit was not credited.
func (d *Draft) declined(note *Note, s *slip.Declined) Verdict {
	if d.facts.Account != nil || slip.Ref(s.Note[len(slip.Ref{}):]) != (slip.Ref{}) {
		return Verdict{Why: s.Why}
	}
	return d.undoDeposit(note.From, slip.Ref(s.Note[:]), s.Why)
}

// openPayout returns a payout that has not been returned, or why there is none.
func (d *Draft) openPayout(note format.NoteID) (Payout, slip.Reason) {
	payout, found := load[Payout](d, PayoutRecordKey(note))
	switch {
	case !found:
		return payout, slip.NoSuchPayout
	case d.get(returnedKey(note)) != nil:
		return payout, slip.BankReturned
	}
	return payout, slip.None
}

// SettlePayout tells the member that sent a payout that the bank has paid it outside.
func (d *Draft) SettlePayout(note format.NoteID) Verdict {
	return d.whole(func() slip.Reason {
		payout, reason := d.openPayout(note)
		if reason == slip.None && d.hasRebooked() && d.get(survivorKey(payout.Ref, true)) != nil {
			return slip.BankReturned // by a lost transition
		}
		if reason == slip.None {
			d.output(payout.By, &slip.Settlement{Payment: payout.Payment})
		}
		return reason
	})
}

// ReturnPayout gives a payout back, once. It may have been settled, since a transfer can fail days later.
func (d *Draft) ReturnPayout(note format.NoteID, words string) Verdict {
	return d.whole(func() slip.Reason {
		payout, reason := d.openPayout(note)
		if reason != slip.None {
			return reason
		}
		if !d.debitedByRebooking(&payout.Payment) && !d.debit(payout.Asset, amountOf(&payout.Payment)) {
			return slip.LowBalance
		}
		d.set(returnedKey(note), []byte{1})
		// If a recovery has lost an earlier one, this goes all the same: see hasComeBack.
		d.output(d.payerNow(&Note{From: payout.By, Stamp: &format.Stamp{Account: payout.Treasury}}), &slip.Return{
			Treasury: payout.Treasury, By: payout.By, Payment: payout.Payment,
			Why: slip.Why{Reason: slip.BankReturned, Words: clip(words)},
		})
		return slip.None
	})
}

// debitedByRebooking reports a payout whose return has survived a recovery, and has left the balance as a survivor.
func (d *Draft) debitedByRebooking(p *slip.Payment) bool {
	return d.hasRebooked() && !d.causedSurvivor(p, true) && d.get(survivorKey(p.Ref, true)) != nil
}

// settlement books a bank's word that it has settled a payout of this member's. Its verdict has a reason unless that
// is believed. A teller passes it on to the wallet.
func (d *Draft) settlement(note *Note, s *slip.Settlement) Verdict {
	f := d.facts
	switch {
	case f.Account == nil || note.From != s.Payee || !f.PaysOutTo(note.From):
		return because(Read, slip.Untrusted)
	case d.sum(d.payoutKey(f.Self, &s.Payment)).Cmp64(s.Amount) < 0:
		return because(Read, slip.NoSuchPayout)
	case f.isTeller() && s.Payer == f.Self: // out of suspense, so no account has it
	case f.isTeller():
		d.enter(d.account(slip.WalletOf(s.Payer)), nil, slip.Advice{
			Event: slip.Settled, Ref: s.Ref, Party: s.Payee, Asset: s.Asset, Amount: ledger.Sum{Lo: s.Amount},
		})
	case d.get(SettlementKey(s.Payment)) == nil:
		d.set(SettlementKey(s.Payment), []byte{1})
	}
	return Verdict{}
}
