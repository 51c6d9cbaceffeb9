package economy

import (
	"maps"
	"slices"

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

// giveUpOnPayees has a teller's twin go on with nobody's rows, while the orders that it had paid come again. It must
// pay none, which its step checks, and refuse none. Once the rows have come, it must have the teller's books.
func (e *economy) giveUpOnPayees(p *party, w *twin) {
	last := w.lost[len(w.lost)-1]
	account := last.facts.Account
	parties := slices.Concat(account.Partitions, account.AllBanks())
	if len(account.Roster().Left)+len(account.Roster().FormerBanks) > 0 { // no rows of those are awaited
		return
	}
	answered := w.register[money.ReconciledKey]
	w.step(last, func(d *money.Draft) money.Verdict {
		for _, party := range parties {
			d.GiveUpOn(party, 0)
		}
		d.AnswerFor(last.facts.Now + lateness)
		return money.Verdict{}
	})
	for s := range w.lostSteps {
		if s.arrival == nil || s.verdict.Outcome != money.Paid || len(survivorsOf(s)) == 0 {
			continue
		}
		if _, isOrder := s.arrival.slip.(*slip.Order); isOrder {
			again := w.step(last, func(d *money.Draft) money.Verdict { return d.Book(new(s.arrival.note)) })
			if again.Outcome == money.Refused {
				fail("wrong rebooking", "%v refuses an order that an unheard party was paid: %v", p, again.Reason)
			}
			e.counts["an order comes again before the rows"]++
		}
	}
	for _, party := range parties {
		delete(w.register, money.UnheardKey(party))
	}
	w.register[money.ReconciledKey] = answered // or its offers would end, and the teller's have not
	e.recover(p, w)
}

// tendBanksTwin is tendTwin for the bank, which no recovery stops from consuming.
func (e *economy) tendBanksTwin(p *party, t *transition) {
	r := &e.recoveries
	isPayout := func(s step) bool {
		if s.arrival == nil || s.arrival.note.Bounce != nil || s.arrival.note.Stamp == nil {
			return false
		}
		transfer, is := s.arrival.note.Slip.(*slip.Transfer)
		return is && transfer.Amount > 0 && (s.verdict.Outcome == money.Credited || len(survivorsOf(s)) > 0)
	}
	if w := r.twins[p]; w != nil && t.Draft != nil && !slices.ContainsFunc(t.steps, not(isPayout)) {
		w.lost = append(w.lost, t)
		e.recoverBank(p, w.again())
	} else {
		r.twins[p] = &twin{party: p.copy()}
	}
}

func not(test func(step) bool) func(step) bool { return func(s step) bool { return !test(s) } }

// recoverBank offers the twin its payouts again, now all welcome, before and after their payers' rows.
// It must end with the bank's balances.
func (e *economy) recoverBank(p *party, w *twin) {
	last := &transition{facts: new(*w.lost[len(w.lost)-1].facts)}
	last.facts.Mark = last.facts.Now + lateness
	var waiting []money.Note
	var survivors []money.Survivor
	for s := range w.lostSteps {
		note := s.arrival.note
		if _, trusted := last.facts.Trusted[note.Stamp.Account]; !trusted {
			return
		}
		note.Refusal = slip.Why{}
		waiting, survivors = append(waiting, note), append(survivors, survivorsOf(s)...)
	}
	if !w.hasDistinctRefs() {
		return
	}
	last.facts.Answers = map[money.Need]money.Answer{}
	for _, t := range w.lost {
		maps.Copy(last.facts.Answers, t.facts.Answers)
	}
	offer := func() {
		waiting = slices.DeleteFunc(waiting, func(note money.Note) bool {
			return w.step(last, func(d *money.Draft) money.Verdict { return d.Book(&note) }).Done()
		})
	}
	offer()
	for _, s := range survivors {
		w.step(last, func(d *money.Draft) money.Verdict { return d.Rebook(s) })
		e.counts["a bank's return is rebooked"]++
	}
	for _, note := range waiting {
		w.step(last, func(d *money.Draft) money.Verdict { d.Hear(note.From, last.facts.Mark); return money.Verdict{} })
	}
	offer()
	if len(waiting) > 0 || !maps.Equal(sumsOf(w.balances), sumsOf(p.balances)) {
		fail("wrong rebooking", "the bank has %v for %v, and %d payouts wait, having lost %v",
			w.balances, p.balances, len(waiting), w.lost)
	}
}

// hasDistinctRefs is false if a forger has used another's Ref among the payouts.
func (w *twin) hasDistinctRefs() bool {
	refs, count := map[slip.Ref]bool{}, 0
	for s := range w.lostSteps {
		refs[s.arrival.note.Slip.(*slip.Transfer).Ref] = true
		count++
	}
	return len(refs) == count
}
