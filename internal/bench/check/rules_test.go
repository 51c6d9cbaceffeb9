package check

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

// A story adds to the record of a world with the desks a and b.
type story func(w *world, a, b *writer)

func (s story) check() Report {
	w := newWorld(2)
	s(w, w.desks[0], w.desks[1])
	return Run(w.Record)
}

// transfer has a receive 10 and pay b 4 in transition 1, which b consumes in its own.
func transfer(w *world, a, b *writer) {
	payment := w.note(b, 4)
	w.step(a, notes(w.send(a, 10)), payment)
	w.step(b, notes(payment))
}

type breach struct {
	name  string
	rules []Rule
	play  story
}

var breaches = []breach{
	{"an acknowledged note vanishes", []Rule{Lost}, func(w *world, a, _ *writer) {
		w.send(a, 1)
		w.Drained.Add(a.party)
	}},
	{"a wallet spends its wages twice", []Rule{Unbacked}, func(w *world, a, _ *writer) {
		wages, first, second := w.note(w.wallet, 5), w.note(a, 5), w.note(a, 5)
		w.step(a, notes(w.send(a, 10)), wages)
		w.step(w.wallet, notes(wages, w.send(w.wallet, 5)), first, second)
		w.step(a, notes(first, second))
		w.readRoot(2, 0)
	}},
	{"a payment is consumed for nothing", []Rule{Burned}, func(w *world, a, b *writer) {
		payment := w.note(b, 4)
		w.step(a, notes(w.send(a, 10)), payment)
		p := w.draft(b, notes(payment))
		p.Discarded, p.Accepted, p.Balances = p.Consumed, nil, nil
		w.commit(b, p)
		w.readRoot(1, 1)
	}},
	{"a committed output vanishes", []Rule{Lost}, func(w *world, a, b *writer) {
		w.step(a, notes(w.send(a, 1)), w.note(b, 1))
		w.Drained.Add(a.party, b.party)
	}},
	{"a note in doubt is delivered and vanishes", []Rule{Lost}, func(w *world, a, _ *writer) {
		w.deliver(w.offer(w.note(a, 1), history.InDoubt))
		w.Drained.Add(a.party)
	}},
	{"only a transition that never committed consumes a note", []Rule{Lost}, func(w *world, a, _ *writer) {
		w.sign(w.draft(a, notes(w.send(a, 1))))
		w.Drained.Add(a.party)
		w.readChains()
	}},
	{"a certified transition vanishes", []Rule{LostCommit}, func(w *world, a, _ *writer) {
		w.step(a, nil)
		a.chain = nil
		w.readChains()
	}},
	{"a fetch skips a note", []Rule{Skipped}, func(w *world, a, _ *writer) {
		first, second := w.send(a, 1), w.send(a, 2)
		w.fetch(a, second)
		w.step(a, notes(first, second))
	}},
	{"an output leaves its mailbox between two fetches", []Rule{Skipped}, func(w *world, a, b *writer) {
		w.fetch(b, w.step(a, notes(w.send(a, 1)), w.note(b, 1)).Outputs...)
		w.fetch(b)
	}},
	{"two transitions consume a note", []Rule{ConsumedTwice, NotConserved}, func(w *world, a, _ *writer) {
		n := w.send(a, 1)
		w.step(a, notes(n))
		w.step(a, notes(n))
		w.readRoot(2, 0)
	}},
	{"one transition consumes an opaque note twice", []Rule{ConsumedTwice}, func(w *world, a, _ *writer) {
		w.Opaque = true
		n := w.send(a, 1)
		w.step(a, notes(n, n))
		w.readRoot(1, 0)
	}},
	{"nobody sent a delivered note", []Rule{Invented}, func(w *world, a, _ *writer) { w.deliver(w.note(a, 1)) }},
	{"nobody sent a fetched note", []Rule{Invented}, func(w *world, a, _ *writer) { w.fetch(a, w.note(a, 1)) }},
	{"nobody sent a consumed note", []Rule{Invented}, func(w *world, a, _ *writer) { w.step(a, notes(w.note(a, 0))) }},
	{"a note's content changes", []Rule{Altered}, func(w *world, a, _ *writer) {
		n := w.send(a, 1)
		n.Content++
		w.deliver(n)
	}},
	{"another mailbox gets a note", []Rule{Misdelivered}, func(w *world, a, b *writer) { w.fetch(b, w.send(a, 1)) }},
	{"another chain consumes a note", []Rule{Misdelivered}, func(w *world, a, b *writer) { w.step(b, notes(w.send(a, 1))) }},
	{"twins are both told saved", []Rule{Fork}, func(w *world, a, _ *writer) {
		w.tell(w.sign(w.draft(a, nil)), history.Saved)
		w.step(a, nil)
	}},
	{"a hash link is broken", []Rule{Fork}, func(w *world, a, _ *writer) {
		w.step(a, nil)
		p := w.draft(a, nil)
		p.header.Previous = w.hash()
		w.commit(a, p)
	}},
	{"transition 1 has a predecessor", []Rule{Fork}, func(w *world, a, _ *writer) {
		p := w.draft(a, nil)
		p.header.Previous = w.hash()
		w.commit(a, p)
	}},
	{"a number is missing", []Rule{Gap}, func(w *world, a, _ *writer) {
		a.land(w.draft(a, nil))
		w.step(a, nil)
		w.Ends.Add(history.ChainEnd{Partition: a.party, Number: 2})
	}},
	{"nobody signed a commit", []Rule{Unsigned}, func(w *world, a, b *writer) {
		a.land(w.draft(a, nil, w.note(b, 0)))
		w.readChains()
	}},
	{"a desk credits more than was sent", []Rule{Balance, NotConserved}, func(w *world, a, _ *writer) {
		n := w.send(a, 1)
		n.Amount = 100
		w.step(a, notes(n))
		w.readRoot(1, 0)
	}},
	{"a desk pays without a debit", []Rule{Balance, NotConserved}, func(w *world, a, b *writer) {
		p := w.draft(a, notes(w.send(a, 5)), w.note(b, 5))
		p.Balances = p.Accepted
		w.commit(a, p)
		w.readRoot(1, 0)
	}},
	{"a root folds a beaten transition", []Rule{UncommittedLeaf}, func(w *world, a, _ *writer) {
		loser := w.sign(w.draft(a, nil))
		w.step(a, nil)
		r := w.root(0, 0)
		r.Leaves[0] = loser.leaf()
		w.Roots.Add(r)
	}},
	{"a root folds a tail that was dropped", []Rule{UncommittedLeaf}, func(w *world, a, _ *writer) {
		a.land(w.sign(w.draft(a, nil)))
		w.readRoot(1, 0)
		a.chain = nil
		w.readChains()
	}},
	{"a root has another sub-root", []Rule{UncommittedLeaf}, func(w *world, a, _ *writer) {
		w.step(a, nil)
		r := w.root(1, 0)
		r.Leaves[0].SubRoot = w.hash()
		w.Roots.Add(r)
	}},
	{"a root is read before its leaf is signed", []Rule{UncommittedLeaf}, func(w *world, a, _ *writer) {
		r := w.root(0, 0)
		r.Leaves[0] = w.step(a, nil).leaf()
		w.Roots.Add(r)
	}},
	{"two roots each lead in a partition", []Rule{RootFork}, func(w *world, a, b *writer) {
		w.step(a, nil)
		w.step(b, nil)
		w.step(b, nil)
		w.readRoot(1, 0)
		w.readRoot(0, 2)
	}},
	{"a new reader gets an older root", []Rule{RootWentBack}, func(w *world, a, b *writer) {
		transfer(w, a, b)
		w.readRoot(1, 1)
		r := w.root(1, 0)
		r.Reader = 1
		w.Roots.Add(r)
	}},
	{"one reader sees a root go back within the clocks' skew", []Rule{RootWentBack}, func(w *world, a, b *writer) {
		w.Skew = 50 * time.Millisecond
		transfer(w, a, b)
		w.readRoot(1, 1)
		w.readRoot(1, 0)
	}},
	{"a root counts a payment twice", []Rule{InconsistentCut, NotConserved}, func(w *world, a, b *writer) {
		transfer(w, a, b)
		w.readRoot(0, 1)
	}},
	{"low marks hide an inconsistent cut of opaque notes", []Rule{InconsistentCut, WrongMarks}, func(w *world, a, b *writer) {
		w.Opaque = true
		p := w.draft(b, w.step(a, nil, w.note(b, 0)).Outputs)
		clear(p.header.Marks)
		w.commit(b, p)
		w.readRoot(0, 1)
	}},
	{"a mark is inflated", []Rule{WrongMarks}, func(w *world, a, _ *writer) {
		p := w.draft(a, nil)
		p.header.Marks[1] = 9
		w.commit(a, p)
		w.readRoot(0, 0)
	}},
	{"a refused note is delivered", []Rule{RefusedAppeared}, func(w *world, a, _ *writer) {
		w.deliver(w.offer(w.note(a, 1), history.Refused))
	}},
	{"a refused transition commits", []Rule{RefusedAppeared}, func(w *world, a, _ *writer) {
		a.land(w.tell(w.sign(w.draft(a, nil)), history.Refused))
		w.readChains()
	}},
	{"a refused transition pays", []Rule{RefusedAppeared}, func(w *world, a, b *writer) {
		w.deliver(w.tell(w.sign(w.draft(a, nil, w.note(b, 0))), history.Refused).Outputs[0])
	}},
	{"a beaten transition pays", []Rule{HalfApplied}, func(w *world, a, b *writer) {
		w.deliver(w.sign(w.draft(a, nil, w.note(b, 0))).Outputs[0])
		w.step(a, nil)
	}},
	{"two operators save a note", []Rule{NoMajority}, func(w *world, a, _ *writer) {
		w.kill(0, 1, 2)
		w.send(a, 1)
	}},
	{"two operators commit", []Rule{NoMajority}, func(w *world, a, _ *writer) {
		w.kill(0, 1, 2)
		w.step(a, nil)
	}},
	{"two operators serve a root", []Rule{NoMajority}, func(w *world, _, _ *writer) {
		w.kill(0, 1, 2)
		w.readRoot(0, 0)
	}},
	{"three operators refuse everything", []Rule{Stalled}, func(w *world, _, _ *writer) {
		w.kill(0, 1, 1)
		w.refuseFor(2 * Patience)
	}},
	{"a note waits with all operators up", []Rule{Stalled}, func(w *world, a, _ *writer) {
		w.Sends.Add(history.Send{Note: w.note(a, 1), Start: w.tick(), End: w.wait(2 * Patience), Outcome: history.Saved})
	}},
}

