package client

import (
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A key lists only so many assets. A note past that limit goes back, but a return or a bounce cannot, and a colleague's payment may be the balance of one
// that leaves. So a desk leaves those in its mailbox. And it can always make room, since a full list loses the assets that are spent to 0.

// makeRoomFor drops the assets at 0, if a desk's list is too full for a note's. That takes a checkpoint.
// It returns false if only the next transition has the space for one.
func (d *draft) makeRoomFor(note *Incoming) (ready bool) {
	isSpent := func(b Balance) bool { return b.Amount.IsZero() }
	if d.account == nil || d.lowDisks || note.Amount == 0 || len(d.Balances) < ledger.MaxAssets ||
		d.Balances.Lists(note.Asset) || !slices.ContainsFunc(d.Balances, isSpent) {
		return true
	}
	kept := slices.DeleteFunc(slices.Clone(d.Balances), isSpent)
	if d.size > lowDiskSize { // the largest checkpoint leaves little more than that
		return len(d.Received) == 0
	}
	d.Balances, d.unlists = kept, true
	d.size += len(codec.Encode(&kept))
	return true
}

// awaitsRoom reports whether a desk has just failed to credit a note that must not go back.
func (d *draft) awaitsRoom(note *Incoming) bool {
	if d.account == nil || note.Direct() || !isOverflow(note.Discarded) {
		return false
	}
	return note.Returns != nil || note.Stamp.IsBounce() || note.Stamp.Account == d.accountID && note.For == nil
}

// AwaitsRoom reports whether money waits in a desk's mailbox because the desk lists too many assets. It is as new as the last Receive.
// The desk makes room by paying all of one asset away.
func (w *Writer) AwaitsRoom() bool {
	w.intake.mu.Lock()
	defer w.intake.mu.Unlock()
	return w.intake.noRoom
}

func isOverflow(reason string) bool { return strings.HasPrefix(reason, ledger.ErrOverflow.Error()) }
