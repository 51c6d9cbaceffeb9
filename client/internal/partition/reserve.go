package partition

import (
	"cmp"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// reserving is the loop's state of a writer's reservations.
type reserving struct {
	reach remote.Reach
	asked map[*writer.Payment]bool
}

// mayPay reports whether no Outbox can send money under a payment's key.
func (w *Writer) mayPay(p *writer.Payment) bool {
	return p.Reserved || w.reserving.reach == remote.EveryKey || w.account.Load() != nil && keyed.IsPayID(p.ID)
}

// reserveQueued starts to reserve the keys of the first payments that wait for that.
func (w *Writer) reserveQueued() {
	r := &w.reserving
	if r.reach == remote.EveryKey {
		return
	}
	for _, p := range w.Core.Queued() {
		mustAskReach := r.reach == remote.Unasked && w.account.Load() != nil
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
		case first.Terms != p.Terms:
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
