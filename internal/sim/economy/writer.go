package economy

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A transition is a draft, and what its writer did with it.
type transition struct {
	*money.Draft // nil if no rule made it
	facts        *money.Facts
	steps        []step
	outputs      []*letter
}

// A step is a note that a draft booked, or else something that its writer began.
type step struct {
	arrival  *arrival
	batch    []money.Payment
	settled  *slip.Payment // out of suspense
	vacated  *party
	returned *cashOut
	deal     slip.Deal
	requote  *money.Requote // a zero one withdraws all
	tidied   *party         // the maker whose ended offers it releases
	release  bool           // of what was held
	verdict  money.Verdict
	outputs  []*letter
}

func (t *transition) String() string {
	if t == nil {
		return ""
	}
	text := fmt.Sprintf("a transition of %.8s", t.facts.Self)
	for _, s := range t.steps {
		text += fmt.Sprintf("\n\t%v %v", s.verdict.Outcome, s.verdict.Reason)
		if s.arrival != nil {
			text += fmt.Sprintf(": %v", s.arrival.letter)
		}
		for _, l := range s.outputs {
			text += fmt.Sprintf("\n\t\tmakes %v", l)
		}
	}
	return text
}

// draft begins a transition as a writer would, with what it knows at present.
func (e *economy) draft(p *party) *transition {
	if p.treasury != nil && !e.trouble(0.7) {
		p.roster = p.treasury.Account
		clear(p.answers)
	}
	paced := e.trouble(0.2)
	facts := &money.Facts{
		Self: p.address, OutputKey: seal.DeskOutputKey(e.net, p.key), Account: p.roster, Treasury: p.treasuryID(), Policy: p.policy, Trusted: p.trusted,
		Now: e.timeAt(p), Recovered: p.recovered, Unread: len(p.archive) > 0, Strangers: 100, Answers: maps.Clone(p.answers),
		Full:      func(a format.Address) bool { return e.byAddress[a].full },
		MayReturn: func(format.Address, bool) bool { return !paced },
	}
	facts.Net, facts.Wallet, facts.SignerKey = e.net, p.wallet().address, e.signerKey(p)
	facts.LowDisks = e.lowDisks
	if e.hasListsToRead(p) {
		facts.ListsRead = 1
	}
	facts.Bank = e.Banks && p == e.bank
	if p == e.home.members[0] {
		facts.Limits = e.limited.Limits
	}
	if paced {
		facts.Strangers = e.rand.IntN(2)
	}
	return &transition{Draft: money.NewDraft(facts, p.register, p.balances), facts: facts}
}

// take makes one step. It finds the facts that the step needs, but not always in time.
func (e *economy) take(p *party, t *transition, s step, rule func() money.Verdict) money.Verdict {
	for {
		edits, balances, outputs := maps.Clone(t.Edits), slices.Clone(t.Balances), len(t.Outputs)
		s.verdict = rule()
		if t.Err() != nil {
			fail("draft spoilt", "%v: %v", p, t.Err())
		}
		if s.verdict.Done() {
			for _, out := range t.Outputs[outputs:] {
				s.outputs = append(s.outputs, &letter{from: p, to: e.byAddress[out.To], slip: out.Slip})
			}
			t.steps, t.outputs = append(t.steps, s), append(t.outputs, s.outputs...)
			return s.verdict
		}
		if !reflect.DeepEqual(edits, t.Edits) || !slices.Equal(balances, t.Balances) || outputs != len(t.Outputs) {
			fail("half a step", "%v changed its draft, and then said %+v", p, s.verdict)
		}
		if len(t.steps) == 0 {
			e.oracle.checkNeed(p, s)
		}
		if need := s.verdict.Need; need.Question == money.MoneyIn || need.Question == money.PricesIn {
			if !e.inspect(p, need.Question, &s.arrival.note) {
				return s.verdict
			}
			t.facts.Answers[need] = money.Answer{}
			defer delete(t.facts.Answers, need)
			continue
		}
		if s.verdict.Outcome != money.Waits || e.trouble(0.2) || !e.answer(p, t.facts, s.verdict.Need) {
			return s.verdict
		}
	}
}

// answer finds a fact, and reports whether there is one yet.
func (e *economy) answer(p *party, facts *money.Facts, need money.Need) bool {
	var answer money.Answer
	desk := e.byAddress[need.Desk]
	switch need.Question {
	case money.Joined:
		answer.Yes = desk.treasury == p.treasury
		p.answers[need] = answer // so that a no goes stale
	case money.Elder:
		answer.Yes = desk.elder
	case money.UsedAsWallet:
		answer.Yes = desk.usedAsWallet()
	case money.Heirs:
		answer.Treasury = desk.treasuryID()
		for desk.closed && desk.heir != nil && !slices.Contains(answer.Heirs, desk.heir.address) {
			desk, answer.Heirs = desk.heir, append(answer.Heirs, desk.heir.address)
		}
		answer.Yes = !desk.closed
	case money.EstateIn:
		if slices.ContainsFunc(e.lettersFor(p), func(l *letter) bool { return isEstate(l) && l.from.treasury == p.treasury }) {
			e.counts["a note waits for an estate"]++
			return false
		}
	case money.ListsIn:
		return false
	case money.Archived:
		answer.Value = p.archive[need.Key]
		e.counts["archive searched"]++
	}
	facts.Answers[need] = answer
	return true
}

