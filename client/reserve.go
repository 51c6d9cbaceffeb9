package client

import (
	"context"
	"crypto/rand"
	"errors"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A reservation is an idempotency key that an outbox has left to a payment from the balance.
type reservation struct {
	fingerprint Hash
	attempt     NoteID // random, to know this folder's record from another's
	refusal     string // why it could not be recorded at the operators
}

func (r *reservation) code(c *codec.Coder) {
	r.fingerprint.Code(c)
	r.attempt.Code(c)
	c.Text(&r.refusal, anyLength)
}

// Reserve keeps id for a payment that Writer.Pay is about to make, so that no Outbox of this key
// sends a direct note under it. A program needs it only if one id might go to both Send and Pay.
// If pay is false, the payment must not be made, and the Result is its outcome.
func (o *Outbox) Reserve(ctx context.Context, id string, p Payment) (result Result, pay bool) {
	if err := errors.Join(p.Check(), checkID(id)); err != nil {
		return refused(NoteID{}, err), false
	}
	if id == "" {
		return Result{}, true
	}
	result = o.alone(ctx, id, func(_ *letter, err error) Result {
		if err == nil {
			return usedOtherwise(id, false)
		} else if !errors.Is(err, ErrUnknownKey) {
			return inDoubt(NoteID{}, err)
		}
		result, pay = o.reserve(ctx, id, p)
		return result
	})
	return result, pay
}

func (o *Outbox) reserve(ctx context.Context, id string, p Payment) (result Result, pay bool) {
	wanted := &keyed.Record{Paid: true, Terms: p.fingerprint(o.client.net), To: p.To}
	first, r := wanted, reservation{fingerprint: wanted.Terms}
	_, _ = rand.Read(r.attempt[:]) // documented never to fail
	found, err := get(o.state, reservedPrefix+id, r.code)
	wanted.Note = r.attempt
	switch {
	case err != nil:
		return inDoubt(NoteID{}, err), false
	case r.fingerprint != wanted.Terms:
		return keyReused(id), false
	case found && r.refusal == "":
		return Result{}, true
	case found: // the refusal stands, unless another folder has used the key
		first, _ = o.client.readRecord(ctx, o.key, id)
		if first == nil || first.Note == r.attempt {
			return refusedBefore(NoteID{}, r.refusal), false
		}
	case !isDrawn(id):
		first, result = o.client.recordFirstUse(ctx, o.key, id, wanted)
		result.NoteID = NoteID{}
	}
	switch {
	case first == nil && result.Outcome == InDoubt:
		return result, false
	case first == nil:
		r.refusal = result.reason()
	case !first.Paid:
		return usedOtherwise(id, false), false
	case first.Terms != wanted.Terms:
		return keyReused(id), false
	case first.Saved:
		return Result{Outcome: Saved, NoteID: first.Note}, false
	default:
		r.refusal = ""
	}
	if err := o.apply(put(reservedPrefix+id, r.code)); err != nil {
		return inDoubt(NoteID{}, err), false
	}
	return result, first != nil
}
