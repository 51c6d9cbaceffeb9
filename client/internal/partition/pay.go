package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// ResultOf is for one of the writer's own payments.
func (w *Writer) ResultOf(r writer.Result) api.Result {
	result := api.ResultOf(r)
	api.SourceOf(&result).Payer = api.Payer{Chain: w.Key.Address(), Number: result.Number}
	return result
}

// Pay debits the partition and pays a note, in a transition shared with other
// payments. The same id, the idempotency key, pays once; "" keeps no key. The chain carries the keys that it
// has paid and refused, so both answers hold in every state folder. A keyed payment that the chain has
// neither paid nor refused is InDoubt. The error is the Result's. Bad input is ErrInvalid or ErrKeyReused.
// A new id is invalid if it has anything that cannot be seen, such as a carriage return or a space at its end.
// A repeat reads the chain, and is InDoubt with ErrAstray if that has lost what the folder has. In an outage it is InDoubt too,
// and so it is if the operators have lost its note.
// No Outbox of the key sends money under the same id. For a wallet that costs a second write, unless the id is from NewID.
// A writer with 131,072 payments or 64 MiB of memos open takes no more, and answers ErrBusy at once.
//
// A wallet pays from the source that p.From gives, unless the id has one already. It pays from an account by an order, and waits for its teller's verdict. That makes no transition, and works
// although the writer is fenced. The Result then has the Advice, no Number, and a NoteID that only stands for its Ref.
func (w *Writer) Pay(ctx context.Context, id string, p api.Payment) (api.Result, error) {
	results := make(chan api.Result, 1)
	if ctx.Err() == nil {
		w.PayAsync(id, p, func(r api.Result) { results <- r })
	}
	select {
	case r := <-results:
		return api.Pair(w.SettleAfterLeaving(ctx, []api.Outgoing{{ID: id, Payment: p}}, r))
	case <-ctx.Done():
		return api.Pair(api.DoubtError(format.NoteID{}, context.Cause(ctx)))
	}
}

// PayAsync is Pay that returns at once. It calls done once, from any goroutine; done must not block.
func (w *Writer) PayAsync(id string, p api.Payment, done func(api.Result)) {
	if err := errors.Join(w.checkPayment(p), api.CheckID(id)); err != nil {
		done(api.RefusalError(format.NoteID{}, err))
		return
	}
	p.Memo = bytes.Clone(p.Memo)
	w.Submit([]api.Outgoing{{ID: id, Payment: p}}, done)
}

func (w *Writer) checkPayment(p api.Payment) error {
	if w.options.Opaque {
		return api.CheckContent(p)
	}
	return p.Check()
}

// Submit gives the state machine a batch, which is most often of one payment.
func (w *Writer) Submit(batch []api.Outgoing, done func(api.Result)) {
	if earlier, found := w.spellings[batch[0].ID]; found {
		go w.submitAsSpelt(earlier, batch, done)
	} else {
		w.route(batch, done)
	}
}

func (w *Writer) route(batch []api.Outgoing, done func(api.Result)) {
	mayBeOrder := w.MayOrder() || namesAccount(&batch[0].Payment)
	switch id := batch[0].ID; {
	case len(batch) > 1 && keyed.NamesSource(id):
		done(api.KeyReused(id))
	case len(batch) == 1 && (keyed.NamesSource(id) || mayBeOrder && !keyed.IsVoid(id) && !remote.IsSendID(id)):
		w.payAsWallet(id, batch[0].Payment, w.showingUse(done))
	case api.IsMisspelt(id):
		go w.submitIfUsed(batch, done)
	case !w.options.Opaque && w.Account() == nil:
		w.Enqueue(batch, func(r api.Result) { done(w.namingOwn(r)) })
	default:
		w.Enqueue(batch, done)
	}
}

func (w *Writer) Enqueue(batch []api.Outgoing, done func(api.Result)) {
	next := NewPayment(batch)
	if keyed.IsVoid(next.ID) {
		done(remote.RefusedVoid())
		return
	}
	if remote.IsSendID(next.ID) {
		done(api.RefusalError(format.NoteID{}, fmt.Errorf("%w: draw a payment's id with NewPayID", remote.UsedOtherwise(next.ID, false))))
		return
	}
	if next.ID != "" {
		next.Terms = termsOf(w.Client.Net, batch)
	}
	if !w.options.Opaque && w.Account() == nil && keyed.IsPayID(next.ID) { // another device may bind it to an account
		next.Reserved = false
	}
	next.MayBeOrder = w.MayOrder() && !w.Wallet.IsDesk()
	for i := range batch {
		if answersPayout(&batch[i]) { // whose Ref it keeps
			continue
		}
		batch[i].Ref = remote.DeriveRef(w.Client.Net, w.Refs(), next.ID, i)
		if batch[i].Kind == api.KindOffer { // whose shares have one name
			batch[i].Ref = batch[0].Ref
		}
	}
	tell := func(r writer.Result) {
		result := w.ResultOf(r)
		if !w.Migrations.PlainlyLacksRef(r) {
			result.Ref = batch[0].Ref
		}
		if r.Earlier {
			w.tellUnlessLost(batch, result, done)
		} else {
			done(result)
		}
	}
	if w.crashed.Load() || !w.Post(func() { w.queue(next, tell) }) {
		tell(writer.NotTaken(next.ID, link.ErrClosed))
	}
}

