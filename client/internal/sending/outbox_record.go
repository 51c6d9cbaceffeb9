package sending

import (
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// RecordAndSend records a letter's key, and sends the note that the record names, which may be another folder's.
// Until the operators have answered, another folder may have sent that note, so a failure is in doubt.
func (o *Outbox) RecordAndSend(ctx context.Context, id string, l *folder.Letter) api.Result {
	last, err := o.record(ctx, id, l)
	if err == nil && !last.Paid && last.Terms == l.Fingerprint {
		if l.Outcome == api.Refused && last.Note == l.Note.ID && !last.Ours {
			return o.checkBarred(ctx, id, l)
		}
		last, err = o.decide(ctx, id, l, last)
	}
	switch {
	case errors.Is(err, api.ErrInvalid), errors.Is(err, writer.ErrKeyReused):
		return o.forget(id, err)
	case err != nil:
		return api.DoubtError(l.Note.ID, remote.IDUnchecked(err))
	case l.Unrecorded == nil && l.Outcome != api.Refused && last.Note != l.Note.ID:
		return o.giveWay(ctx, id, l, last)
	case last.Paid:
		return o.forget(id, remote.UsedOtherwise(id, true))
	case last.Terms == keyed.Refusal(l.Fingerprint) && l.Outcome == api.Refused:
		return result(l)
	case last.Terms == keyed.Refusal(l.Fingerprint):
		return o.conclude(id, l, api.RefusedBefore(last.Note, "it was refused before"))
	case last.Terms != l.Fingerprint:
		return o.forget(id, writer.KeyReused(id).Cause)
	}
	return o.follow(ctx, id, l, last)
}

// giveWay settles a note that has left, although its key's record names another: it is older than records, or operators
// lost its own. It is never sent again, so unless they have it, the record's note takes its place.
func (o *Outbox) giveWay(ctx context.Context, id string, l *folder.Letter, last *remote.IDRecord) api.Result {
	switch err := tracing.Confirm(ctx, o.Client, l.Note.To, l.Note.ID); {
	case err == nil:
		return o.concludeHeld(ctx, id, l)
	case !errors.Is(err, tracing.ErrNotHeld):
		return api.DoubtError(l.Note.ID, err)
	case last.Paid || last.Terms != l.Fingerprint: // one operator may still have it, so this is no refusal
		return api.DoubtError(l.Note.ID, errors.New("the operators do not have this note, and it is not sent again, since another state folder has used its id otherwise"))
	}
	l.Unrecorded = l.Repeated
	return o.follow(ctx, id, l, last)
}

// checkBarred is for a note that an earlier release refused in this folder alone. Another folder
// of that release may have sent it since, and left no second record. So nothing can make the refusal stand.
func (o *Outbox) checkBarred(ctx context.Context, id string, l *folder.Letter) api.Result {
	consumed, err := o.Client.Consumed(ctx, l.Note.To, l.Note.ID)
	if consumed {
		return o.conclude(id, l, api.Result{Outcome: api.Saved, NoteID: l.Note.ID})
	}
	if err == nil && settleAtLeaver(ctx, o.Client, &l.Note, api.Result{Outcome: api.InDoubt}).Outcome == api.Refused {
		return result(l)
	}
	return api.DoubtError(l.Note.ID, errors.Join(fmt.Errorf("%s; this state folder will not send it, and another may have", l.Reason), err))
}

// record returns the last record of a letter's key, which is the letter's own if there was none.
func (o *Outbox) record(ctx context.Context, id string, l *folder.Letter) (*remote.IDRecord, error) {
	if l.Unrecorded != nil && !remote.IsSendID(id) {
		if err := o.checkNotDesk(ctx, id, l.Unrecorded); err != nil {
			return nil, err
		}
	}
	if o.payer.IsRecoveredWallet() && !remote.IsSendID(id) { // whose later keys record their payments apart
		if bound, err := o.Client.BindingOf(ctx, o.payer, id, nil); err != nil || bound != nil && bound.Paid {
			return bound, err
		}
	}
	if !remote.WasRecovered(o.Key) {
		return o.Client.PutRecord(ctx, o.RecordKey(id), Record(l))
	}
	if first, err := o.Client.ReadRecord(ctx, o.RecordKey(id)); err != nil || first != nil && (first.Paid || first.Terms != l.Fingerprint) {
		return first, err // the id has another use, and must get no record that says otherwise
	}
	// A replacement key's payments have records of their own, which a thief of the first key cannot take.
	own, err := o.Client.PutRecord(ctx, keyed.RecordKey(o.Client.Net, o.Key, id), Record(l))
	if err != nil || own.Paid || own.Terms != l.Fingerprint {
		return own, err
	}
	last, err := o.Client.PutRecord(ctx, o.RecordKey(id), &own.Record)
	if err == nil && !own.Ours {
		last.Ours = false // another folder may have sent the note
	}
	return last, err
}

// decide has the key's second record stand, unless this is its first try. A folder that has refused the note tries for a refusal.
func (o *Outbox) decide(ctx context.Context, id string, l *folder.Letter, last *remote.IDRecord) (*remote.IDRecord, error) {
	switch {
	case remote.IsSendID(id): // never refused, since not every sender records it
		return last, nil
	case l.Outcome == api.Refused && last.Note == l.Note.ID:
		return o.Client.Decide(ctx, o.RecordKey(id), last, last.Refusing())
	case last.Ours && l.Unrecorded != nil:
		return last, nil
	}
	return o.Client.Decide(ctx, o.RecordKey(id), last, &last.Record)
}

// follow sends the note that the key's record names.
func (o *Outbox) follow(ctx context.Context, id string, l *folder.Letter, last *remote.IDRecord) api.Result {
	if l.Unrecorded != nil {
		note, err := o.Seal(o.Key, id, l.Unrecorded, last.Note.Time())
		if err != nil {
			return api.DoubtError(last.Note, err)
		}
		if note.ID == last.Note {
			l.Note, l.Unrecorded = note, nil
		}
	}
	if l.Note.ID != last.Note {
		return o.followSealed(ctx, id, l, last)
	}
	result := o.post(ctx, l, last.Decided() || remote.IsSendID(id))
	if result.Outcome == api.Refused && !errors.Is(result.Err, errRecipientLeft) { // that stands only if no other folder has joined in, or can
		second, err := o.Client.Decide(ctx, o.RecordKey(id), last, last.Refusing())
		if err != nil || second.Terms != keyed.Refusal(l.Fingerprint) {
			result = api.DoubtError(l.Note.ID, errors.Join(errors.New(api.Reason(result)), err))
		}
	} else if result.Outcome == api.Refused && !remote.IsSendID(id) {
		if err := o.recordMissed(ctx, id, last); err != nil {
			result = api.DoubtError(l.Note.ID, errors.Join(errors.New(api.Reason(result)), err))
		}
	}
	return o.conclude(id, l, result)
}

// followSealed settles a key whose note an earlier release sealed at random, so that only its folder has the bytes.
func (o *Outbox) followSealed(ctx context.Context, id string, l *folder.Letter, last *remote.IDRecord) api.Result {
	l.Note = format.Note{ID: last.Note, To: last.To}
	if fate, err := o.Client.Search(ctx, last.To, last.Note, api.Payer{}); fate == api.Unknown {
		return api.DoubtError(last.Note, errors.Join(err, errors.New("only the state folder that first sent it can send it again")))
	}
	return o.concludeHeld(ctx, id, l)
}

// concludeHeld ends a letter whose note a search has found.
func (o *Outbox) concludeHeld(ctx context.Context, id string, l *folder.Letter) api.Result {
	return o.conclude(id, l, settleAtLeaver(ctx, o.Client, &l.Note, api.Result{Outcome: api.Saved, NoteID: l.Note.ID}))
}
