package client

import (
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// failFolder fails the state folder from outside the writer's loop, as a flush does that meets a full disk.
func failFolder(w *partition.Writer) error {
	_, err := w.Book.Store.Stage([]statestore.Edit{{Key: "b"}, {Key: "a"}})
	return err
}

// FailFolder fails the state folder from outside the writer's loop, as a flush does that meets a full disk.
func (w *Writer) FailFolder() error {
	return failFolder(w.writer)
}

// forgetDebt leaves this folder with no record of what a payment's recipient is owed, as the first release did.
func forgetDebt(w *partition.Writer, p Payment) error {
	return w.Book.Write(statestore.Edit{Key: layout.RecordPrefix + ledger.OwedKey(p.To, p.Asset)})
}

// ForgetDebt leaves this folder with no record of what a payment's recipient is owed, as the first release did.
func (w *Writer) ForgetDebt(p Payment) error {
	return forgetDebt(w.writer, p)
}

// loseWrites leaves this folder as one of an earlier release that lacks an id and a sum of payouts, and the event of a transition unless that is 0.
func loseWrites(w *partition.Writer, id string, p Payment, event uint64) error {
	if err := w.Book.Write(); err != nil {
		return err
	}
	return w.Book.Write(statestore.Edit{Key: layout.WholeKey}, statestore.Edit{Key: layout.IDPrefix + id},
		statestore.Edit{Key: layout.RecordPrefix + ledger.PaidOutKey(w.Key.Address(), p.To, p.Asset)}, statestore.Edit{Key: layout.Numbered(layout.EventPrefix, event)})
}

// LoseWrites leaves this folder as one of an earlier release that lacks an id and a sum of payouts, and the event of a transition unless that is 0.
func (w *Writer) LoseWrites(id string, p Payment, event uint64) error {
	return loseWrites(w.writer, id, p, event)
}

// forgetReach leaves this folder as a standby's of an earlier release, which stored no hash of what it had read.
func forgetReach(w *partition.Writer) error {
	return w.Book.Write(statestore.Edit{Key: layout.WholeKey}, statestore.Edit{Key: layout.ReachKey})
}

// ForgetReach leaves this folder as a standby's of an earlier release, which stored no hash of what it had read.
func (w *Writer) ForgetReach() error {
	return forgetReach(w.writer)
}

// keepLostDebt leaves this folder as 2215f96 did once it had compared it with the chain: with a debt from a transition that was lost.
func keepLostDebt(w *partition.Writer, lost, like Payment) error {
	owed := w.ReadRecord(ledger.OwedKey(like.To, like.Asset))
	return w.Book.Write(layout.PutNumber(layout.WholeKey, 1), statestore.Edit{Key: layout.RecordPrefix + ledger.OwedKey(lost.To, lost.Asset), Value: owed})
}

// KeepLostDebt leaves this folder as 2215f96 did once it had compared it with the chain: with a debt from a transition that was lost.
func (w *Writer) KeepLostDebt(lost, like Payment) error {
	return keepLostDebt(w.writer, lost, like)
}

// readOn leaves this folder as a standby's of an earlier release that read on after a loss, with the lost id of another folder.
func readOn(w *partition.Writer, before *partition.Writer, id string) error {
	key := api.PayoutStoreKey(w.Client.Net, id)
	lost, err := before.Book.Store.Get(key)
	return errors.Join(err, w.Book.Write(layout.PutNumber(layout.WholeKey, 2), statestore.Edit{Key: key, Value: lost}))
}

// ReadOn leaves this folder as a standby's of an earlier release that read on after a loss, with the lost id of another folder.
func (w *Writer) ReadOn(before *Writer, id string) error {
	return readOn(w.writer, before.writer, id)
}

// alterEvent leaves this folder as one of an earlier release that wrote on after it had lost a transition.
func alterEvent(w *partition.Writer, number uint64) error {
	if err := w.Book.Write(); err != nil {
		return err
	}
	e, err := w.Book.EventAfter(number - 1)
	if err != nil {
		return err
	}
	e.Hash[0]++
	return w.Book.Write(layout.PutNumber(layout.WholeKey, 2), layout.Put(layout.Numbered(layout.EventPrefix, number), func(c *codec.Coder) { api.CodeEvent(e, c) }))
}

// AlterEvent leaves this folder as one of an earlier release that wrote on after it had lost a transition.
func (w *Writer) AlterEvent(number uint64) error {
	return alterEvent(w.writer, number)
}
