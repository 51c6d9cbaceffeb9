package economy

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// mailbox returns the key that the account's teller must heed and tell.
func (a *account) mailbox() *party {
	if a.key != nil {
		return a.key
	}
	return a.holder
}

// heeded enters a note's custody, and reports whether its signer acts for the account. Any other must change nothing.
func (j judge) heeded(a *account) bool {
	l := j.arrival.letter
	if m := l.mandate; m != nil && !l.forged && j.facts.Account.Index(m.Wallet) < 0 {
		switch isFirst := a.custody == (format.Custody{}); {
		case isFirst && a.allowance.Frozen:
			j.e.counts["a frozen wallet gets no words"]++
		case isFirst, m.Custody.Recovery == a.custody.Recovery && m.Custody.Generation > a.custody.Generation:
			a.custody = m.Custody
			if m.Custody.Generation > 0 {
				j.replaced(a, l.signer())
			}
		}
	}
	if l.signer() == a.mailbox() {
		return true
	}
	denies := func(out *letter) bool { _, is := out.slip.(*slip.Denial); return is && out.to == l.signer() }
	if j.verdict.Outcome != money.Read || len(j.outputs) > 1 ||
		j.verdict.Reason != slip.Paced && !slices.ContainsFunc(j.outputs, denies) {
		fail("heeded another key", "%v says %+v to %v, and %v acts for %v", j.p, j.verdict, l.signer(), a.mailbox(), a.holder)
	}
	j.e.counts["a key is not heeded: "+j.verdict.Reason.String()]++
	return false
}

func (j judge) replaced(a *account, key *party) {
	j.e.counts["a wallet is recovered"]++
	earlier := a.mailbox()
	earlier.shutOuts[j.p.treasury] = a.number() + 1
	if !earlier.full && !slices.ContainsFunc(j.outputs, func(l *letter) bool { return l.to == earlier }) {
		fail("not told", "%v leaves %v with its last balance", j.p, earlier)
	}
	a.key, a.open = key, true
	j.move(a, slip.Stated, "", 0)
	if len(j.sharesOf(a.holder)) > 0 {
		j.e.counts["a recovery ends offers"]++
	}
	j.endOffers(a.holder, true)
}

// checked judges the answer to a Check.
func (j judge) checked(a *account, q *slip.Check) {
	want := slip.OtherWords
	if m := j.arrival.mandate; a.custody == (format.Custody{}) {
		want = slip.NoWords
	} else if m != nil && m.Custody.Recovery == a.custody.Recovery {
		want = slip.WordsSet
	}
	if !slices.ContainsFunc(j.outputs, func(l *letter) bool {
		answer, is := l.slip.(*slip.Denial)
		return is && l.to == a.mailbox() && answer.Ref == q.Ref && answer.Reason == want
	}) {
		fail("false answer", "%v does not tell %v that %v", j.p, a.mailbox(), want)
	}
}

func (j judge) staffControl(c *slip.StaffControl) {
	a, want := j.account(j.p, c.Wallet), slip.Report{Ref: c.Ref}
	if j.arrival.forged {
		if len(j.outputs) > 0 {
			fail("controls broken", "%v heeds a staff key that was changed", j.p)
		}
		return
	}
	if j.facts.Now < c.Until {
		if c.Version > 0 {
			j.setControls(&c.Control)
		}
		want.Controls, want.Protected, want.Generation = a.allowance.Controls, a.custody != format.Custody{},
			a.custody.Generation
	}
	if !j.arrival.from.full && !slices.ContainsFunc(j.outputs, func(l *letter) bool {
		got, is := l.slip.(*slip.Report)
		return is && (got.Reason == slip.StaffKeyEnded) == (j.facts.Now >= c.Until) && got.Version == want.Version &&
			got.Frozen == want.Frozen && got.Protected == want.Protected && got.Generation == want.Generation
	}) {
		fail("controls broken", "%v does not report %+v", j.p, want)
	}
}
