package money

import (
	"crypto/sha256"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// giveBack sends the answer to a note that was not credited. If its mailbox is full, operators
// would refuse the whole transition, so it waits in the register. So does one too many.
func (d *Draft) giveBack(cause *Note, to format.Address, why slip.Why, s slip.Slip) Verdict {
	_, isMoney := s.(*slip.Return)
	switch waits := d.facts.Full(to) || !d.facts.MayReturn(to, d.believes(cause)); {
	case !waits:
		d.send(to, s)
	case !d.isCourtesy(to, s):
		d.hold(to, cause.ID, s)
	case !isMoney && d.sum(CourtesyTable).Cmp64(maxCourtesies) >= 0:
		return Verdict{Outcome: Read, Why: why}
	default:
		d.hold(to, cause.ID, s)
		d.add(CourtesyTable, amount{Lo: 1})
	}
	return Verdict{Outcome: SentBack, Why: why}
}

// hold keeps an output until it can be sent. It takes the next free key, so that a second one for the same cause replaces nothing.
func (d *Draft) hold(to format.Address, cause format.NoteID, s slip.Slip) {
	for d.get(heldKey(to, cause)) != nil {
		cause = sha256.Sum256(cause[:])
	}
	d.put(heldKey(to, cause), &Held{to, s})
}

// maxCourtesies is how many a teller holds before it drops those that carry no money at all.
// Any stranger can cause one, and keep its own mailbox full for ever.
const maxCourtesies = 4096

// isCourtesy reports a teller's answer that neither carries nor states its treasury's money.
func (d *Draft) isCourtesy(to format.Address, s slip.Slip) bool {
	if _, declines := s.(*slip.Declined); declines && d.facts.Account.EverBank(to) { // which owes its customer that
		return false
	}
	r, isReturn := s.(*slip.Return)
	_, isAdvice := s.(*slip.Advice)
	return d.facts.isTeller() && !isAdvice && (!isReturn || r.Treasury != d.facts.Treasury)
}

// Release sends what is held under a key of the HeldTable, if it still is. The caller keeps the pace.
func (d *Draft) Release(key string) Verdict {
	return d.step(noteRoom, func() Verdict {
		held, found := load[Held](d, key)
		d.set(key, nil)
		advice, isAdvice := held.Slip.(*slip.Advice)
		isUnder := func(to format.Address) bool { return strings.HasPrefix(key, HeldTable+string(to[:])) }
		if !found || !isAdvice && !isUnder(held.To) || seal.CheckAddress(held.To) != nil {
			return Verdict{} // a thief's record must not stop the key that replaced the stolen one
		}
		if d.isCourtesy(held.To, held.Slip) {
			d.take(CourtesyTable, amount{Lo: 1})
		}
		if isAdvice {
			a := d.account(slip.WalletOf(held.To))
			a.stateIn(advice)
			advice.Entry = min(advice.Entry, advice.Number) // which only a thief's record exceeds
			held.To = a.mailbox(held.To)
			if !isUnder(held.To) { // the wallet has another key by now, whose mailbox may be full too
				d.tell(a, nil, *advice)
				return Verdict{Outcome: SentBack}
			}
		}
		d.send(held.To, held.Slip)
		return Verdict{Outcome: SentBack}
	})
}

// returned books the return of a payment of this key's, or of a desk whose heir it is.
func (d *Draft) returned(note *Note, r *slip.Return) Verdict {
	switch f := d.facts; {
	case r.Treasury != f.Treasury || r.By != f.Self && !f.inRoster(r.By):
		return because(Read, slip.NeverPaid)
	case f.isColleague(note.Stamp):
		d.accountFor(note, r)
		return d.undoPayment(r)
	case r.Trade != nil: // or a bank could pass the return of a payout off as a trade
		return because(Read, slip.NeverPaid)
	case r.Reason == slip.PayeeIsDesk && f.isForeign(note.Stamp.Account):
		return d.returnedDebt(note, r)
	case d.hasComeBack(r):
		return because(Read, slip.MayBeRepeat)
	case !d.takeBack(d.payoutKey(r.By, &r.Payment), note.From, r):
		return d.doubt(note, r, slip.NeverPaid)
	}
	d.noteComeBack(note, r)
	return d.undoPayout(note, r)
}

// undoPayout credits a payout that has come back. A desk does not take an outsider's word that it was
// a wallet's, or a bank could move all that the desk has paid it to one.
func (d *Draft) undoPayout(note *Note, r *slip.Return) Verdict {
	if d.facts.hasRemoved(note, r) {
		return d.suspendDisputed(r)
	}
	if f := d.facts; f.Account != nil && !f.isTeller() && r.Payer != r.By && !note.Tagged {
		return d.suspend(slip.WalletOf(r.Payer), r.Asset, amountOf(&r.Payment), slip.PayerUnproved)
	}
	return d.undoPayment(r)
}

// payoutKey returns the key of the sum that holds a payout. A teller has one for each wallet.
// A desk adds the few that it passes on for wallets to its own, as it did before there were tellers.
func (d *Draft) payoutKey(by format.Address, p *slip.Payment) string {
	if d.facts.isTeller() {
		by = p.Payer
	}
	return PayoutKey(slip.WalletOf(by), slip.WalletOf(p.Payee), p.Asset)
}

// takeBack takes an outsider's return out of the sum that it was paid, and reports whether it was as much.
// The outsider may have left its own treasury, and then its heir speaks for it.
func (d *Draft) takeBack(key string, from format.Address, r *slip.Return) bool {
	if d.sum(key).Cmp64(r.Amount) < 0 {
		return false
	}
	speaks := from == r.Payee || slices.Contains(d.ask(Need{Question: Heirs, Desk: r.Payee}).Heirs, from)
	if speaks && strings.HasPrefix(key, ledger.PaidOutPrefix) {
		d.flow(PaidBack, r.Payee, 0, r.Asset, amountOf(&r.Payment))
	}
	return speaks && d.take(key, amountOf(&r.Payment))
}

// awaitEstate has a note wait while a colleague's records, without which it would be dropped, may yet come.
func (d *Draft) awaitEstate(desk format.Address) {
	if desk != d.facts.Self {
		d.ask(Need{Question: EstateIn, Desk: desk})
	}
}

// ownerOf returns whose money a payment was, and whether it was paid out of suspense, here or by a desk whose heir this is.
func (d *Draft) ownerOf(r *slip.Return) (owner slip.Wallet, settled bool) {
	if r.Payer == r.By && !d.facts.isTeller() {
		d.awaitEstate(r.By)
	}
	owner, settled = load[slip.Wallet](d, settledKey(r.Ref))
	if settled && r.Payer == r.By {
		return owner, true
	}
	return slip.WalletOf(r.Payer), false
}

// isUnproved reports a leaver's payment that may have come out of suspense, since its estate did not say which had.
// What a teller passes on from the leaver's own account was no payment.
func (d *Draft) isUnproved(r *slip.Return) bool {
	return r.Payer == r.By && r.By != d.facts.Self && !d.facts.Account.IsTeller(r.Payee) && d.get(AllSettledRecord(r.By).Key) == nil
}

// undoPayment credits money that has come back to the books that it was taken from.
func (d *Draft) undoPayment(r *slip.Return) Verdict {
	f, payer, sum := d.facts, slip.WalletOf(r.Payer), amountOf(&r.Payment)
	owner, settled := d.ownerOf(r)
	if r.Trade == nil { // or each leg would have the archive searched
		d.undoRefund(r)
	}
	credited := true
	switch {
	case settled:
		return d.suspend(owner, r.Asset, sum, r.Reason)
	case f.isTeller():
		advice := slip.Advice{Event: slip.Returned, Ref: r.Ref, Party: r.Payee, Asset: r.Asset, Amount: ledger.Sum(sum), Why: r.Why}
		credited = r.By == f.Self && f.keeps(payer) && !f.Account.IsTeller(r.Payer) && d.creditAccount(d.account(payer), &r.Payer, advice)
	case f.Account == nil:
		sum = d.lessShortfall(r.Asset, sum)
		credited = d.credit(r.Asset, sum, ledger.MaxAssets)
	case d.isUnproved(r):
		return d.suspend(payer, r.Asset, sum, slip.Unproved)
	case r.Payer == r.By, f.inRoster(r.Payer) && d.isElder(r.Payer): // a debt to an elder would be void
		credited = d.credit(r.Asset, sum, ledger.MaxAssets)
	default: // a desk passed it on for a wallet, and must sweep it again
		d.add(debtKey(payer, r.Asset), sum)
		d.tellPayer(r)
	}
	if !credited {
		return d.suspend(payer, r.Asset, sum, slip.ManyAssets)
	}
	return Verdict{Credited, r.Why, Need{}}
}

// bounced books an output that a closed desk did not consume. It is this key's, or that of a desk whose heir this is.
func (d *Draft) bounced(note *Note) Verdict {
	paid, key := &note.Bounce.Paid, d.facts.OutputKey
	if paid.Account != d.facts.Treasury || paid.Partition != d.facts.Self && d.facts.Account == nil {
		return because(Read, slip.NeverPaid) // anyone can found a treasury, and name this key as an heir
	}
	if paid.Partition != d.facts.Self {
		inherited := d.get(ledger.OutputKeyKey(paid.Partition))
		if len(inherited) != len(key) {
			d.awaitEstate(paid.Partition)
			return because(Read, slip.Unreadable)
		}
		key = seal.OutputKey(inherited)
	}
	note.Slip = note.Bounce.Open(key)
	switch s := note.Slip.(type) {
	case *slip.Transfer:
		if s.Amount > 0 {
			back := &slip.Return{Treasury: paid.Account, By: paid.Partition, Payment: s.Payment, Why: slip.Why{Reason: slip.PayeeLeft}}
			return d.returned(note, back)
		}
	case *slip.Deposit:
		return d.undoDeposit(note.From, s.Ref, slip.Why{Reason: slip.PayeeLeft})
	case *slip.Return:
		return d.sendToHeir(note, s)
	case *slip.Advice: // a desk that has left cannot turn the credit down itself
		if d.isShutOut(note) {
			return because(Read, slip.ReplacedKey)
		}
		if d.evadesControls(note) {
			return because(Read, slip.Frozen)
		}
		defer d.meetForeign(note)
		if s.Event == slip.Credited && !s.Open && d.facts.keeps(slip.WalletOf(note.From)) {
			return d.undoCredit(note, &slip.Recall{Payer: s.Party, Payee: note.From, Ref: s.Ref}, nil)
		}
	case *slip.Estate:
		return d.inherit(paid, s)
	case nil:
		return because(Read, slip.Unreadable)
	}
	return because(Read, slip.PayeeLeft)
}

// payerNow returns where a payment goes back to. If another treasury's desk has left since, that is its heir, since
// nothing tells a bank to wait for the bounce. A stranger's payment is worth no question.
func (d *Draft) payerNow(note *Note) format.Address {
	f, treasury := d.facts, note.Stamp.Account
	if treasury == (format.Hash{}) || treasury == f.Treasury || !d.believes(note) || f.TrustsAsTeller(note.From) {
		return note.From
	}
	if heir, found := d.ask(Need{Question: Heirs, Desk: note.From}).openHeir(); found {
		return heir
	}
	return note.From
}

// openHeir returns the end of a line of heirs, if that can take a note.
func (line Answer) openHeir() (heir format.Address, found bool) {
	heir = line.last(heir)
	return heir, line.Yes && len(line.Heirs) > 0 && seal.CheckAddress(heir) == nil
}

// sendToHeir sends on a return that has bounced. Money that comes back to a desk which has left is its heir's.
func (d *Draft) sendToHeir(bounce *Note, r *slip.Return) Verdict {
	line := d.ask(Need{Question: Heirs, Desk: bounce.From})
	switch heir, found := line.openHeir(); {
	case found:
		return d.giveBack(bounce, heir, r.Why, r)
	case d.facts.Account != nil && r.Treasury == d.facts.Treasury:
		return d.suspend(slip.WalletOf(r.Payer), r.Asset, amountOf(&r.Payment), slip.NoHeir)
	}
	return because(Read, slip.NoHeir) // it was never this key's money
}

// tellPayer lets a wallet know that its earlier payment has come back, since the advice of a sweep names none.
func (d *Draft) tellPayer(r *slip.Return) {
	declined := &slip.Declined{Asset: r.Asset, Amount: r.Amount, Why: r.Why}
	copy(declined.Note[:], r.Ref[:])
	switch {
	case unusable(r.Payer) != slip.None:
	case d.facts.Full(r.Payer):
		d.hold(r.Payer, declined.Note, declined)
	default:
		d.send(r.Payer, declined)
	}
}
