package money

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can lose the transition in which a bank turned a payout down, and keep its return. No recovery stops
// a bank from consuming, so it returns that payout again. The sum that it was paid may cover both.

// CameBackTable has a cameBack for each payout that has come back. A hand-over moves it with the sums that were paid out.
const CameBackTable = ReconciledKey + "p"

func cameBackKey(r *slip.Return) string {
	digest := sha256.Sum256(codec.Encode(&r.Payment))
	return CameBackTable + string(digest[:16])
}

// A cameBack is when a return was made.
type cameBack struct{ at slip.Time }

func (c *cameBack) Code(coder *codec.Coder) { codec.Uint(coder, &c.at) }

// hasComeBack reports a return like an earlier one, if a recovery may have lost the making of either. Otherwise they are equal parts of a payout.
func (d *Draft) hasComeBack(r *slip.Return) bool {
	first, found := load[cameBack](d, cameBackKey(r))
	return found && MayBeLost(min(first.at, d.noteTime), max(d.facts.Mark, d.reconciled().Mark))
}

// noteComeBack records the return of a payout. An earlier release's return need not name a payment of its own.
func (d *Draft) noteComeBack(note *Note, r *slip.Return) {
	if note.Plain == nil {
		d.put(cameBackKey(r), &cameBack{d.noteTime})
	}
}
