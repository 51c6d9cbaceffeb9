package money

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can lose the transition in which a bank turned a payout down, and keep its return. No recovery stops
// a bank from consuming, so it returns that payout again. The sum that it was paid may cover both.

// CameBackTable has a cameBack for each payout that has come back. An heir gets it with the sums that were paid out.
const CameBackTable = ReconciledKey + "p"

func cameBackKey(r *slip.Return) string {
	digest := sha256.Sum256(codec.Encode(&r.Payment))
	return CameBackTable + string(digest[:16])
}

// A cameBack is when a return was made.
type cameBack struct{ at slip.Time }

func (c *cameBack) Code(coder *codec.Coder) { codec.Uint(coder, &c.at) }

// hasComeBack reports a return like an earlier one, if a recovery may have lost the making of either. Otherwise they are
// equal parts of a payout. So are two of the same moment, since no recovery can have come between those.
func (d *Draft) hasComeBack(r *slip.Return) bool {
	first, found := load[cameBack](d, cameBackKey(r))
	mark := max(d.facts.Mark, d.reconciled().Mark)
	return found && first.at != d.noteTime && MayBeLost(min(first.at, d.noteTime), mark)
}

// noteComeBack records the return of a payout. An earlier release's return need not name a payment of its own.
func (d *Draft) noteComeBack(note *Note, r *slip.Return) {
	if note.Plain == nil {
		d.put(cameBackKey(r), &cameBack{d.noteTime})
	}
}
