package booking

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// SetPolicy also records whom that removes, so that no old copy of a setting lists them again.
func (d *Draft) SetPolicy(p *ledger.Policy, unrecorded *ledger.Removed) {
	var before ledger.Policy
	var removed ledger.Removed
	d.Load(ledger.PolicyKey, &before)
	d.Load(ledger.RemovedKey(d.Key), &removed)
	d.Set(ledger.PolicyKey, codec.Encode(p))
	if after := unrecorded.With(&removed, p).With(p.Removed, p).After(&before, p); !after.Equal(&removed) {
		d.Set(ledger.RemovedKey(d.Key), codec.Encode(after))
	}
}