func (p *party) usedAsWallet() bool { return p.used && p.treasury == nil }

func isEstate(l *letter) bool {
	_, is := l.slip.(*slip.Estate)
	return is
}

// drain books some of what waits, in any order, and sends some of what is held.
func (e *economy) drain(p *party, waiting []arrival) *transition {
	if p.treasury != nil && slices.ContainsFunc(waiting, func(a arrival) bool { return a.from.treasury == p.treasury && p.roster.Index(a.from.address) < 0 }) {
		p.roster = p.treasury.Account // operators let it consume only the outputs of members that it knows
	}
	t := e.draft(p)
	for _, key := range p.keysOf(money.HeldTable) {
		if to := e.byAddress[format.Address([]byte(key[1:]))]; (to == nil || !to.full) && !e.trouble(0.3) {
			e.take(p, t, step{release: true}, func() money.Verdict { return t.Release(key) })
		}
	}
	inOrder := e.Passes && p.isTeller()
	if inOrder {
		waiting = e.readPass(waiting)
	}
	for place, i := range e.rand.Perm(len(waiting)) {
		a := waiting[i]
		if inOrder {
			a = waiting[place]
		} else if e.trouble(0.3) || p.heir != nil && !cannotGoBack(p, a.note.Stamp) {
			continue
		}
		if p.treasury != nil && e.trouble(0.15) || p == e.bank && e.trouble(0.4) {
			a.note.Refusal = slip.Why{Reason: slip.TurnedDown, Words: "sold out"}
		}
		if transfer, is := a.note.Slip.(*slip.Transfer); is {
			a.note.Enclosed = transfer.Enclosure // which nobody seals here
		}
		e.take(p, t, step{arrival: &a}, func() money.Verdict {
			if e.OnBook != nil {
				e.OnBook(t.facts, p.register, t.Draft, &a.note)
			}
			return t.Book(&a.note)
		})
	}
	return t
}

// receive has a party consume. At times a twin, with another clock and other notes, offers a rival.
func (e *economy) receive(p *party) {
	waiting := e.relay.waiting(p, e.calm)
	rivals := []*transition{e.drain(p, waiting)}
	if p.isTeller() && e.trouble(0.3) {
		p.clock = e.skew()
		rivals = append(rivals, e.drain(p, waiting))
	}
	e.commit(p, slices.DeleteFunc(rivals, func(t *transition) bool { return len(t.steps) == 0 })...)
}

// write commits one step that a party begins.
func (e *economy) write(p *party, s step, rule func(*money.Draft) money.Verdict) money.Verdict {
	t := e.draft(p)
	verdict := e.take(p, t, s, func() money.Verdict { return rule(t.Draft) })
	if verdict.Done() {
		e.commit(p, t)
	}
	return verdict
}

// commit commits one of some rivals. Nothing of the others remains.
func (e *economy) commit(p *party, rivals ...*transition) {
	if len(rivals) == 0 {
		return
	}
	if len(rivals) > 1 {
		e.counts["twins race"]++
	}
	for _, t := range rivals {
		p.recordFlows(t)
		for i, l := range t.outputs {
			l.stamp = &format.Stamp{Account: p.treasuryID(), Partition: p.address, Number: p.number + 1, Index: uint16(i)}
		}
	}
	t := e.relay.commit(p, rivals)
	p.number++
	e.moving = append(e.moving, t.outputs...)
	for _, l := range t.outputs {
		e.date(l)
	}
	if e.Passes {
		e.deliver(t.outputs)
	}
	if t.Draft == nil {
		e.tendTwin(p, t)
		return
	}
	p.balances = t.Balances
	p.keepPage(t)
	safeguards := p.safeguardsBefore(t)
	for key, value := range t.Edits {
		if _, archived := p.archive[key]; money.Lasting(key) && (archived || value == nil || p.register[key] != nil) {
			fail("lasting record rewritten", "%v: %q", p, key)
		}
		p.register[key] = value
		if value == nil {
			delete(p.register, key)
		}
	}
	for _, s := range t.steps {
		if s.arrival != nil {
			e.moving = slices.DeleteFunc(e.moving, func(l *letter) bool { return l == s.arrival.letter })
		}
	}
	e.last = t
	if e.Trace != nil {
		_, _ = fmt.Fprintf(e.Trace, "%v %v: %v\n", e.now, p, t)
	}
	e.oracle.committed(p, t)
	if len(safeguards) > 0 && p.isTeller() && !p.forges {
		e.restate(p, t, safeguards)
	}
	e.tendTwin(p, t)
}

// keysOf returns the keys of some tables, in order.
func (p *party) keysOf(tables ...string) (keys []string) {
	for key := range p.register {
		if slices.Contains(tables, key[:1]) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
