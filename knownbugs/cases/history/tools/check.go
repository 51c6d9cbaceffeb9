//go:build ignore

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)

	settling    = time.Second             // after a change of the faults, before calls are held to it
	longestCall = 6500 * time.Millisecond // the default timeout, a write's extra second, and some slack
	delivery    = 15 * time.Second        // of a payment, while there is a majority
	rootLag     = 10 * time.Second        // while all is well
)

// A Verdict counts how often each rule was tested, and lists what broke it.
type Verdict struct {
	tested map[string]int
	broken map[string][]string
}

func (v *Verdict) test(rule string, holds bool, format string, args ...any) {
	v.tested[rule]++
	if !holds {
		v.broken[rule] = append(v.broken[rule], fmt.Sprintf(format, args...))
	}
}

func (v *Verdict) print() (held bool) {
	for _, rule := range slices.Sorted(maps.Keys(v.tested)) {
		faults := v.broken[rule]
		if len(faults) == 0 {
			fmt.Printf("held    %-72s %d\n", rule, v.tested[rule])
			continue
		}
		fmt.Printf("BROKEN  %-72s %d of %d\n", rule, len(faults), v.tested[rule])
		for _, fault := range faults[:min(len(faults), 12)] {
			fmt.Println("         ", fault)
		}
	}
	return len(v.broken) == 0
}

func (e *Entry) String() string {
	return fmt.Sprintf("[%.2f-%.2f s %s %s>%s via %d shard %d %s %s #%d %s %s]",
		e.Start.Seconds(), e.End.Seconds(), e.Kind, e.Who, e.To, e.Via, e.Shard, e.ID, e.Note, e.Number, e.Outcome, e.Text)
}

// A transition is one of a final chain.
type transition struct {
	hash   string
	signed *Entry        // nil if it was written before the record began
	known  time.Duration // when any client first knew it to be committed
}

// A note is all that the record says of one.
type note struct {
	id, to         string
	amount         uint64
	sent, saved    time.Duration
	mayExist       bool // not every try was refused
	paidBy, usedBy *transition
	seen           time.Duration // when a fetch first gave it
}

type checker struct {
	*Verdict
	byKind    map[string][]*Entry
	chains    map[string][]*transition // from number 1
	notes     map[string]*note
	mailboxes map[string][]*note
}

func check(entries []Entry) *Verdict {
	c := &checker{
		Verdict: &Verdict{map[string]int{}, map[string][]string{}},
		byKind:  map[string][]*Entry{}, chains: map[string][]*transition{}, notes: map[string]*note{}, mailboxes: map[string][]*note{},
	}
	for i := range entries {
		c.byKind[entries[i].Kind] = append(c.byKind[entries[i].Kind], &entries[i])
	}
	for _, step := range []func(){c.readChains, c.readNotes, c.fencing, c.fetches, c.finalMailboxes, c.lookups, c.ids, c.money, c.roots, c.availability} {
		step()
	}
	return c.Verdict
}

// good returns the calls of some kinds that succeeded.
func (c *checker) good(kinds ...string) (list []*Entry) {
	for _, kind := range kinds {
		for _, e := range c.byKind[kind] {
			if e.Outcome == saved {
				list = append(list, e)
			}
		}
	}
	return list
}

func (c *checker) at(who string, number uint64) *transition {
	if number == 0 || number > uint64(len(c.chains[who])) {
		return nil
	}
	return c.chains[who][number-1]
}

// knownBy returns the last number of a chain that some client knew to be committed before a time.
func (c *checker) knownBy(who string, when time.Duration) uint64 {
	number, _ := slices.BinarySearchFunc(c.chains[who], when, func(t *transition, when time.Duration) int { return cmp.Compare(t.known, when) })
	return uint64(number)
}

