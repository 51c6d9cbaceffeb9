package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// Only the payee's home knows whether a credit is unclaimed, and only it can undo one. So a recall asks it before and after.

// Why a recall is refused.
var (
	ErrClaimed error = slip.Claimed // the payee has used its key, or is a desk or a bank
	ErrTooSoon error = slip.TooSoon
)

// Recall takes back what the key paid under id, if its payee has never used its key and the treasury's period for that has passed.
// Saved means that the payee's teller has sent the money back, now or earlier. A desk has it once it has received that, and for one that has left, its heir.
// Refused means that this call moved nothing, and closes no id. Of a batch it takes back what it can, and is Saved if that is anything.
func (w *Writer) Recall(ctx context.Context, id string) (Result, error) {
	legs, err := w.client.legsOf(ctx, w.key, id)
	if err == nil && legs[0].Ref == (Ref{}) && !legs[0].Direct() {
		return refused(NoteID{}, errEarlierPayment).pair()
	}
	if errors.Is(err, ErrUnknownKey) || errors.Is(err, ErrInvalid) {
		return refused(NoteID{}, err).pair()
	} else if err != nil {
		return inDoubt(NoteID{}, err).pair()
	}
	var refusal Reason
	result := Result{NoteID: legs[0].NoteID, Ref: legs[0].Ref}
	for i := range legs {
		switch reason, err := w.recallLeg(ctx, &legs[i]); {
		case err != nil:
			return inDoubt(result.NoteID, err).pair()
		case isUndone(reason):
			result.Outcome = Saved
		default:
			refusal = cmp.Or(refusal, reason)
		}
	}
	if result.Outcome != Saved {
		result = refused(result.NoteID, refusal)
	}
	return result.pair()
}

func isUndone(reason Reason) bool { return reason == slip.Recalled || reason == slip.PayeeIsDesk }

// legsOf returns the payments that were made under an id.
func (c *Client) legsOf(ctx context.Context, key Key, id string) (legs []Leg, _ error) {
	if err := checkID(id); err != nil {
		return nil, err
	}
	sent, err := c.Find(ctx, key, id)
	switch {
	case err != nil:
		return nil, err
	case sent.Outcome != Saved:
		return nil, fmt.Errorf("%w: no payment is known to be saved under %.80q", ErrUnknownKey, id)
	case !sent.place.batch:
		return []Leg{sent.Leg()}, nil
	}
	paid, err := c.paidUnder(ctx, key, id, sent.Number)
	for i, m := range paid {
		legs = append(legs, Leg{Part: Part{NoteID: m.Note}, To: m.Party, Ref: c.RefOf(key, id, i)})
	}
	if legs == nil {
		legs = []Leg{sent.Leg()}
	}
	return legs, err
}

// recallLeg returns what the payee's home says of a payment in the end.
func (w *Writer) recallLeg(ctx context.Context, leg *Leg) (Reason, error) {
	c := w.client
	tellers, err := c.tellersFor(ctx, w.key, leg)
	if err != nil || len(tellers) == 0 {
		return slip.Claimed, err
	}
	reason, err := c.question(ctx, w.key, tellers, leg)
	if err != nil || reason != slip.Unclaimed {
		return reason, err
	}
	denial, err := w.watchDenials(ctx, leg)
	if err != nil {
		return reason, err
	}
	if err := w.sendRecall(ctx, tellers, leg); err != nil {
		return reason, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.pool.Timeout, fmt.Errorf("%w: %w", link.ErrTimeout, ErrTellerSilent))
	defer cancel()
	for wait := errandEvery; err == nil && reason == slip.Unclaimed; wait *= 2 { // each answer is a note in the mailbox
		pause.For(ctx, wait)
		reason, err = c.question(ctx, w.key, tellers, leg)
		if err == nil && reason == slip.Unclaimed {
			reason, err = denial(ctx)
		}
	}
	if isUndone(reason) { // a caller who looks next should find the money, but it is on its way in any case
		ctx, cancel := context.WithTimeout(ctx, inquiryPatience)
		defer cancel()
		_ = pause.Until(ctx, errandEvery, func() (bool, error) { return w.isBack(ctx, leg.Ref) })
	}
	return reason, err
}

