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
	reasonStillOwed      = "this was sent back to a desk that has left, and is still owed to it"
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
	w.post(func() { delete(w.departures.asked, bounce.Stamp.Partition) })
	open := w.openOwnOutput
	note.Discarded = reasonBounceLost
	if note.Stamp.Inherited() {
		open, note.Discarded = w.openInherited, w.ifUnopened(bounce)
	}
	if note.Returns == nil {
		return
	}
	hadKey := w.readRecord(ledger.OutputKeyKey(note.Returns.Partition)) != nil
	content, known := open(bounce, note.Returns)
	if !known {
		w.leaveUnread(note, hadKey)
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
		w.addressToHeir(note, origin.Partition, content)
	}
}

// leaveUnread settles what becomes of a bounce that cannot be opened. It waits if its payer's key may yet come.
// A desk puts any other of its account's in suspense. A wallet waits for the state folder that paid.
func (w *Writer) leaveUnread(note *Incoming, hadKey bool) {
	account, payer := w.account.Load(), note.Returns.Partition
	if note.Discarded == reasonHeirWaits && !hadKey {
		mayCome, err := w.bequestMayCome(w.life, payer, account.ID(w.client.net))
		note.postponed = mayCome
		note.postponeOn(err)
	}
	if account != nil && !note.postponed && note.Discarded != reasonNotColleague {
		note.Discarded = reasonSuspended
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

// addressToHeir readies a bounced return for the heir of its payer, who has the record of that payment.
// Its sender is this key, or a desk whose heir this one is.
func (w *Writer) addressToHeir(note *Incoming, sender Address, returned seal.Content) {
	heir, err := w.successorOf(note.From)
	note.postponeOn(err)
	if err != nil || heir == nil || seal.CheckAddress(*heir) != nil {
		return
	}
	if _, named := parseStandIn(returned.Memo); !named && sender != w.key.Address() {
		returned.Memo = standIn{desk: sender, reason: returned.Memo}.memo()
	}
	note.resend = &Outgoing{Payment: Payment{To: *heir, Asset: returned.Asset, Amount: returned.Amount, Memo: returned.Memo}, Route: returned.Route}
}

// readRecord reads a record from outside the loop.
func (w *Writer) readRecord(key string) (value []byte) {
	w.inLoop(func() {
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
	salt := ledger.SaltOf(w.readRecord(ledger.TagsKey(origin.Number)))
	// Desks of earlier releases used their seeds, as wallets do.
	for _, key := range []seal.OutputKey{w.key.Seed(), seal.DeskOutputKey(w.client.net, w.key)} {
		if content, err := seal.OpenOutput(w.client.net, key, paid, salt); err == nil {
			return content, true
		}
	}
	out, known := w.book.storedOutput(origin)
	return seal.Content{Asset: out.Asset, Amount: out.Amount, Route: out.route}, known
}

// openInherited opens an output of a desk whose heir this one is.
func (w *Writer) openInherited(bounce *Note, origin *Origin) (content seal.Content, known bool) {
	key := w.readRecord(ledger.OutputKeyKey(origin.Partition))
	if len(key) != len(seal.OutputKey{}) { // only that record shows that the payer's money is this desk's
		return content, false
	}
	paid, salt, _ := bounce.Bounced() // describeBounce has read it
	// A thief may have left a stranger's key. A takeover that has no account yet only repeats earlier verdicts.
	if account := w.account.Load(); account != nil && paid.Stamp.Account != account.ID(w.client.net) {
		return content, false
	}
	content, err := seal.OpenOutput(w.client.net, seal.OutputKey(key), paid, salt[:])
	return content, err == nil
}

// mustWait reports a note that cannot be booked yet. Consuming it would lose its money.
func (n *Incoming) mustWait() bool {
	return n.postponed || n.Stamp.IsBounce() && n.Discarded == reasonBounceLost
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
func (d *draft) takeInherited(note *Incoming) (reason string) {
	switch {
	case d.alreadySpent(note):
		return reasonAlreadySpent
	case note.Payout && !d.coversPayout(note):
		return reasonNeverPaid
	case note.For != nil:
		d.refund(note)
		reason = reasonPassedOn
	default:
		if problem := d.credit(note); problem != "" {
			return problem
		}
	}
	d.unpay(note)
	return reason
}

// refund is passBack for an heir, in place of the desk that passed the money on.
func (d *draft) refund(note *Incoming) {
	wallet := note.For.Partition
	d.owe(wallet, note.Asset, note.Amount)
	memo := standIn{desk: note.Returns.Partition, payee: &note.From, reason: payeeSays(note)}.memo()
	d.payReturn(knownMoney, Outgoing{
		Payment: Payment{To: wallet, Asset: note.Asset, Amount: note.Amount, Memo: memo},
		Route:   Route{For: note.For, Whole: note.Whole},
	})
}

// takeInheritedReturn is takeBack for a payment of a desk whose heir this one is. Its tags did not come with it.
// But whoever is owed money may give that up, or have it paid to another, so the debt is proof enough. So is the sum of the payouts.
func (d *draft) takeInheritedReturn(note *Incoming) (reason string) {
	switch wallet := note.For; {
	case d.get(ledger.OutputKeyKey(note.Returns.Partition)) == nil:
		return reasonNeverPaid
	case !note.Payout && !d.owesSender(note):
		return reasonAlreadySpent
	case wallet != nil && seal.CheckAddress(wallet.Partition) != nil:
		return reasonBadPayee
	}
	return d.takeInherited(note)
}

// keepRefused credits a payment that this key had sent back, since its payer has left.
// A stranger's is still worth nothing here, so that goes on to the stranger's heir. The stranger
// may have named anyone, so the money does not become good by bouncing off a desk that this key trusts.
func (d *draft) keepRefused(note *Incoming) (reason string) {
	if note.PassTo != nil { // it was money that this desk owes, and the debt stands
		return reasonStillOwed
	}
	reason = reasonUntrusted
	if !note.sentOn && d.names(note) {
		reason = d.credit(note)
	}
	switch {
	case d.account != nil && isOverflow(reason): // it waits for room
	case reason != "" && note.resend != nil:
		d.needHeir()
		d.payReturn(strangersMoney, *note.resend)
	case reason == "" && d.account == nil && !note.Payout:
		d.addBacking(note, note.Amount)
	}
	return reason
}