func (c *checker) readChains() {
	lengths := map[string]*[operators]uint64{}
	for _, e := range c.byKind[kindHeader] {
		if lengths[e.Who] == nil {
			lengths[e.Who] = new([operators]uint64)
		}
		before := c.at(e.Who, e.Number-1)
		c.test("B3 C1 a chain has no gap, and each header links to the last",
			e.Number == lengths[e.Who][e.Via]+1 && (e.Number == 1 || before != nil && before.hash == e.Previous), "%v", e)
		lengths[e.Who][e.Via] = e.Number
		if t := c.at(e.Who, e.Number); t != nil {
			c.test("B3 C1 all operators give the same chain", t.hash == e.Hash, "%v", e)
		} else {
			c.chains[e.Who] = append(c.chains[e.Who], &transition{hash: e.Hash, known: never})
		}
	}
	for who, each := range lengths {
		c.test("B3 C1 all operators give the same chain", slices.Min(each[:]) == slices.Max(each[:]), "%s has the lengths %v", who, *each)
	}
	for _, e := range c.byKind[kindSign] {
		if t := c.at(e.Who, e.Number); t != nil && t.hash == e.Hash && t.signed == nil {
			t.signed = e
		}
	}
	learn := func(rule string, e *Entry, who string, number uint64, hash string) {
		t := c.at(who, number)
		c.test(rule, number == 0 || t != nil && (hash == "" || t.hash == hash), "%s #%d in %v", who, number, e)
		if t != nil {
			t.known = min(t.known, e.End)
		}
	}
	for _, e := range append(c.good(kindBalance, kindPay), c.byKind[kindCommit]...) {
		learn("B3 C1 what was called committed is in the final chain", e, e.Who, e.Number, e.Hash)
	}
	for _, e := range c.good(kindRoot) {
		for _, leaf := range e.Leaves {
			learn("B4 a root folds only committed transitions", e, leaf.Who, leaf.Number, leaf.Hash)
		}
	}
	for who, chain := range c.chains {
		for i := len(chain) - 1; i >= 0; i-- {
			if i > 0 {
				chain[i-1].known = min(chain[i-1].known, chain[i].known)
			}
			joined := i == 0 && strings.HasPrefix(who, "desk") // by `dev up`
			c.test("C3 each transition was signed by its key's writer", chain[i].signed != nil || joined, "%s #%d", who, i+1)
		}
	}
}

func (c *checker) note(id, to string) *note {
	if c.notes[id] == nil {
		c.notes[id] = &note{id: id, to: to, sent: never, saved: never, seen: never}
		c.mailboxes[to] = append(c.mailboxes[to], c.notes[id])
	}
	return c.notes[id]
}

func (c *checker) committed(visit func(who string, t *transition)) {
	for who, chain := range c.chains {
		for _, t := range chain {
			if t.signed != nil {
				visit(who, t)
			}
		}
	}
}

func (c *checker) readNotes() {
	for _, e := range slices.Concat(c.byKind[kindSend], c.byKind[kindNamed]) {
		if e.Note == "" {
			continue
		}
		n := c.note(e.Note, e.To)
		n.amount, n.sent, n.mayExist = e.Amount, min(n.sent, e.Start), n.mayExist || e.Outcome != refused
		if e.Outcome == saved {
			n.saved = min(n.saved, e.End)
			c.test("B1 N1 N5 a receipt verifies offline, with three signers", len(slices.Compact(slices.Clone(e.Operators))) >= 3, "%v", e)
		}
	}
	c.committed(func(_ string, t *transition) {
		for _, out := range t.signed.Paid {
			n := c.note(out.Note, out.To)
			n.amount, n.sent, n.mayExist, n.paidBy = out.Amount, t.signed.Start, true, t
		}
	})
	c.committed(func(who string, t *transition) {
		for _, in := range t.signed.Consumed {
			n := c.notes[in.Note]
			c.test("C3 N3 a consumed note was sent, or paid by a commit, to that mailbox", n != nil && n.to == who && n.amount == in.Amount, "%v in %v", in, t.signed)
			if n != nil {
				c.test("B5 C4 I1 a refused note never takes effect", n.mayExist, "%s in %v", n.id, t.signed)
				c.test("B2 N4 no note is consumed twice", n.usedBy == nil, "%s in %v", n.id, t.signed)
				n.usedBy = t
			}
		}
	})
}

// fencing checks that a writer commits nothing that it signed after a later writer's claim was granted.
func (c *checker) fencing() {
	claims, own := map[string][]*Entry{}, map[int]*Entry{}
	for _, e := range c.good(kindClaim) {
		claims[e.Who], own[e.Writer] = append(claims[e.Who], e), e
	}
	c.committed(func(who string, t *transition) {
		if mine := own[t.signed.Writer]; mine != nil {
			later := slices.IndexFunc(claims[who], func(e *Entry) bool { return e.Start > mine.End && e.End < t.signed.Start })
			c.test("B6 C2 a fenced writer commits nothing", later < 0, "%v", t.signed)
		}
	})
}

