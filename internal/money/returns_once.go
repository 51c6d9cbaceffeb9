package money

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can lose the transition in which a bank turned a payout down, and keep its return. No recovery stops
// a bank from consuming, so it returns that payout again. The sum that it was paid may cover both.

const cameBackPrefix = ReconciledKey + "p" // for each payout that has come back

func cameBackKey(r *slip.Return) string {
	digest := sha256.Sum256(codec.Encode(&r.Payment))
	return cameBackPrefix + string(digest[:16])
}

func (d *Draft) hasComeBack(r *slip.Return) bool {
	return d.facts.Account != nil && d.get(cameBackKey(r)) != nil
}

// noteComeBack records the return of a member's payout. An earlier release's return need not name a payment of its own.
func (d *Draft) noteComeBack(note *Note, r *slip.Return) {
	if d.facts.Account != nil && note.Plain == nil {
		d.set(cameBackKey(r), []byte{1})
	}
}
