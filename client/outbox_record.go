package client

import (
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/keyed"
)

// recordAndSend records a letter's key, and sends the note that the record names, which may be another folder's.
// Until the operators have answered, another folder may have sent that note, so a failure is in doubt.
func (o *Outbox) recordAndSend(ctx context.Context, id string, l *letter) Result {
	last, err := o.record(ctx, id, l)
	if err == nil && !last.Paid && last.Terms == l.fingerprint {
		if l.outcome == Refused && last.Note == l.note.ID && !last.ours {
			return o.checkBarred(ctx, id, l)
		}
		last, err = o.decide(ctx, id, l, last)
	}
	switch {
	case errors.Is(err, ErrInvalid), errors.Is(err, ErrKeyReused):
		return o.forget(id, err)
	case err != nil:
		return inDoubt(l.note.ID, idUnchecked(err))
	case l.unrecorded == nil && l.outcome != Refused && last.Note != l.note.ID:
		return o.giveWay(ctx, id, l, last)
	case last.Paid:
		return o.forget(id, usedOtherwise(id, true))
	case last.Terms == keyed.Refusal(l.fingerprint) && l.outcome == Refused:
		return l.result()
	case last.Terms == keyed.Refusal(l.fingerprint):
		return o.conclude(id, l, refusedBefore(last.Note, "it was refused before"))
	case last.Terms != l.fingerprint:
		return o.forget(id, writer.KeyReused(id).Cause)
	}
	return o.follow(ctx, id, l, last)
}

// giveWay settles a note that has left, although its key's record names another: it is older than records, or operators
// lost its own. It is never sent again, so unless they have it, the record's note takes its place.
func (o *Outbox) giveWay(ctx context.Context, id string, l *letter, last *idRecord) Result {
	switch err := o.client.confirm(ctx, l.note.To, l.note.ID); {
	case err == nil:
		return o.conclude(id, l, Result{Outcome: Saved, NoteID: l.note.ID})
	case !errors.Is(err, errNotHeld):
		return inDoubt(l.note.ID, err)
	case last.Paid || last.Terms != l.fingerprint: // one operator may still have it, so this is no refusal
		return inDoubt(l.note.ID, errors.New("the operators do not have this note, and it is not sent again, since another state folder has used its id otherwise"))
	}
	l.unrecorded = l.repeated
	return o.follow(ctx, id, l, last)
}

// checkBarred is for a note that an earlier release refused in this folder alone. Another folder
// of that release may have sent it since, and left no second record. So nothing can make the refusal stand.
func (o *Outbox) checkBarred(ctx context.Context, id string, l *letter) Result {
	consumed, err := o.client.Consumed(ctx, l.note.To, l.note.ID)
	if consumed {
		return o.conclude(id, l, Result{Outcome: Saved, NoteID: l.note.ID})
	}
	if err == nil && o.client.settleAtLeaver(ctx, &l.note, Result{Outcome: InDoubt}).Outcome == Refused {
		return l.result()
	}
	return inDoubt(l.note.ID, errors.Join(fmt.Errorf("%s; this state folder will not send it, and another may have", l.reason), err))
}

// record returns the last record of a letter's key, which is the letter's own if there was none.
func (o *Outbox) record(ctx context.Context, id string, l *letter) (*idRecord, error) {
	if l.unrecorded != nil && !isSendID(id) {
		if err := o.checkNotDesk(ctx, id, l.unrecorded); err != nil {
			return nil, err
		}
	}
	if !wasRecovered(o.key) {
		return o.client.putRecord(ctx, o.recordKey(id), l.record())
	}
	if first, err := o.client.readRecord(ctx, o.recordKey(id)); err != nil || first != nil && (first.Paid || first.Terms != l.fingerprint) {
		return first, err // the id has another use, and must get no record that says otherwise
	}
	// A replacement key's payments have records of their own, which a thief of the first key cannot take.
	own, err := o.client.putRecord(ctx, keyed.RecordKey(o.client.net, o.key, id), l.record())
	if err != nil || own.Paid || own.Terms != l.fingerprint {
		return own, err
	}
	last, err := o.client.putRecord(ctx, o.recordKey(id), &own.Record)
	if err == nil && !own.ours {
		last.ours = false // another folder may have sent the note
	}
	return last, err
}

// decide has the key's second record stand, unless this is its first try. A folder that has refused the note tries for a refusal.
func (o *Outbox) decide(ctx context.Context, id string, l *letter, last *idRecord) (*idRecord, error) {
	switch {
	case isSendID(id): // never refused, since not every sender records it
		return last, nil
	case l.outcome == Refused && last.Note == l.note.ID:
		return o.client.decide(ctx, o.recordKey(id), last, last.Refusing())
	case last.ours && l.unrecorded != nil:
		return last, nil
	}
	return o.client.decide(ctx, o.recordKey(id), last, &last.Record)
}

// follow sends the note that the key's record names.
func (o *Outbox) follow(ctx context.Context, id string, l *letter, last *idRecord) Result {
	if l.unrecorded != nil {
		note, err := o.seal(o.key, id, l.unrecorded, last.Note.Time())
		if err != nil {
			return inDoubt(last.Note, err)
		}
		if note.ID == last.Note {
			l.note, l.unrecorded = note, nil
		}
	}
	if l.note.ID != last.Note {
		return o.followSealed(ctx, id, l, last)
	}
	result := o.post(ctx, l, last.decided() || isSendID(id))
	if result.Outcome == Refused && !errors.Is(result.Err, errRecipientLeft) { // that stands only if no other folder has joined in, or can
		second, err := o.client.decide(ctx, o.recordKey(id), last, last.Refusing())
		if err != nil || second.Terms != keyed.Refusal(l.fingerprint) {
			result = inDoubt(l.note.ID, errors.Join(errors.New(result.reason()), err))
		}
	} else if result.Outcome == Refused && !isSendID(id) {
		if err := o.recordMissed(ctx, id, last); err != nil {
			result = inDoubt(l.note.ID, errors.Join(errors.New(result.reason()), err))
		}
	}
	return o.conclude(id, l, result)
}

// followSealed settles a key whose note an earlier release sealed at random, so that only its folder has the bytes.
func (o *Outbox) followSealed(ctx context.Context, id string, l *letter, last *idRecord) Result {
	l.note = Note{ID: last.Note, To: last.To}
	if fate, err := o.client.search(ctx, last.To, last.Note, payer{}); fate == Unknown {
		return inDoubt(last.Note, errors.Join(err, errors.New("only the state folder that first sent it can send it again")))
	}
	return o.conclude(id, l, Result{Outcome: Saved, NoteID: last.Note})
}