// watchDenials returns a function that gives the reason of a denial which has reached a wallet since, or else Unclaimed.
// Its own home may deny a recall that the payee's would grant, and no question shows that.
func (w *Writer) watchDenials(ctx context.Context, leg *Leg) (func(context.Context) (Reason, error), error) {
	seen, opener, whole := map[NoteID]bool{}, lazyOpener(w.client.net, w.key), leg.treasury != Hash{}
	look := func(ctx context.Context) (Reason, error) {
		reason := slip.Unclaimed
		if !whole { // so an earlier recall's denial could pass for this one's
			return reason, nil
		}
		last, err := w.client.skim(ctx, w.key, skimBytes, func(page *wire.Page) {
			for _, note := range openAll(opener, notesOf(page, func(n *Note) bool { return n.Stamp != nil && !seen[n.ID] })) {
				seen[note.ID] = true
				if a := note.Advice; a != nil && a.Event == slip.NotRecalled && a.Ref == leg.Ref {
					reason = a.Reason
				}
			}
		})
		whole = err == nil && !last.More
		return reason, err
	}
	_, err := look(ctx)
	return look, err
}

func (w *Writer) sendRecall(ctx context.Context, tellers []Address, leg *Leg) error {
	self, sent := w.key.Address(), make(chan error, 1)
	teller := slip.WalletOf(self).Home(tellers)
	if leg.treasury == (Hash{}) {
		if left, err := w.client.HasLeft(ctx, self); err != nil {
			return err
		} else if !left {
			return w.recallAsDesk(ctx, leg.To, leg.Ref)
		}
		teller = slip.WalletOf(leg.To).Home(tellers)
	}
	abort := w.client.postRequest(&request{
		key: w.key, teller: teller, kind: KindRecall, ref: leg.Ref,
		slip: func() slip.Slip { return &slip.Recall{Payer: self, Payee: leg.To, Ref: leg.Ref} },
	}, func(_ NoteID, v pool.Verdict) { sent <- v.Err })
	defer context.AfterFunc(ctx, func() { abort(context.Cause(ctx)) })()
	return <-sent
}

// isBack reports whether a payment's return has reached the key: its books if it is a desk that follows, and otherwise its mailbox.
func (w *Writer) isBack(ctx context.Context, ref Ref) (back bool, _ error) {
	if w.turns.following.Load() && !w.mayOrder() {
		record, err := w.book.register.Get(ledger.CameBackKey(ref))
		return record != nil, err
	}
	opener := lazyOpener(w.client.net, w.key)
	last, err := w.client.skim(ctx, w.key, skimBytes, func(page *wire.Page) {
		for _, note := range openAll(opener, notesOf(page, func(n *Note) bool { return n.Stamp != nil })) {
			back = back || note.Ref == ref && note.Returns != nil
		}
	})
	return back || err == nil && last.More, err
}

// tellersFor returns those of the treasury that a payment was made in. There are none for a lone key's own money, or an earlier release's payment.
func (c *Client) tellersFor(ctx context.Context, key Key, leg *Leg) ([]Address, error) {
	if leg.treasury != (Hash{}) || leg.Ref == (Ref{}) {
		return c.net.Tellers[leg.treasury], nil
	}
	account, err := c.accountOf(ctx, key)
	if account == nil {
		return nil, err
	}
	return account.Tellers.Addresses, nil
}

// question returns what a recall of a payment would come to.
func (c *Client) question(ctx context.Context, key Key, tellers []Address, leg *Leg) (Reason, error) {
	q := &slip.Question{Recall: slip.Recall{Payer: key.Address(), Payee: leg.To, Ref: leg.Ref}, Asked: keyed.NewSource(Hash{}, cmp.Or(leg.paidAt, time.Now())).Ref}
	reply := c.ask(ctx, &request{
		key: key, teller: slip.WalletOf(leg.To).Home(tellers), kind: KindQuestion, ref: q.Asked,
		slip: func() slip.Slip { return q }, isDone: func(n *Incoming) bool { return n.Kind == KindDenial },
	})
	if reply.answer == nil {
		return slip.None, reply.err
	}
	return reply.answer.Reason, nil
}
