package economy

import (
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// giveUpOnDesks has a teller's twin go on with no desk's rows. Until those come, it must send no desk the money of a deal,
// which its step checks, and refuse no take that was filled. Either would leave a trade with one leg.
func (e *economy) giveUpOnDesks(w *twin) {
	last := w.lost[len(w.lost)-1]
	if len(last.facts.Account.Roster().Left) > 0 { // no rows of those are awaited
		return
	}
	w.step(last, func(d *money.Draft) money.Verdict {
		for _, desk := range last.facts.Account.Desks() {
			d.GiveUpOn(desk, 0)
		}
		d.AnswerFor(last.facts.Now + lateness)
		return money.Verdict{}
	})
	for _, key := range w.keysOf(money.MakerTable) {
		w.step(last, func(d *money.Draft) money.Verdict { return d.Tidy(key) })
	}
	for _, t := range w.lost {
		for _, s := range t.steps {
			if s.arrival == nil || s.verdict.Reason != slip.None {
				continue
			}
			if _, isDeal := s.arrival.slip.(slip.Deal); !isDeal {
				continue
			}
			again := w.step(last, func(d *money.Draft) money.Verdict { return d.Book(new(s.arrival.note)) })
			if again.Outcome == money.Refused {
				fail("wrong rebooking", "%v refuses a take that was filled: %v", &w.party, again.Reason)
			}
			e.counts["a deal comes again before the rows"]++
		}
	}
}
