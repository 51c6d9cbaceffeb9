package client

import (
	"context"
	"strings"

	"noterelay.example/noterelay/internal/format/ledger"
)

// Only the key that was paid may return a payment. Once a desk has left, its heir does so in its place, and names
// it in the memo. The recipient asks the operators whether that desk has left the sender's account, and then books
// the note as that desk's own return. So it needs no rules of its own, and counts no more often than any return.
//
// A wallet gets such a return in the form of a payment, which a wallet of an earlier release credits too.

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

// closedAccounts remembers, for some notes that are in hand, what the operators said of the desks that those name.
// It must not outlive them, since a desk that is open may have left by the time of the next.
type closedAccounts map[Address]closedAccount

type closedAccount struct {
	id  Hash // zero for a chain that is open
	err error
}

// vouchFor reports whether the desk that a claimed return is from has left the account of the desk that sent it.
func (known closedAccounts) vouchFor(ctx context.Context, c *Client, claimed *Incoming) (bool, error) {
	account, asked := known[claimed.From]
	if !asked {
		standing, err := c.standing(ctx, claimed.From, true)
		account.err = err
		if err == nil && standing.Closed {
			account.id = standing.Account
		}
		known[claimed.From] = account
	}
	return account.id == claimed.Stamp.Account, account.err
}

// resolveStandIn makes a note the return that it stands for, if that holds. It runs outside the loop.
func (w *Writer) resolveStandIn(ctx context.Context, note *Incoming, known closedAccounts) {
	claimed, ok := claimedReturn(note, w.key.Address())
	if !ok || !w.couldTakeBack(&claimed) {
		return
	}
	switch vouched, err := known.vouchFor(ctx, w.client, &claimed); {
	case err != nil:
		note.postponed = true
	case vouched:
		*note = claimed
	}
}

// couldTakeBack reports whether the register shows a payment that a return may be of. A forgery then costs no question.
func (w *Writer) couldTakeBack(note *Incoming) bool {
	switch payer := note.Returns.Partition; {
	case payer == w.key.Address():
		return isTagged(w.client.net, w.key, w.readRecord(ledger.TagsKey(note.Returns.Number)), note)
	case note.Payout:
		return w.readRecord(ledger.PaidOutKey(payer, note.From, note.Asset)) != nil
	}
	return w.readRecord(ledger.OwedKey(note.From, note.Asset)) != nil
}
