package money

import (
	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Note is one note of the mailbox, opened. One that cannot be read has no Slip, no Plain and no Bounce.
type Note struct {
	ID    format.NoteID
	Stamp *format.Stamp
	From  format.Address // that signed it, or the closed desk that it bounced off
	Slip  slip.Slip
	// Plain is what a plain direct note says, or an output of an earlier release, or such an output that has bounced.
	Plain  *seal.Content
	Bounce *Bounce
	// Enclosed is the memo in the enclosure of a transfer to this key.
	Enclosed []byte
	// Tagged says that the chain's old tags show the earlier payment that this note returns, and that it has not come back yet.
	Tagged bool
	// MayBeEarly says that a teller may not have been given all the notes that were saved before this one was sent.
	MayBeEarly bool
	// Doubt, if set, judges a return that no debt or sum covers, from what else is known of earlier releases. It says
	// Credited if the return is proved, Suspended if it has kept that for a person, and otherwise Read. It may edit the draft.
	Doubt func() Outcome

	// An application may judge a deposit or a payment to its own key, in place of the policy.
	// The caller refuses a direct note of a desk's key that was replaced.
	Accepted bool
	Refusal  slip.Why

	mandate *slip.Mandate // that the Slip came in. From is then its wallet.
}

// A Bounce is an output that the operators have sent back.
type Bounce struct {
	Paid format.Stamp
	// Open returns the output's slip, or nil. Which key it takes depends on the register.
	Open func(seal.OutputKey) slip.Slip
	// Earlier is the output itself, if it holds no slip. Operators give its Salt only to an heir.
	Earlier *format.Note
	Salt    format.Salt
}

// Book applies the rules to one note.
func (d *Draft) Book(note *Note) Verdict {
	note.Refusal.Words = clip(note.Refusal.Words) // or the return would be malformed, and its money lost
	limit := noteRoom
	if d.facts.isTeller() {
		limit = orderRoom
	}
	d.noteTime = slip.At(note.ID.Time())
	defer func() { d.noteTime = 0 }()
	return d.step(limit, func() Verdict {
		d.awaitPrices(note)
		verdict := d.book(note)
		d.flowsIn(note) // second, since booking opens a bounce
		d.keepParcel(note)
		return verdict
	})
}

// clip cuts a text to what a slip.Why holds.
func clip[T string | []byte](text T) T { return codec.Clip(text, ledger.MaxReason) }

func (d *Draft) book(note *Note) Verdict {
	if m, is := note.Slip.(*slip.Mandate); is {
		return d.mandated(note, m)
	}
	if q, asks := note.Slip.(*slip.Question); asks { // which moves nothing, so a desk signs it with its first key
		return d.question(note, q)
	}
	if l, asks := note.Slip.(*slip.Look); asks { // likewise
		return d.look(note, l)
	}
	if r, is := note.Slip.(*slip.Recall); is && d.isLeavers(note, r) {
		return d.undoCredit(note, r, &note.From)
	}
	switch {
	case note.Plain != nil && note.Stamp != nil:
		return d.bookEarlier(note)
	case note.Plain != nil:
		return d.deposit(note)
	case note.Bounce != nil:
		return d.bounced(note)
	case note.Refusal.Reason == slip.ReplacedKey: // a thief's order must not even use up its id
		return Verdict{Why: note.Refusal}
	}
	switch s := note.Slip.(type) {
	case *slip.Order:
		return d.order(note, s)
	case *slip.Inquiry:
		return d.inquiry(note, s)
	case *slip.Check:
		return d.check(note, s)
	case slip.Deal:
		return d.dealt(note, s)
	case *slip.List:
		return d.listed(note, s)
	case *slip.Cancel:
		return d.cancel(note, s)
	case *slip.Offers, *slip.Report:
		return Verdict{}
	case *slip.Control:
		return d.control(note.From, s)
	case *slip.StaffControl:
		return d.staffControl(note.From, s)
	case *slip.Allowance:
		return d.allowance(note.From, s)
	case *slip.Deposit:
		return d.deposited(note, s)
	case *slip.Settlement:
		return d.settlement(note, s)
	case *slip.Transfer:
		return d.transfer(note, s)
	case *slip.Return:
		return d.returned(note, s)
	case *slip.Advice:
		return d.advised(note, s)
	case *slip.Recall:
		if s.Payee == note.From && d.isShutOut(note) {
			return because(Read, slip.ReplacedKey)
		}
		if s.Payee == note.From && d.evadesControls(note) {
			return because(Read, slip.Frozen)
		}
		if d.facts.asksForOwnAccount(note, s) {
			return d.payOwnAccount(note.From)
		}
		if d.givesUpAccount(note, s) {
			return d.suspendAccount(note.From, slip.PayeeIsDesk)
		}
		return d.recall(note, s)
	case *slip.Denial:
		return d.denied(note, s)
	case *slip.Declined:
		return d.declined(note, s)
	case *slip.Sweep:
		return d.swept(note, s)
	case *slip.Estate:
		return d.inherit(note.Stamp, s)
	}
	return because(Read, slip.Unreadable)
}

// deposit books a plain direct note. That debited nobody, so its sender is only told if it is not credited.
func (d *Draft) deposit(note *Note) Verdict {
	plain := note.Plain
	if plain.Amount == 0 {
		return Verdict{}
	}
	why := slip.Why{Reason: slip.DeskDirect}
	if !d.facts.inRoster(note.From) || note.Accepted && note.From == d.facts.Self {
		why = d.accept(note, plain.Asset, plain.Amount)
	}
	if why.Reason == slip.None {
		return Verdict{Outcome: Credited}
	}
	return d.decline(note, why)
}

func (d *Draft) decline(note *Note, why slip.Why) Verdict {
	return d.giveBack(note, note.From, why, &slip.Declined{Note: note.ID, Asset: note.Plain.Asset, Amount: note.Plain.Amount, Why: why})
}

// transfer books a payment to this key, or to a wallet whose home it is.
func (d *Draft) transfer(note *Note, t *slip.Transfer) Verdict {
	why := slip.Why{Reason: slip.Misrouted}
	switch {
	case t.Amount == 0 && (t.Payer != note.From || t.Payee != d.facts.Self): // nobody passes a message on
		return because(Read, slip.Unreadable)
	case t.Amount == 0:
		return d.message(note.Stamp, t.Asset, t.Memo)
	case t.Payer != note.From && note.Stamp.Account == format.Hash{}: // only a member keeps another's money
		why.Reason = slip.Untrusted
	case d.wasSentBack(note, t):
		why.Reason = slip.TurnedDown
	case t.Payee == d.facts.Self:
		if d.mayHaveReturned(note) {
			d.ask(Need{Question: RowsIn})
		}
		why = d.acceptTransfer(note, t)
		if why.Reason == slip.None {
			d.recordPayout(note, t)
		}
	case d.facts.Account.EverBank(t.Payee):
		why.Words = "the address has become a bank's, and was paid as a wallet: pay it again"
	case d.facts.isColleague(note.Stamp) && d.facts.keeps(slip.WalletOf(t.Payee)):
		why.Reason = d.creditWallet(note.From, t)
	}
	if why.Reason == slip.None {
		return Verdict{Outcome: Credited}
	}
	return d.giveBack(note, d.payerNow(note), why, &slip.Return{Treasury: note.Stamp.Account, By: note.From, Payment: t.Payment, Why: why})
}

// accept credits a note's amount to this key's own balance, or returns why not.
func (d *Draft) accept(note *Note, asset string, sum uint64) slip.Why {
	named, assets := d.believes(note), ledger.MaxOpenAssets // strangers must leave room for the others
	if named {
		assets = ledger.MaxAssets
	}
	switch {
	case note.Refusal.Reason != slip.None:
		return note.Refusal
	case d.facts.isTeller(), d.facts.Account.IsFormerBank(note.From), !named && !note.Accepted && (!d.facts.Policy.Anyone || d.facts.Account.IsBank(note.From)):
		return slip.Why{Reason: slip.Untrusted}
	case !d.credit(asset, uint128.From64(sum), assets):
		return slip.Why{Reason: slip.ManyAssets}
	case !d.facts.isColleague(note.Stamp):
		d.flow(Deposited, note.From, 0, asset, uint128.From64(sum))
	}
	return slip.Why{}
}

// believes reports whether a note is from a member of a treasury that this key trusts, from a bank, or from a listed sender.
func (d *Draft) believes(note *Note) bool {
	f, trusted := d.facts, false
	if f.Account == nil && note.Stamp != nil {
		_, trusted = f.Trusted[note.Stamp.Account]
	}
	// A bank's own balance is what was paid out to it, so a payment from that is no deposit.
	deposits := note.Stamp == nil || note.Stamp.Account != format.Hash{}
	if _, is := note.Slip.(*slip.Deposit); is {
		return f.Account.IsBank(note.From)
	}
	return trusted || f.isColleague(note.Stamp) || deposits && f.Account.IsBank(note.From) || f.lists(note.From)
}
