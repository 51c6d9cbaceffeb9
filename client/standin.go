package client

import (
	"context"
	"strings"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Only the key that was paid may return a payment. Once a desk has left, its heir does so in its place, and names
// it in the memo. The recipient asks the operators whether the sender may speak for that desk, and then books
// the note as that desk's own return. So it needs no rules of its own, and counts no more often than any return.
//
// A wallet gets such a return in the form of a payment.

const (
	memoInPlaceOf  = "in place of desk "
	memoPassedOnTo = ", which passed it on to "
	memoReason     = ": "
)

// A standIn is what an heir's memo says.
type standIn struct {
	desk   Address  // that was paid, and has left
	payee  *Address // to which it had passed on a wallet's money
	reason []byte
}

func (s standIn) memo() []byte {
	words := memoInPlaceOf + s.desk.String()
	if s.payee != nil {
		words += memoPassedOnTo + s.payee.String()
	}
	return append([]byte(words+memoReason), s.reason...)
}

func parseStandIn(memo []byte) (s standIn, ok bool) {
	rest, begins := strings.CutPrefix(string(memo), memoInPlaceOf)
	names, reason, ends := strings.Cut(rest, memoReason)
	if !begins || !ends {
		return s, false
	}
	desk, payee, passedOn := strings.Cut(names, memoPassedOnTo)
	var err error
	s.reason = []byte(reason)
	s.desk, err = ParseAddress(desk)
	if err == nil && passedOn {
		s.payee = new(Address)
		*s.payee, err = ParseAddress(payee)
	}
	return s, err == nil
}

// claimedReturn returns the return that a note to this key says it stands for. Nothing vouches for that yet.
func claimedReturn(note *Incoming, key Address) (claimed Incoming, ok bool) {
	refund := note.Returns == nil && note.For != nil && note.For.Partition == key
	sentOn := note.Returns != nil && note.Returns.Partition != key
	if !refund && !sentOn || !note.byDesk() || note.Stamp.IsBounce() {
		return claimed, false
	}
	s, ok := parseStandIn(note.Memo)
	if !ok || refund != (s.payee != nil) {
		return claimed, false
	}
	claimed = *note
	claimed.From, claimed.Memo = s.desk, s.reason
	if refund {
		claimed.Route = Route{Returns: note.For, PassTo: s.payee, Whole: note.Whole}
	}
	return claimed, true
}

// vouchFor reports whether the desk that a claimed return is from has left the account of the desk that sent it.
// That is enough for a wallet, whose tag shows the payment. A desk has only a sum to go by, so the sender must be an heir too.
func (known standings) vouchFor(ctx context.Context, c *Client, key Address, claimed *Incoming) (bool, error) {
	standing, err := known.of(ctx, c, claimed.From)
	if err != nil || !standing.Closed || standing.Account != claimed.Stamp.Account {
		return false, err
	}
	if claimed.Returns.Partition == key {
		return true, nil
	}
	return known.succeeds(ctx, c, claimed.Stamp.Partition, claimed.From)
}

// resolveStandIn makes a note the return that it stands for, if that holds. It runs outside the loop.
func (w *Writer) resolveStandIn(ctx context.Context, note *Incoming, known standings) {
	claimed, ok := claimedReturn(note, w.key.Address())
	if !ok || !w.couldTakeBack(&claimed) {
		return
	}
	switch vouched, err := known.vouchFor(ctx, w.client, w.key.Address(), &claimed); {
	case err != nil:
		note.postponeOn(err)
	case vouched:
		*note = claimed
		note.givenUp = note.Returns.Partition != w.key.Address()
	}
}

// couldTakeBack reports whether the register shows a payment that a return may be of. A forgery then costs no question.
func (w *Writer) couldTakeBack(note *Incoming) bool {
	if note.Returns.Partition == w.key.Address() {
		return isTagged(w.client.net, w.key, w.readRecord(ledger.TagsKey(note.Returns.Number)), note)
	}
	account := w.account.Load()
	return account != nil && account.Index(note.From) >= 0 || upgrade.MayHavePaid(w.readRecord, note.Returns.Partition, note.From, note.Asset)
}