func (n *note) mayBeUsedBy(when time.Duration) bool {
	return n.usedBy != nil && n.usedBy.signed.Start <= when
}

func (c *checker) fetches() {
	fetches := c.good(kindInbox, kindLeftOver)
	slices.SortStableFunc(fetches, func(a, b *Entry) int { return cmp.Compare(a.End, b.End) })
	for _, e := range fetches {
		given := map[string]bool{}
		for _, id := range e.Notes {
			n := c.notes[id]
			c.test("N6 Inbox yields a note once", !given[id], "%s in %v", id, e)
			c.test("N3 a fetched note was sent, or paid by a commit, to that mailbox", n != nil && n.to == e.Who && n.sent < e.End, "%s in %v", id, e)
			given[id] = true
			if n != nil {
				c.test("B5 C4 I1 a refused note never takes effect", n.mayExist, "%s in %v", id, e)
				c.test("N6 Inbox yields no note that was consumed before it began", n.usedBy == nil || n.usedBy.known > e.Start, "%s in %v", id, e)
				n.seen = min(n.seen, e.End)
			}
		}
		for _, n := range c.mailboxes[e.Who] {
			switch {
			case n.mayBeUsedBy(e.End):
			case n.saved < e.Start:
				c.test("B1 N2 a fetch gives every acknowledged, unconsumed note", given[n.id], "%s, saved at %v, in %v", n.id, n.saved, e)
			case n.seen < e.Start:
				c.test("B5 N4 a note that one fetch gave does not vanish", given[n.id], "%s, seen at %v, in %v", n.id, n.seen, e)
			}
		}
	}
	for _, e := range c.good(kindReceive) {
		for _, n := range c.mailboxes[e.Who] {
			if min(n.saved, n.seen) < e.Start {
				c.test("B2 N2 Receive consumes all that waited when it began", n.mayBeUsedBy(e.End), "%s in %v", n.id, e)
			}
		}
	}
}

func (c *checker) finalMailboxes() {
	for _, e := range c.byKind[kindHoard] {
		c.test("B8 N2 a deep mailbox gives every acknowledged note", e.Outcome == saved && e.Amount == e.Number, "%d in %v", e.Amount, e)
	}
	for _, e := range c.byKind[kindLeftOver] {
		c.test("B7 N2 at the end every operator serves every mailbox", e.Outcome == saved, "%v", e)
	}
	for _, n := range c.notes {
		if n.paidBy != nil {
			c.test("N3 a committed payment arrives", n.usedBy != nil || n.seen != never, "%s for %s, of %v", n.id, n.to, n.paidBy.signed)
		} else if n.saved != never {
			c.test("B1 B2 B7 an acknowledged note is delivered", n.usedBy != nil || n.seen != never, "%s for %s, saved at %v", n.id, n.to, n.saved)
		}
	}
}

func (c *checker) lookups() {
	for _, e := range c.good(kindLookup) {
		if n := c.notes[e.Note]; n != nil && e.Flag {
			c.test("I6 a note is called consumed only if it is", n.mayBeUsedBy(e.End), "%v", e)
		} else if n != nil {
			c.test("I6 a consumed note is not called waiting", n.usedBy == nil || n.usedBy.known > e.Start, "%v", e)
		}
	}
	for _, e := range c.good(kindBalance) {
		t := c.at(e.Who, e.Number)
		c.test("C5 D5 a balance read from the key is a committed one", t == nil || t.signed == nil || t.signed.Amount == e.Amount, "%v", e)
		c.test("C5 D5 a balance includes every commit known before", e.Number >= c.knownBy(e.Who, e.Start), "%v, after #%d", e, c.knownBy(e.Who, e.Start))
	}
}

