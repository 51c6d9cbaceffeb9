package client

import (
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// Operators send back each payment that waits for a closed chain, in a bounce. They cannot read it,
// but its payer can: the register has the salt that it was sealed with. It then counts as the closed desk's return.
// If the payer has closed too, the bounce goes on to its heir, who has the key of its outputs and its debts.

const (
	reasonDeskLeft       = "the desk has left its account"
	reasonReturnCameBack = "this was sent back, but its payer has left its account"
	reasonPaidAgain      = "a payment came back after the desk that had passed it on left its account"
	reasonBounceSealed   = "it brings back a payment to a desk that has left, which is read when it is received"
	reasonHeirWaits      = "it brings back a note for a desk that has left, and waits until its money can be passed on"
	reasonNotColleague   = "it brings back a payment of a desk that is not of this key's account"
	reasonBounceLost     = "it brings back a payment to a desk that has left, which an earlier release made: it waits for the state folder that paid it"
)

// describeBounce returns what can be seen of a bounce without the register.
func describeBounce(bounce *Note) Incoming {
	note := Incoming{ID: bounce.ID, From: bounce.Stamp.Partition, Stamp: bounce.Stamp, Memo: []byte(reasonDeskLeft), Discarded: reasonBounceSealed}
	if paid, _, err := bounce.Bounced(); err == nil && paid.Stamp != nil {
		note.Returns = &Origin{Partition: paid.Stamp.Partition, Number: paid.Stamp.Number, Index: paid.Stamp.Index, Note: paid.ID}
	}
	return note
}

// openBounce completes what describeBounce made of a note. It runs outside the loop.
func (w *Writer) openBounce(bounce *Note, note *Incoming) {
	open := w.openOwnOutput
	note.Discarded = reasonBounceLost
	if note.Stamp.Inherited() {
		open, note.Discarded = w.openInherited, w.ifUnopened(bounce)
	}
	if note.Returns == nil {
		return
	}
	content, known := open(bounce, note.Returns)
	if !known {
		return
	}
	origin := note.Returns
	note.Asset, note.Amount, note.Route, note.Discarded = content.Asset, content.Amount, content.Route, ""
	switch {
	case content.Route.Debts:
		note.Memo, note.Returns = content.Memo, origin
	case content.Route.Returns == nil:
		note.Returns = origin
	case !note.Declines(): // which stays a return, since a direct note brought no money
		note.Memo, note.Returns = []byte(reasonReturnCameBack), nil
		note.sentOn = content.Route.Returns.Partition != note.From
		w.addressToHeir(note, content)
	}
}

// ifUnopened returns the verdict on an inherited bounce that cannot be opened. Operators give one to whichever heir a desk
// names, and anyone can found an account. Only a colleague's key can still come, so a stranger's bounce must not wait for it.
func (w *Writer) ifUnopened(bounce *Note) (reason string) {
	paid, _, err := bounce.Bounced()
	account := w.account.Load()
	if err != nil || account == nil || paid.Stamp == nil || paid.Stamp.Account != account.ID(w.client.net) {
		return reasonNotColleague
	}
	return reasonHeirWaits
}

// addressToHeir readies a desk's bounced return for the heir of its payer, who has the debt for it.
func (w *Writer) addressToHeir(note *Incoming, returned seal.Content) {
	if w.account.Load() == nil || note.Stamp.Inherited() || returned.Route.Payout { // or the heir owes this key nothing
		return
	}
	heir, err := w.successorOf(note.From)
	if err != nil {
		note.Discarded = reasonHeirWaits
	} else if heir != nil && seal.CheckAddress(*heir) == nil {
		note.resend = &Outgoing{Payment: Payment{To: *heir, Asset: returned.Asset, Amount: returned.Amount, Memo: returned.Memo}, Route: returned.Route}
	}
}

// readForBounce reads a record from outside the loop.
func (w *Writer) readForBounce(bounce *Note, key string) (value []byte) {
	w.inLoop(func() {
		delete(w.departures.asked, bounce.Stamp.Partition)
		var err error
		value, err = w.recorded(key)
		if err != nil {
			w.core.Stop(err) // so that the note is not consumed unread
		}
	})
	return value
}

func (w *Writer) openOwnOutput(bounce *Note, origin *Origin) (content seal.Content, known bool) {
	paid, _, _ := bounce.Bounced() // describeBounce has read it
	salt := ledger.SaltOf(w.readForBounce(bounce, ledger.TagsKey(origin.Number)))
	// Desks of the last release used their seeds, as wallets do.
	for _, key := range []seal.OutputKey{w.key.Seed(), seal.DeskOutputKey(w.client.net, w.key)} {
		if content, err := seal.OpenOutput(w.client.net, key, paid, salt); err == nil {
			return content, true
		}
	}
	out, known := w.recallOutput(origin)
	return seal.Content{Asset: out.Asset, Amount: out.Amount, Route: out.route}, known
}

// openInherited opens an output of a desk whose heir this one is. A wallet's money must go
// on to that wallet, so it stays shut while that mailbox is full: operators would refuse the whole transition.
func (w *Writer) openInherited(bounce *Note, origin *Origin) (content seal.Content, known bool) {
	key := w.readForBounce(bounce, ledger.OutputKeyKey(origin.Partition))
	if len(key) != len(seal.OutputKey{}) { // only that record shows that the payer's money is this desk's
		return content, false
	}
	paid, salt, _ := bounce.Bounced() // describeBounce has read it
	// A thief may have left a stranger's key. A takeover that has no account yet only repeats earlier verdicts.
	if account := w.account.Load(); account != nil && paid.Stamp.Account != account.ID(w.client.net) {
		return content, false
	}
	content, err := seal.OpenOutput(w.client.net, seal.OutputKey(key), paid, salt[:])
	known = err == nil
	if wallet := content.Route.For; wallet != nil {
		w.inLoop(func() { known = !w.core.Now.Before(w.duties.blocked[wallet.Partition]) })
	}
	return content, known
}

// recallOutput finds an output in this folder's events. Earlier releases recorded no salt or no tag, so only those say what one held.
func (w *Writer) recallOutput(origin *Origin) (_ output, known bool) {
	e, err := w.book.eventAfter(origin.Number - 1)
	if err != nil {
		return output{}, false
	}
	for index, out := range e.outputs() {
		if *out.id == origin.Note && e.Number == origin.Number && index == int(origin.Index) {
			return out, true
		}
	}
	return output{}, false
}

// mustWait reports a bounce that cannot be booked yet. Consuming it would lose its money.
func (n *Incoming) mustWait() bool {
	return n.Stamp.IsBounce() && (n.Discarded == reasonBounceLost || n.Discarded == reasonHeirWaits)
}

// takeBounce books an opened bounce, and returns why it is not credited.
func (d *draft) takeBounce(note *Incoming) (reason string) {
	if note.Returns == nil {
		return d.keepRefused(note)
	}
	if key := ledger.HandedKey(note.Returns.Number, note.Returns.Index); !note.Stamp.Inherited() && d.get(key) != nil {
		d.set(key, nil)
	}
	switch {
	case note.Debts:
		return d.adoptEstate(note)
	case note.Amount == 0:
		return ""
	}
	return d.takeBack(note)
}

// takeInherited is takeBack for an heir. Operators pass a bounce on under one id, so it needs no record.
// A wallet would know a return only from the desk that it paid, so it gets its money as a new payment.
func (d *draft) takeInherited(note *Incoming) (reason string) {
	if d.alreadySpent(note) {
		return reasonAlreadySpent
	}
	if note.For != nil {
		wallet := note.For.Partition
		d.owe(wallet, note.Asset, note.Amount)
		d.relay(Outgoing{Payment: Payment{To: wallet, Asset: note.Asset, Amount: note.Amount, Memo: []byte(reasonPaidAgain)}})
		reason = reasonPassedOn
	} else if problem := d.credit(note); problem != "" {
		return problem
	}
	if !note.Payout {
		d.settle(note.From, note.Asset, note.Amount)
	}
	return reason
}

// takeInheritedReturn is takeBack for a payment of a desk whose heir this one is. Its tags did not come with it.
// But whoever is owed money may give that up, or have it paid to another, so the debt is proof enough.
func (d *draft) takeInheritedReturn(note *Incoming) (reason string) {
	switch wallet := note.For; {
	case note.Payout || d.get(ledger.OutputKeyKey(note.Returns.Partition)) == nil:
		return reasonNeverPaid
	case !d.owes(note.From, note.Asset, note.Amount):
		return reasonAlreadySpent
	case wallet != nil && seal.CheckAddress(wallet.Partition) != nil:
		return reasonBadPayee
	case wallet != nil && d.blocked(wallet.Partition):
		return reasonPayeeFull
	}
	return d.takeInherited(note)
}

// keepRefused credits a payment that this key had sent back, since there is no one left to take it.
// A stranger's is still worth nothing here, so a desk sends that on to the stranger's heir. The stranger
// may have named anyone, so the money does not become good by bouncing off a desk that this key trusts.
func (d *draft) keepRefused(note *Incoming) (reason string) {
	if note.sentOn || !d.names(note) {
		if note.resend != nil {
			d.payReturn(*note.resend)
		}
		return reasonUntrusted
	}
	reason = d.credit(note)
	if reason == "" && d.account == nil && !note.Payout {
		d.addBacking(note, note.Amount)
	}
	return reason
}
