package client

import (
	"cmp"
	"errors"

	"noterelay.example/noterelay/internal/format/ledger"
)

// AcceptFrom returns a WriterOptions.Accept that credits messages, the notes of
// these senders, and what the desks of the account with this id paid. Only the
// last is known to have been debited from the same books: a direct note debits
// nothing, and an outside chain can credit itself any amount before it pays.
// The zero id is no account.
func AcceptFrom(account Hash, senders ...Address) func(*Incoming) bool {
	trusted := make(map[Address]bool, len(senders))
	for _, sender := range senders {
		trusted[sender] = true
	}
	return func(note *Incoming) bool {
		colleague := account != (Hash{}) && !note.Direct() && note.Stamp.Account == account
		return note.Amount == 0 || trusted[note.From] || colleague
	}
}

// AcceptAll is a WriterOptions.Accept that lets anyone with a token add any amount to the balance.
func AcceptAll(*Incoming) bool { return true }

var errNoAccept = invalid(errors.New("the chain is a desk's, so WriterOptions.Accept must say whose notes it credits, " +
	"as client.AcceptFrom does; nothing was consumed"))

// mayReceive stops a desk's writer that has no rule for what to credit. Either
// guess would be for good: strangers mint the account's value, or deposits are
// spent and not credited. An opaque note has no amount unless Accept gives it one.
func (w *Writer) mayReceive() bool {
	if w.account != nil && w.options.Accept == nil && !w.options.Opaque {
		w.halt(errNoAccept)
	}
	return w.Err() == nil
}

func (w *Writer) decide(note *Incoming) {
	if !w.options.Accept(note) {
		note.Discarded = cmp.Or(note.Discarded, "the application turned it down")
	} else if err := ledger.CheckAsset(note.Asset, note.Amount); err != nil {
		note.Discarded = err.Error()
	}
}