// queue gives the state machine a payment. It runs in the loop.
func (w *Writer) queue(p *writer.Payment, tell func(writer.Result)) {
	w.Core.Pay(p, func(r writer.Result) {
		if p.Recalled {
			w.tellAgain(p.ID, r, tell)
		} else {
			tell(r)
		}
	})
}

func NewPayment(batch []api.Outgoing) *writer.Payment {
	first := &batch[0]
	p := &writer.Payment{Content: batch, ID: first.ID, To: first.To, Bytes: len(first.Memo), NoteID: first.NoteID}
	p.Reserved = p.ID == "" || keyed.IsForPayment(p.ID) || answersPayout(first)
	p.Fixed, p.Derived = strings.HasPrefix(p.ID, money.CarryIDPrefix), answersPayout(first)
	for _, out := range batch[1:] {
		p.AlsoTo = append(p.AlsoTo, out.To)
		p.Bytes += len(out.Memo) + booking.OutputBytes // so that batches cannot hold more memory than lone payments
	}
	return p
}

// Recall implements writer.Host.
func (w host) Recall(p *writer.Payment) (writer.Result, bool) {
	whole := w.Book.Gap.Closed()
	result, known := w.StoredResult(p.ID, &p.Terms)
	p.Familiar = w.Reader.MayHaveForgotten(p.ID)
	p.Searched = whole && !p.Familiar
	if bar, barred := errors.AsType[barredError](result.Cause); barred {
		p.Declined = bar.refusal.Again()
		return writer.Result{}, false
	}
	p.Recalled = known
	return result, known
}

// StoredResult returns the result of an id that is not open. With nil terms, it is for whatever the id was used for.
func (w *Writer) StoredResult(id string, terms *format.Hash) (writer.Result, bool) {
	if result, known := w.inheritedResult(id, terms); known {
		return result, true
	}
	var e folder.Entry
	switch found, err := layout.Get(w.Book.Store, layout.IDPrefix+id, e.Code); {
	case err != nil:
		return writer.Result{Outcome: writer.InDoubt, Cause: err}, true
	case !found, e.Number == 0 && strings.HasPrefix(id, money.CarryIDPrefix): // nothing bars a carry-over
		return writer.Result{}, false
	case e.Number > 0:
		payout := ledger.Payout{Terms: [16]byte(e.Fingerprint[:]), Note: e.Note}
		result := PayoutResult(id, &ledger.PastPayout{Payout: payout, Number: e.Number}, terms, "")
		if payout.Refuses() && !errors.Is(result.Cause, writer.ErrKeyReused) {
			result.Cause = e.Refusal.Again()
		}
		return result, true
	case w.Reader.MayHaveForgotten(id): // another folder has used it since, which counts for more than the bar
	case terms != nil && !keyed.Match(e.Fingerprint, *terms):
		return writer.KeyReused(id), true
	case w.options.PrivateIDs:
		return writer.Result{Outcome: writer.Refused, NoteID: e.Note, Cause: privateRefusal{e.Refusal.Again()}}, true
	}
	return writer.Result{Outcome: writer.InDoubt, Cause: barredError{e.Refusal}}, true
}

// recoverPayments reopens the payments of a transition that the last process left.
func (w *Writer) recoverPayments(p *folder.Pending) error {
	outputs := p.Signed.Outputs
	for _, batch := range folder.Batches(p.Event) {
		batch = slices.Clone(batch)
		if w.options.Opaque { // its events keep no memos
			for i := range batch {
				batch[i].Memo, outputs = outputs[0].Sealed, outputs[1:]
			}
		}
		for i := 0; i < len(batch) && batch[i].Kind == api.KindPlain; i++ { // an earlier release made it, and it may have to be made again
			batch[i].Ref, batch[i].Parts = remote.DeriveRef(w.Client.Net, w.Refs(), batch[i].ID, i), nil
		}
		var e folder.Entry
		if _, err := layout.Get(w.Book.Store, layout.IDPrefix+batch[0].ID, e.Code); err != nil {
			return err
		}
		payment := NewPayment(batch)
		payment.Terms = e.Fingerprint
		p.Payments = append(p.Payments, payment)
	}
	return w.recoverRefusals(p)
}

var errPayerLeft = errors.New("this desk has left its account, and never paid that id")

// IsDenied reports the error of a writer that may not write its chain, as when that has closed.
func IsDenied(err error) bool {
	problem, is := errors.AsType[*wire.Problem](err)
	return is && problem.Reason == wire.Denied
}

// SettleAfterLeaving ends the doubt of a writer that was denied its chain, if that has closed.
// The chain is then its last word on each id.
func (w *Writer) SettleAfterLeaving(ctx context.Context, batch []api.Outgoing, doubt api.Result) api.Result {
	c, id := w.Client, batch[0].ID
	if doubt.Outcome != api.InDoubt || id == "" || !IsDenied(doubt.Err) {
		return doubt
	}
	terms := termsOf(c.Net, batch)
	if tracing.LeftWithoutPaying(ctx, c, w.Key, id) {
		return api.RefusalError(format.NoteID{}, errPayerLeft)
	}
	header, paid, _, err := tracing.FindPayout(ctx, c, w.Key, id, 0)
	if err != nil || header == nil {
		return doubt
	}
	result := w.ResultOf(PayoutResult(id, &ledger.PastPayout{Payout: *paid, Number: header.Number}, &terms, folder.RefusedLongAgo))
	result.Ref = c.RefOf(w.Key, id, 0)
	return w.settleUnlessLost(id, Settlement{result, []format.NoteID{result.NoteID}}, batch).Result
}
