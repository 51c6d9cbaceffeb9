package partition

import (
	"cmp"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// folderHasMessages reports whether the outbox beside this writer has sent a note under an id of the user's.
// An earlier release did that with no word to the desk. An outbox that cannot be read must not stop payments, and shows none.
func (w *Writer) folderHasMessages() bool {
	if w.options.State == "" {
		return false
	}
	store, err := statestore.OpenSnapshot(w.Life, w.Client.StorePath(w.options.State, w.Key, "outbox"))
	if err != nil {
		return false
	}
	defer func() { _ = store.Close() }() // it only reads
	for from := layout.LetterPrefix; ; {
		key, value, err := store.Next(from, layout.LetterEnd)
		if err != nil || value == nil {
			return false
		}
		if id := key[len(layout.LetterPrefix):]; !remote.IsSendID(id) {
			if unsent, err := store.Get(layout.UnrecordedPrefix + id); err == nil && unsent == nil {
				return true
			}
		}
		from = key + "\x00"
	}
}

// reserving is the loop's state of a writer's reservations.
type reserving struct {
	reach remote.Reach
	asked map[*writer.Payment]bool
}

// mayPay reports whether no Outbox can send money under a payment's key.
func (w *Writer) mayPay(p *writer.Payment) bool {
	return p.Reserved || w.reserving.reach == remote.EveryKey || w.Account() != nil && keyed.IsPayID(p.ID)
}

// reserveQueued starts to reserve the keys of the first payments that wait for that.
func (w *Writer) reserveQueued() {
	r := &w.reserving
	if r.reach == remote.EveryKey {
		return
	}
	for _, p := range w.Core.Queued() {
		mustAskReach := r.reach == remote.Unasked && w.Account() != nil
		switch {
		case len(r.asked) >= remote.MaxReserving, mustAskReach && len(r.asked) > 0:
			return
		case w.mayPay(p) || r.asked[p]:
		case !host{w}.Checked(p): // the record of a rejected repeat, or a thief's, must not hide that the chain has paid it
		case mustAskReach:
			w.ask(p, w.reserveAll)
		default:
			earlier := r.reach == remote.WithEarlier
			w.ask(p, func(p *writer.Payment) (func(), error) { return w.reserveOne(p, earlier) })
		}
	}
}

// ask runs a call for a payment outside the loop, and in the loop the step that it returns.
// After an outage the next draft asks again, until the payment is out of time.
func (w *Writer) ask(p *writer.Payment, call func(*writer.Payment) (then func(), err error)) {
	w.reserving.asked[p] = true
	go func() {
		then, err := call(p)
		host{w}.Later(func() {
			delete(w.reserving.asked, p)
			switch {
			case err == nil:
				then()
				w.Core.Unblocked()
			case !api.Passing(err) && w.Err() == nil:
				w.Core.Withdraw(p, writer.NotTaken(p.ID, err))
			}
		})
	}()
}

func (w *Writer) reserveAll(*writer.Payment) (then func(), err error) {
	side := keyed.AllIDsKey(w.Client.Net, w.Key)
	first, err := w.Client.ReadRecord(w.Life, side)
	switch {
	case err != nil:
	case (first == nil || remote.KeepsAllIDs(first)) && w.folderHasMessages():
		first, err = w.Client.ShareIDs(w.Life, w.Key, true)
	case first == nil:
		first, err = w.Client.PutRecord(w.Life, side, &keyed.Record{Paid: true})
	}
	return func() {
		switch {
		case remote.KeepsAllIDs(first):
			w.reserving.reach = remote.EveryKey
		case remote.HeedsEarlier(w.Key, first):
			w.reserving.reach = remote.WithEarlier
		default:
			w.reserving.reach = remote.OneByOne
		}
	}, err
}

func (w *Writer) reserveOne(p *writer.Payment, earlier bool) (then func(), err error) {
	if err := w.checkTellersListed(p.Content.([]api.Outgoing)); errors.Is(err, api.ErrInvalid) {
		return func() { w.Core.Withdraw(p, writer.Result{Outcome: writer.Refused, Cause: err}) }, nil
	} else if err != nil {
		return nil, err
	}
	first, err := w.Client.Reserve(w.Life, w.Key, p.ID, &keyed.Record{Paid: true, Terms: p.Terms, To: p.To}, earlier)
	return func() {
		switch {
		case !first.Paid:
			w.Core.Withdraw(p, writer.Result{Outcome: writer.Refused, Cause: remote.UsedOtherwise(p.ID, false)})
		case first.Terms == keyed.Refusal(p.Terms):
			p.Reserved, p.Declined = true, cmp.Or(p.Declined, api.ClosedKey(refusedElsewhere))
		case !keyed.Match(first.Terms, p.Terms):
			w.Core.Withdraw(p, writer.KeyReused(p.ID))
		case first.Treasury != format.Hash{}:
			source, _ := first.Source(p.Terms) // which match
			w.Core.Withdraw(p, writer.Result{Outcome: writer.InDoubt, Cause: boundError(source)})
		case first.Saved: // by a release whose chains did not carry a wallet's keys
			w.Core.Withdraw(p, writer.Result{Outcome: writer.Saved, NoteID: first.Note})
		default:
			p.Reserved = true
		}
	}, err
}

// checkTellersListed returns an ErrInvalid for a new id that names no source, and that the key's own balance would refuse,
// if the network file trusts a treasury and lists no tellers at all. A newer file has another default, so the id must stay free.
func (w *Writer) checkTellersListed(batch []api.Outgoing) error {
	c, p := w.Client, &batch[0]
	isLone := len(batch) == 1 && !w.options.Opaque && w.Account() == nil
	if !isLone || p.From != (api.Funds{}) || len(c.Net.Trusted) == 0 || len(c.Treasuries()) > 0 {
		return nil
	}
	own := w.State().Balances
	if written, known := w.Wallet.Written(w.Life, 0); known {
		own = written.Own // which leaves out what desks owe
	}
	if own.Of(p.Asset).Cmp64(p.Amount) >= 0 {
		return nil
	}
	// Whoever hears that a paid id is bad input may pay again under another.
	if record, err := c.FindRecord(w.Life, w.Key, p.ID); record != nil || err != nil {
		return err
	}
	return fmt.Errorf("the key's own balance is too low: %w", wallets.ErrUnlisted(c.Net.Trusted[0]))
}