func (c *checker) ids() {
	type key struct{ who, id string }
	paid, tries := map[key]*transition{}, map[key][]*Entry{}
	c.committed(func(who string, t *transition) {
		for _, out := range t.signed.Paid {
			if k := (key{who, out.ID}); out.ID != "" {
				c.test("C4 D2 I2 an id pays once", paid[k] == nil || paid[k] == t, "%s in %v", out.ID, t.signed)
				paid[k] = t
			}
		}
	})
	for _, e := range c.byKind[kindPay] {
		tries[key{e.Who, e.ID}] = append(tries[key{e.Who, e.ID}], e)
	}
	for k, list := range tries {
		for _, e := range list {
			t := paid[k]
			switch e.Outcome {
			case saved:
				named := t != nil && slices.ContainsFunc(t.signed.Paid, func(out Item) bool { return out.ID == k.id && out.Note == e.Note })
				c.test("I1 I2 a saved payment is in the transition that it names", named && t.signed.Number == e.Number, "%v", e)
			case refused: // X20 lets a later try pay it, and the first folder then repeats its answer
				if strings.Contains(e.Text, "an earlier answer") {
					continue
				}
				later := t != nil && slices.ContainsFunc(list, func(other *Entry) bool { return other != e && other.Outcome != refused && other.End > e.Start })
				c.test("B5 I1 I5 a refused payment never takes effect", t == nil || later && t.known > e.Start, "%v", e)
			}
		}
	}
	first := map[string]string{}
	for _, e := range c.byKind[kindNamed] {
		if n := c.notes[e.Note]; n != nil && (e.Outcome == saved || n.usedBy != nil) {
			first[e.ID] = cmp.Or(first[e.ID], e.Note)
			c.test("I2 one id is one direct note, on any machine", first[e.ID] == e.Note, "%v", e)
		}
	}
}

func (c *checker) money() {
	var deposits, held, underWay uint64
	for _, chain := range c.chains {
		var balance uint64
		for _, t := range chain {
			if t.signed == nil {
				continue
			}
			for _, in := range t.signed.Consumed {
				if in.Credited {
					balance += in.Amount
				}
				if in.Direct {
					deposits += in.Amount
				}
				c.test("M1 M4 an honest payment is credited or passed on", in.Credited || in.Relayed, "%v in %v", in, t.signed)
			}
			for _, out := range t.signed.Paid {
				if !out.Relayed {
					balance -= out.Amount
				}
			}
			c.test("C5 a balance is the last, with what was credited and paid", balance == t.signed.Amount, "%v has %d, not %d", t.signed, t.signed.Amount, balance)
			balance = t.signed.Amount
		}
		held += balance
	}
	for _, n := range c.notes {
		if n.paidBy != nil && n.usedBy == nil && n.seen != never {
			underWay += n.amount
		}
	}
	c.test("M2 balances and notes under way equal the deposits", held+underWay == deposits, "%d and %d, of %d", held, underWay, deposits)
	for _, e := range c.byKind[kindTotal] {
		c.test("R4 the desks' balances and debts equal the deposits", e.Outcome == saved && (e.Amount == deposits || underWay > 0 && e.Amount < deposits), "%d, of %d: %v", e.Amount, deposits, e)
	}
}

func (c *checker) roots() {
	// needs[who][n] is the latest transition of each other chain that the first n of this one have consumed from.
	needs := map[string][]map[string]uint64{}
	for who, chain := range c.chains {
		needs[who] = []map[string]uint64{{}}
		for i, t := range chain {
			next := maps.Clone(needs[who][i])
			for _, in := range cmp.Or(t.signed, &Entry{}).Consumed {
				if n := c.notes[in.Note]; n != nil && n.paidBy != nil {
					next[n.paidBy.signed.Who] = max(next[n.paidBy.signed.Who], n.paidBy.signed.Number)
				}
			}
			needs[who] = append(needs[who], next)
		}
	}
	byStart, byEnd, floor := c.good(kindRoot), c.good(kindRoot), map[string]uint64{}
	slices.SortStableFunc(byStart, func(a, b *Entry) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(byEnd, func(a, b *Entry) int { return cmp.Compare(a.End, b.End) })
	for _, e := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < e.Start; byEnd = byEnd[1:] {
			for _, leaf := range byEnd[0].Leaves {
				floor[leaf.Who] = max(floor[leaf.Who], leaf.Number)
			}
		}
		for _, leaf := range e.Leaves {
			c.test("B4 R1 no later read gives an older root", leaf.Number >= floor[leaf.Who], "%v after #%d in %v", leaf, floor[leaf.Who], e)
			if c.at(leaf.Who, leaf.Number) != nil {
				for _, other := range e.Leaves {
					c.test("R2 a root that shows a payment arriving shows it leaving", needs[leaf.Who][leaf.Number][other.Who] <= other.Number, "%v, %v in %v", leaf, other, e)
				}
			}
			if c.throughout(e.Start-rootLag, e.End, majority, anyOperator) != nil {
				c.test("B4 R2 with a majority, a root lags by under 10 s", leaf.Number >= c.knownBy(leaf.Who, e.Start-rootLag), "%v in %v", leaf, e)
			}
		}
	}
	for _, e := range c.byKind[kindAudit] {
		c.test("R3 the audit passes", e.Outcome == saved, "%v", e)
	}
}

