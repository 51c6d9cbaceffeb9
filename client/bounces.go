package client

import (
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// Operators send back each payment that waits for a closed chain, in a bounce. They cannot read it,
// but its payer can: the register has the salt that it was sealed with. It then counts as the closed desk's return.

const (
	reasonDeskLeft       = "the desk has left its account"
	reasonReturnCameBack = "this was sent back, but its payer has left its account"
	reasonBounceSealed   = "it brings back a payment to a desk that has left, which is read when it is received"
	reasonBounceLost     = "it brings back a payment to a desk that has left, which an earlier release made: it waits for the state folder that paid it"
)

// describeBounce returns what can be seen of a bounce without the register.
func describeBounce(bounce *Note) Incoming {
	note := Incoming{ID: bounce.ID, From: bounce.Stamp.Partition, Stamp: bounce.Stamp, Memo: []byte(reasonDeskLeft), Discarded: reasonBounceSealed}
	if paid, err := bounce.Bounced(); err == nil && paid.Stamp != nil {
		note.Returns = &Origin{Partition: paid.Stamp.Partition, Number: paid.Stamp.Number, Index: paid.Stamp.Index, Note: paid.ID}
	}
	return note
}

// openBounce completes what describeBounce made of a note. It runs outside the loop.
func (w *Writer) openBounce(bounce *Note, note *Incoming) {
	note.Discarded = reasonBounceLost
	if note.Returns == nil {
		return
	}
	var tags []byte
	w.inLoop(func() {
		delete(w.departures.asked, note.From)
		var err error
		tags, err = w.recorded(ledger.TagsKey(note.Returns.Number))
		if err != nil {
			w.core.Stop(err) // so that the note is not consumed unread
		}
	})
	paid, _ := bounce.Bounced() // describeBounce has read it
	content, err := seal.OpenOwn(w.client.net, w.key, paid, ledger.SaltOf(tags))
	if err != nil {
		var known bool
		content, known = w.recallOutput(note.Returns)
		if !known {
			return
		}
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
	}
}

// recallOutput finds an output in this folder's events. Earlier releases recorded no salt, so only those say what one held.
func (w *Writer) recallOutput(origin *Origin) (content seal.Content, known bool) {
	e, err := w.book.eventAfter(origin.Number - 1)
	if err != nil {
		return content, false
	}
	for _, out := range e.outputs() {
		if *out.id == origin.Note {
			return seal.Content{Asset: out.Asset, Amount: out.Amount, Route: out.route}, true
		}
	}
	return content, false
}

// mustWait reports a bounce whose amount is unknown. Consuming it would lose that money.
func (n *Incoming) mustWait() bool { return n.Stamp.IsBounce() && n.Discarded == reasonBounceLost }

// takeBounce books an opened bounce, and returns why it is not credited.
func (d *draft) takeBounce(note *Incoming) (reason string) {
	if note.Returns == nil {
		return d.keepRefused(note)
	}
	if key := ledger.HandedKey(note.Returns.Number, note.Returns.Index); d.get(key) != nil {
		d.set(key, nil)
	}
	switch {
	case note.Debts:
		return d.adoptDebts(note)
	case note.Amount == 0:
		return ""
	}
	return d.takeBack(note)
}

// keepRefused credits a payment that this key had sent back, since there is no one left to take it.
// A stranger's is still worth nothing here.
func (d *draft) keepRefused(note *Incoming) (reason string) {
	if !d.names(note) {
		return reasonUntrusted
	}
	reason = d.credit(note)
	if reason == "" && d.account == nil && !note.Payout {
		d.addBacking(note, note.Amount)
	}
	return reason
}
