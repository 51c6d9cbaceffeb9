package sending

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A replacement key seals other bytes than the keys before it, and a drawn id may have left with no record of its note.

// sealerOf returns the key that sends under a drawn id. That is the desk's first, if it may have used the id, so that the note is the same.
func (o *Outbox) sealerOf(ctx context.Context, id string, p *api.Payment) (format.Key, error) {
	created, drawn := keyed.TimeOf(id)
	first := api.KeyFromSeed(o.Key.Seed())
	switch {
	case !drawn || !remote.WasRecovered(o.Key):
		return o.Key, nil
	case keyed.IsBound(id) && o.isBoundBy(first, id, p):
		return first, nil
	case keyed.IsBound(id):
		return o.Key, nil
	}
	note, err := o.Seal(first, id, p, created)
	fate := api.Unknown
	if err == nil {
		fate, err = o.Client.Search(ctx, note.To, note.ID, api.Payer{})
	}
	if fate == api.Unknown { // if it comes after all, it is discarded
		return o.Key, err
	}
	return first, nil
}

// isBoundBy reports whether a key has bound an id to a payment. Each generation binds with its own signer.
func (o *Outbox) isBoundBy(key format.Key, id string, p *api.Payment) bool {
	return keyed.Bind(o.Client.Net, key.Signer(), id, api.Fingerprint(p, o.Client.Net)) == id
}