// throughout returns the last phase of a span, if all of its phases are of one kind, and have an operator healthy.
func (c *checker) throughout(from, to time.Duration, kind string, via int) (last *Entry) {
	phases := c.byKind[kindPhase]
	if len(phases) == 0 || from < phases[0].Start {
		return nil
	}
	for i, p := range phases {
		if p.Start > to || i+1 < len(phases) && phases[i+1].Start < from {
			continue
		}
		if p.Outcome != kind || via != anyOperator && !slices.Contains(p.Operators, via) {
			return nil
		}
		last = p
	}
	return last
}

// ownDoing reports whether a call failed for a reason that is the client's own.
func ownDoing(e *Entry) bool {
	return slices.ContainsFunc([]string{"fenced", "newer writer", "another writer", "closed", "overdra", "balance is", "insufficient"},
		func(word string) bool { return strings.Contains(e.Text, word) })
}

func (c *checker) availability() {
	for _, e := range c.byKind[kindStuck] {
		c.test("A6 K1 K3 K4 nodes stay up, stop when told, and become ready", false, "%v", e)
	}
	c.tested["A6 K1 K3 K4 nodes stay up, stop when told, and become ready"] += len(c.byKind[kindPhase])

	type spell struct {
		phase *Entry
		kind  string
	}
	failures := map[spell][]*Entry{}
	for _, kind := range []string{kindSend, kindNamed, kindPay, kindClaim, kindReceive, kindInbox, kindLookup, kindBalance, kindRoot} {
		for _, e := range c.byKind[kind] {
			if phase := c.throughout(e.Start-settling, e.End, majority, e.Via); phase != nil && !ownDoing(e) {
				c.tested["A1 B5 B6 with a majority, calls succeed: "+kind]++
				if e.Outcome != saved {
					failures[spell{phase, kind}] = append(failures[spell{phase, kind}], e)
				}
			}
			fresh := kind == kindSend && !e.Flag || kind == kindRoot || kind == kindClaim
			if fresh && c.throughout(e.Start, e.End, noMajority, anyOperator) != nil {
				c.test("B1 B5 R1 with no majority, nothing is saved or read", e.Outcome != saved, "%v", e)
			}
			if fresh && kind == kindSend && e.Via != anyOperator && c.throughout(e.Start-settling, e.End, noMajority, e.Via) != nil {
				c.test("A2 B5 an operator with no majority refuses a note, and leaves no doubt", e.Outcome == refused, "%v", e)
			}
			if kind == kindSend || kind == kindLookup || kind == kindRoot {
				c.test("A7 a call ends within its timeout, and a second", e.End-e.Start <= longestCall, "%v", e)
			}
		}
	}
	for _, s := range slices.SortedFunc(maps.Keys(failures), func(a, b spell) int { return cmp.Compare(a.phase.Start, b.phase.Start) }) {
		list, shards := failures[s], map[int]bool{}
		for _, e := range list {
			shards[e.Shard] = true
		}
		c.test("A1 B5 B6 with a majority, calls succeed: "+s.kind, false, "%d in %d shards under %q from %.1f s, until %.1f s, such as %v",
			len(list), len(shards), s.phase.Text, s.phase.Start.Seconds(), list[len(list)-1].End.Seconds(), list[0])
	}
	for _, e := range c.good(kindInbox) {
		for _, n := range c.mailboxes[e.Who] {
			if n.paidBy != nil && n.paidBy.known < e.Start-delivery && !n.mayBeUsedBy(e.End) && c.throughout(e.Start-delivery, e.End, majority, anyOperator) != nil {
				c.test("N3 with a majority, a payment arrives within 15 s", slices.Contains(e.Notes, n.id), "%s of %v, in %v", n.id, n.paidBy.signed, e)
			}
		}
	}
}
