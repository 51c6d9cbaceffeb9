package money

import (
	"cmp"

	"noterelay.example/noterelay/internal/format/slip"
)

// question tells a payer what a recall of its payment would come to, and changes nothing.
func (d *Draft) question(note *Note, q *slip.Question) Verdict {
	if q.Payer != note.From || !d.facts.keeps(slip.WalletOf(q.Payee)) {
		return because(Read, slip.Misrouted)
	}
	credit, reason := d.askedCredit(q)
	if to, _, _ := d.route(q.Payee); reason == slip.NoSuchCredit && to != d.facts.Self { // it is paid straight
		reason = slip.Claimed
	}
	switch {
	case reason == slip.None:
		reason = cmp.Or(d.barToRecall(&q.Recall, credit), slip.Unclaimed)
	case reason != slip.Claimed && reason != slip.NoSuchCredit, d.facts.inRoster(note.From):
	case !d.paceStranger(): // nothing here shows that it ever paid
		return because(Read, slip.Paced)
	}
	if !d.facts.Full(note.signer()) {
		d.send(note.signer(), &slip.Denial{Recall: slip.Recall{Payer: q.Payer, Payee: q.Payee, Ref: q.Asked}, Reason: reason})
	}
	return Verdict{}
}
