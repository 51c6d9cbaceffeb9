package client

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

const (
	reasonNeverPaid     = "it returns a payment that this key did not make"
	reasonReturnedTwice = "it returns a payment that has already come back"
	reasonAlreadySpent  = "it returns a payment whose money its sender has already spent"
	reasonDeclined      = "it says that a direct note was not credited"
)

// sendBack returns an uncredited amount to its sender. A direct note debited nobody, so its return
// only tells the sender. A note that cannot be opened has no amount, and a return must not bounce.
func (d *draft) sendBack(note *Incoming) {
	if note.Amount == 0 || note.Returns != nil || note.PassedOn() || note.Stamp.IsBounce() || d.opaque {
		return
	}
	if note.byDesk() && note.Stamp.Account != d.accountID {
		d.needHeir()
	}
	route := note.Route
	route.Returns = note.origin()
	kind := strangersMoney
	if d.names(note) || note.PassTo != nil && d.owesSender(note) {
		kind = knownMoney
	}
	d.giveBack(note, kind, route, []byte(note.Discarded))
	note.Returned = true
}

// giveBack pays a note's amount to the partition that route.Returns names.
func (d *draft) giveBack(note *Incoming, kind returnKind, route Route, reason []byte) {
	d.payReturn(kind, Outgoing{Payment: Payment{To: route.Returns.Partition, Asset: note.Asset, Amount: note.Amount, Memo: reason}, Route: route})
}

// payReturn sends a return. If its mailbox is full, operators would refuse the
// whole transition, so the return waits in the register. So does one too many.
func (d *draft) payReturn(kind returnKind, out Outgoing) {
	switch {
	case d.blocked(out.To):
		d.holds = true
	case d.returns < d.maxReturns:
		d.relay(out)
		d.returns++
		return
	case len(d.passed[kind]) < d.mayPass[kind] && !slices.Contains(d.passed[kind], out.To):
		d.relay(out)
		d.passed[kind] = append(d.passed[kind], out.To)
		return
	default:
		d.paced = true
	}
	d.set(heldKeyOf(&out), codec.Encode(heldReturn(&out)))
}

func heldKeyOf(out *Outgoing) string {
	origin := cmp.Or(out.Route.Returns, out.Route.For)
	key := ledger.HeldKey(out.To, origin.Number, origin.Index)
	if out.Route.Returns == nil { // an heir has only a creditor's word for the origin of a refund, which must not displace another
		digest := sha256.Sum256(codec.Encode(heldReturn(out)))
		return key + string(digest[:])
	}
	if origin.Number == 0 || origin.Partition != out.To { // the note has no place in that chain, so its id tells it apart
		key += string(origin.Note[:])
	}
	return key
}

func heldReturn(out *Outgoing) fields {
	return func(c *codec.Coder) {
		out.code(c)
		out.Route.Code(c)
	}
}

// release sends the return that is held under key, if it still is.
// It only deletes a record that payReturn could not have made, which a thief of an earlier key may have left.
func (d *draft) release(key string) {
	if d.get(key) == nil {
		return
	}
	var out Outgoing
	if d.load(key, heldReturn(&out)) && out.Check() == nil && d.givesBack(&out) && key == heldKeyOf(&out) {
		d.relay(out)
		d.returns++
	}
	d.set(key, nil)
	d.needed = true
}

// givesBack reports whether an output is a return, or an heir's refund to a wallet.
func (d *draft) givesBack(out *Outgoing) bool {
	if out.Route.Returns != nil {
		return true
	}
	toWallet := !d.isColleague(out.To) || d.owes(out.To, out.Asset, out.Amount)
	return toWallet && out.Route.For != nil && out.Route.For.Partition == out.To
}

// takeBack credits a return, or says why not.
func (d *draft) takeBack(note *Incoming) (reason string) { return d.doubt(note, d.takeProved(note)) }

// takeProved credits a return that the register proves.
//
// The register has tags only for this chain's own transitions, so a match shows that the payment was made
// to this sender, for this amount. A draft that was signed and dropped left no tag. One that is still
// in the pipeline has, but this transition descends from it, and cannot commit without it.
func (d *draft) takeProved(note *Incoming) (reason string) {
	switch {
	case note.Declines():
		if !note.Stamp.IsBounce() { // so that any state folder can trace the note
			d.set(ledger.DeclinedKey(note.From, note.Returns.Note), []byte{1})
		}
		return reasonDeclined
	case note.Stamp.Inherited():
		return d.takeInherited(note)
	case note.Returns.Partition != d.key.Address():
		return d.takeInheritedReturn(note)
	}
	returnedKey := ledger.ReturnedKey(note.Returns.Number, note.Returns.Index)
	switch {
	case !d.wasPaid(note):
		return reasonNeverPaid
	case d.get(returnedKey) != nil:
		return reasonReturnedTwice
	case d.alreadySpent(note):
		return reasonAlreadySpent
	}
	if note.For != nil {
		d.passBack(note)
		reason = reasonPassedOn
	} else if problem := d.credit(note); problem != "" {
		return problem
	}
	d.set(returnedKey, []byte{1})
	d.unpay(note)
	if note.PassTo != nil && note.byDesk() {
		d.restoreBacking(note)
	}
	return reason
}

// wasPaid reports whether this chain made the payment that a note returns.
func (d *draft) wasPaid(note *Incoming) bool {
	tags := d.get(ledger.TagsKey(note.Returns.Number))
	tagged := isTagged(d.net, d.key, tags, note)
	if tags == nil && note.Route == (Route{Returns: note.Returns}) { // as for a payment of the first release
		// A wallet takes a trusted desk's word for it, as it would take that desk's payment.
		tagged = d.account == nil && note.byDesk() && d.names(note)
	}
	return tagged || note.Stamp.IsBounce() // the writer itself says what a bounce holds
}

// isTagged reports whether a transition's tags show the payment that a note returns.
func isTagged(net *Network, key Key, tags []byte, note *Incoming) bool {
	at, paidRoute := int(note.Returns.Index)*ledger.TagBytes, note.Route
	paidRoute.Returns = nil
	return at+ledger.TagBytes <= len(tags) &&
		ledger.Tag(tags[at:]) == ledger.TagOf(net, key, note.Returns.Note, note.From, note.Asset, note.Amount, &paidRoute)
}

// alreadySpent reports a return whose money its sender has spent through this desk. It need not have consumed the payment for that.
func (d *draft) alreadySpent(note *Incoming) bool {
	return !note.Payout && d.fromOutside(note) && !d.owesSender(note)
}

// An Origin names one output: the partition that paid it, the transition's number, its place there, and its id. A direct note has number 0.
type Origin = seal.Origin

// A Route marks an output as a return, or as a wallet's payment that goes through a desk. That of a plain note is zero.
type Route = seal.Route

func (n *Incoming) origin() *Origin {
	if n.Direct() {
		return &Origin{Partition: n.From, Note: n.ID}
	}
	return &Origin{Partition: n.From, Number: n.Stamp.Number, Index: n.Stamp.Index, Note: n.ID}
}
