package sending

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/reconciling"
	"noterelay.example/noterelay/client/internal/tracing"
)

// Fate asks what became of the note sent under id, from this folder or another.
// It may read the key's whole chain.
func (o *Outbox) Fate(ctx context.Context, id string) (api.Fate, error) {
	sent, err := o.find(ctx, id, 0)
	if err != nil {
		return api.Unknown, err
	}
	legs := []api.Leg{sent.Leg()}
	if err := tracing.Trace(ctx, o.Client, o.Key, 0, legs); err != nil {
		return api.Unknown, err
	}
	return legs[0].Fate, nil
}

// Find is Get that asks the operators too. A note that they have lost is in doubt.
func (o *Outbox) Find(ctx context.Context, id string) (api.Sent, error) {
	sent, err := o.findAfter(ctx, id, 0)
	if err != nil || sent.Number == 0 {
		return sent, err
	}
	return tracing.UnlessLost(ctx, o.Client, o.Key, sent)
}

// findAfter is Find for an id that no transition has up to a number. It leaves a payment's notes for Trace to look for.
func (o *Outbox) findAfter(ctx context.Context, id string, after uint64) (api.Sent, error) {
	sent, err := o.find(ctx, id, after)
	if leg := sent.Leg(); !leg.Saved || !leg.Direct() {
		return sent, err
	}
	if err == nil {
		err = tracing.Confirm(ctx, o.Client, sent.To, sent.NoteID)
	}
	if err != nil {
		sent.Result = api.DoubtError(sent.NoteID, err)
	}
	if errors.Is(err, tracing.ErrNotHeld) {
		return sent, nil
	}
	return sent, err
}

// find returns the note that id names. That is this folder's, unless the operators lack it and name another.
func (o *Outbox) find(ctx context.Context, id string, after uint64) (api.Sent, error) {
	here, hereErr := o.Get(id)
	if hereErr != nil && !errors.Is(hereErr, api.ErrUnknownKey) {
		return here, hereErr
	}
	if here.Outcome == api.Saved {
		if err := tracing.Confirm(ctx, o.Client, here.To, here.NoteID); !errors.Is(err, tracing.ErrNotHeld) {
			return here, err
		}
	}
	anywhere, err := tracing.FindAfter(ctx, o.Client, o.payer, id, after)
	if hereErr != nil {
		anywhere, err = reconciling.UnlessUnreconciled(ctx, o.opener, o.Key, id, anywhere, err)
	}
	if hereErr == nil && (errors.Is(err, api.ErrUnknownKey) || err == nil && anywhere.NoteID == here.NoteID && anywhere.Outcome != api.Refused) {
		return here, nil
	}
	return anywhere, err
}
