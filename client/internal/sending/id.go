package sending

import (
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// NewID draws an idempotency key under which this outbox's key can send p, and nothing else. Send then needs one write and not two.
func (o *Outbox) NewID(p api.Payment) string {
	return keyed.DrawBoundID(o.Client.Net, o.Key.Signer(), time.Now(), api.Fingerprint(&p, o.Client.Net))
}

// RecordKey returns the side chain of a direct note's id. It is the first key's, so that it outlasts a key's replacement.
func (o *Outbox) RecordKey(id string) format.Key {
	return keyed.RecordKey(o.Client.Net, remote.FirstKey(o.Key), id)
}
