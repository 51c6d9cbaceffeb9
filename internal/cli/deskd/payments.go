package deskd

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"noterelay.example/noterelay/client"
)

// limited counts a request to pay as open, or turns it away if too many are.
func (a *api) limited(pay handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		size := requestBytes + int64(maxBody)
		if r.ContentLength >= 0 {
			size = min(size, requestBytes+r.ContentLength)
		}
		if a.openBytes.Add(size) > maxOpenBytes {
			a.openBytes.Add(-size)
			_, _ = io.CopyN(io.Discard, r.Body, maxBody)               // or a caller that is still writing would miss the answer
			fail(w, answer{Outcome: client.InDoubt.String()}, errFull) // an earlier request may have paid its id
			return nil
		}
		defer a.openBytes.Add(-size)
		return pay(w, r)
	}
}

var errNoID = invalid(errors.New(`"id" is missing: give each payment an idempotency key of its own`))

func (a *api) pay(w http.ResponseWriter, r *http.Request) error {
	var o order
	if err := readBody(w, r, &o); err != nil {
		return err
	}
	if o.ID == "" {
		return errNoID
	}
	payment, err := o.payment()
	if err != nil {
		return invalid(err)
	}
	result, _ := a.writer.Pay(r.Context(), o.ID, payment) // the result has the error
	return a.tell(w, client.Settlement{Result: result})
}

func (a *api) payAll(w http.ResponseWriter, r *http.Request) error {
	var b batch
	if err := readBody(w, r, &b); err != nil {
		return err
	}
	payments := make([]client.Payment, len(b.Payments))
	for i := range payments {
		var err error
		payments[i], err = b.Payments[i].payment()
		if err != nil {
			return invalid(fmt.Errorf("payment %d of %d: %w", i+1, len(payments), err))
		}
	}
	settlement, _ := a.writer.PayAll(r.Context(), b.ID, payments...) // the settlement has the error
	return a.tell(w, settlement)
}

func answerOf(s client.Settlement) answer {
	return answer{Outcome: s.Outcome.String(), NoteID: s.NoteID, NoteIDs: s.NoteIDs, Number: s.Number, Ref: s.Ref}
}

// tell answers a request to pay.
func (a *api) tell(w http.ResponseWriter, s client.Settlement) error {
	a.monitor.answered(s.Outcome)
	err := s.Err
	switch {
	case err == nil:
		return reply(w, answerOf(s))
	case errors.Is(err, client.ErrKeyReused), errors.Is(err, client.ErrInvalid):
		return err
	case s.Outcome == client.InDoubt && errors.Is(err, client.ErrFenced):
		err = fmt.Errorf("%w: repeat the request at the desk that took over", err)
	}
	fail(w, answerOf(s), err)
	return nil
}

func (a *api) lookUp(w http.ResponseWriter, r *http.Request) error {
	id, err := soleParameter(r, "id", "trade-1")
	if err != nil {
		return err
	}
	settlement, err := a.writer.Lookup(id)
	if errors.Is(err, client.ErrClosed) {
		return fmt.Errorf("%w: the desk is stopping, so ask the next one", client.ErrInDoubt)
	} else if err != nil {
		return err
	}
	body := answerOf(settlement)
	if settlement.Err != nil {
		body.Error = settlement.Err.Error()
	}
	return reply(w, body)
}