func TestEachRuleFailsOnARecordThatBreaksIt(t *testing.T) {
	untested := maps.Clone(promiseOf)
	for _, breach := range slices.Concat(breaches, moneyBreaches, tradeBreaches) {
		for _, rule := range breach.rules {
			delete(untested, rule)
		}
		t.Run(breach.name, func(t *testing.T) {
			report := breach.play.check()
			if got := slices.Sorted(maps.Keys(report.Broken)); !slices.Equal(got, slices.Sorted(slices.Values(breach.rules))) {
				t.Errorf("want %v broken, got %v", breach.rules, report.Examples)
			}
		})
	}
	if len(untested) > 0 {
		t.Errorf("no record breaks %v", untested)
	}
}

func TestAReportNamesNotesAndStaysShort(t *testing.T) {
	w := newWorld(1)
	n := w.send(w.desks[0], 1)
	w.Drained.Add(n.To)
	for range 100 {
		w.deliver(w.note(w.wallet, 1))
	}
	report := Run(w.Record)
	if report.Violations != 101 || len(report.Examples) != 1+examplesPerRule {
		t.Fatalf("got %d violations and %d examples", report.Violations, len(report.Examples))
	}
	if got := report.Examples[0].String(); !strings.HasPrefix(got, "promise 1, lost: note "+n.ID.String()) {
		t.Errorf("got %q", got)
	}
}
