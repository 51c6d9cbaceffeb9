package client

import (
	"errors"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/ledger"
)

// FailFolder fails the state folder from outside the writer's loop, as a flush does that meets a full disk.
func (w *Writer) FailFolder() error {
	_, err := w.book.store.Stage([]statestore.Edit{{Key: "b"}, {Key: "a"}})
	return err
}

// ForgetDebt leaves this folder with no record of what a payment's recipient is owed, as the first release did.
func (w *Writer) ForgetDebt(p Payment) error {
	return w.book.write(statestore.Edit{Key: layout.RecordPrefix + ledger.OwedKey(p.To, p.Asset)})
}

// LoseWrites leaves this folder as one of an earlier release that lacks an id and a sum of payouts, and the event of a transition unless that is 0.
func (w *Writer) LoseWrites(id string, p Payment, event uint64) error {
	if err := w.book.write(); err != nil {
		return err
	}
	return w.book.write(statestore.Edit{Key: layout.WholeKey}, statestore.Edit{Key: layout.IDPrefix + id},
		statestore.Edit{Key: layout.RecordPrefix + ledger.PaidOutKey(w.key.Address(), p.To, p.Asset)}, statestore.Edit{Key: layout.Numbered(layout.EventPrefix, event)})
}

// ForgetReach leaves this folder as a standby's of an earlier release, which stored no hash of what it had read.
func (w *Writer) ForgetReach() error {
	return w.book.write(statestore.Edit{Key: layout.WholeKey}, statestore.Edit{Key: layout.ReachKey})
}

// KeepLostDebt leaves this folder as 2215f96 did once it had compared it with the chain: with a debt from a transition that was lost.
func (w *Writer) KeepLostDebt(lost, like Payment) error {
	owed := w.readRecord(ledger.OwedKey(like.To, like.Asset))
	return w.book.write(layout.PutNumber(layout.WholeKey, 1), statestore.Edit{Key: layout.RecordPrefix + ledger.OwedKey(lost.To, lost.Asset), Value: owed})
}

// ReadOn leaves this folder as a standby's of an earlier release that read on after a loss, with the lost id of another folder.
func (w *Writer) ReadOn(before *Writer, id string) error {
	key := payoutStoreKey(w.client.net, id)
	lost, err := before.book.store.Get(key)
	return errors.Join(err, w.book.write(layout.PutNumber(layout.WholeKey, 2), statestore.Edit{Key: key, Value: lost}))
}

// AlterEvent leaves this folder as one of an earlier release that wrote on after it had lost a transition.
func (w *Writer) AlterEvent(number uint64) error {
	if err := w.book.write(); err != nil {
		return err
	}
	e, err := w.book.eventAfter(number - 1)
	if err != nil {
		return err
	}
	e.Hash[0]++
	return w.book.write(layout.PutNumber(layout.WholeKey, 2), layout.Put(layout.Numbered(layout.EventPrefix, number), e.code))
}
