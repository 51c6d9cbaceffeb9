package money

import "noterelay.example/noterelay/internal/format/slip"

// An account's controls bind whoever holds its key, by whatever way that asks. A key can found a treasury of its own, or write
// a chain, and then turn credits down or give the account up. So while there are controls, that moves nothing.

func (a *account) isControlled() bool { return a.Controls.Frozen || len(a.Controls.Limits) > 0 }

// evadesControls reports a note from the chain of such a key, or a bounce off it, unless the treasury has made that key a member.
func (d *Draft) evadesControls(note *Note) bool {
	w := slip.WalletOf(note.From)
	return note.Stamp != nil && !d.facts.isColleague(note.Stamp) && d.facts.keeps(w) && d.account(w).isControlled()
}
