//go:build ignore

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A forgery changes one entry, near the middle of those that it fits, so that a rule must break.
type forgery struct {
	name, rule string
	fits       func(*Entry) bool
	forge      func(*Entry)
}

// doctor forges faults into a record, one at a time, and reports whether the checker catches each.
func doctor(entries []Entry) (caught bool) {
	honest := check(entries)
	caught = true
	for _, f := range forgeries(entries) {
		var places []int
		for i := range entries {
			if f.fits(&entries[i]) {
				places = append(places, i)
			}
		}
		if len(places) == 0 {
			fmt.Printf("no place  %s\n", f.name)
			continue
		}
		forged := slices.Clone(entries)
		e := &forged[places[len(places)/2]]
		e.Consumed, e.Paid, e.Notes, e.Leaves = slices.Clone(e.Consumed), slices.Clone(e.Paid), slices.Clone(e.Notes), slices.Clone(e.Leaves)
		f.forge(e)
		verdict := check(forged)
		found := slices.ContainsFunc(slices.Collect(maps.Keys(verdict.broken)), func(rule string) bool {
			return strings.Contains(rule, f.rule) && len(verdict.broken[rule]) > len(honest.broken[rule])
		})
		fmt.Printf("%-9s %s\n", map[bool]string{true: "caught", false: "MISSED"}[found], f.name)
		caught = caught && found
	}
	return caught
}

func forgeries(entries []Entry) []forgery {
	final, tries, outputs, deposits := map[string]bool{}, map[string]int{}, map[string]bool{}, map[string]bool{}
	var phases checker
	phases.byKind = map[string][]*Entry{}
	for i, e := range entries {
		switch e.Kind {
		case kindHeader:
			final[e.Hash] = true
		case kindSend:
			tries[e.Note]++
			deposits[e.Note] = e.Outcome == saved
		case kindPay:
			tries[e.ID]++
		case kindPhase:
			phases.byKind[kindPhase] = append(phases.byKind[kindPhase], &entries[i])
		case kindSign:
			for _, out := range e.Paid {
				outputs[out.Note] = true
			}
		}
	}
	is := func(kind string) func(*Entry) bool {
		return func(e *Entry) bool { return e.Kind == kind && (e.Outcome == saved || e.Outcome == "") }
	}
	both := func(a, b func(*Entry) bool) func(*Entry) bool { return func(e *Entry) bool { return a(e) && b(e) } }
	during := func(kind string) func(*Entry) bool {
		return func(e *Entry) bool { return phases.throughout(e.Start-settling, e.End, kind, anyOperator) != nil }
	}
	steady := func(e *Entry) bool { return e.Who == "desk-0" }
	onlyTry := func(e *Entry) bool { return tries[e.Note] == 1 || tries[e.ID] == 1 }
	consumes := both(is(kindSign), func(e *Entry) bool { return final[e.Hash] && len(e.Consumed) > 0 && e.Consumed[0].Credited })
	pays := both(is(kindSign), func(e *Entry) bool { return final[e.Hash] && len(e.Paid) > 0 && e.Paid[0].ID != "" })
	full := both(is(kindLeftOver), func(e *Entry) bool { return len(e.Notes) > 0 && deposits[e.Notes[0]] })
	firstOf := func(fits func(*Entry) bool) Entry {
		return entries[slices.IndexFunc(entries, func(e Entry) bool { return fits(&e) })]
	}
	return []forgery{
		{"an acknowledged note that nobody has", "an acknowledged note is delivered", is(kindSend), func(e *Entry) { e.Note = "lost" }},
		{"a receipt with two signers", "three signers", is(kindSend), func(e *Entry) { e.Operators = e.Operators[:2] }},
		{"a refused note that arrives", "a refused note", both(is(kindSend), onlyTry), func(e *Entry) { e.Outcome = refused }},
		{"a fetch that lacks a note", "a fetch gives every", full, func(e *Entry) { e.Notes = e.Notes[1:] }},
		{"a fetch that repeats a note", "yields a note once", full, func(e *Entry) { e.Notes = append(e.Notes, e.Notes[0]) }},
		{"a fetch of a note that nobody sent", "a fetched note was sent", full, func(e *Entry) { e.Notes = append(e.Notes, "invented") }},
		{"a fetch of a consumed note", "consumed before it began", both(is(kindLeftOver), steady), func(e *Entry) { e.Notes = []string{firstOf(both(consumes, steady)).Consumed[0].Note} }},
		{"a note that is consumed twice", "consumed twice", both(consumes, steady), func(e *Entry) { e.Consumed = append(e.Consumed, firstOf(both(consumes, steady)).Consumed[0]) }},
		{"an uncommitted payment that is consumed", "a consumed note was sent", consumes, func(e *Entry) { e.Consumed[0].Note = "uncommitted" }},
		{"a payment that never arrives", "a committed payment arrives", pays, func(e *Entry) { e.Paid[0].Note = "dropped" }},
		{"an id that pays twice", "an id pays once", both(pays, steady), func(e *Entry) { e.Paid[0].ID = firstOf(both(pays, steady)).Paid[0].ID }},
		{"a refused payment that is paid", "a refused payment", both(is(kindPay), onlyTry), func(e *Entry) { e.Outcome = refused }},
		{"a saved payment that is not", "a saved payment", is(kindPay), func(e *Entry) { e.ID = "unpaid" }},
		{"two notes under one id", "one id is one direct note", is(kindNamed), func(e *Entry) { e.ID = firstOf(is(kindNamed)).ID }},
		{"a fork between operators", "the same chain", both(is(kindHeader), func(e *Entry) bool { return e.Via == 3 }), func(e *Entry) { e.Hash = "fork" }},
		{"a gap in a chain", "no gap", both(is(kindHeader), func(e *Entry) bool { return e.Via == 2 && steady(e) }), func(e *Entry) { e.Kind = "gone" }},
		{"a commit that is undone", "called committed", is(kindCommit), func(e *Entry) { e.Hash = "undone" }},
		{"a transition that nobody signed", "signed by its key", consumes, func(e *Entry) { e.Kind = "gone" }},
		{"a fenced writer that commits", "a fenced writer", both(is(kindBalance), steady), func(e *Entry) { e.Kind, e.Writer = kindClaim, -1 }},
		{"a Receive that leaves notes", "Receive consumes all", both(is(kindInbox), func(e *Entry) bool { return strings.HasPrefix(e.Who, "sleeper") && len(e.Notes) > 3 }), func(e *Entry) { e.Kind = kindReceive }},
		{"money from nowhere", "a balance is the last", consumes, func(e *Entry) { e.Amount++ }},
		{"a deposit that was none", "equal the deposits", both(consumes, func(e *Entry) bool { return e.Consumed[0].Direct }), func(e *Entry) { e.Consumed[0].Direct = false }},
		{"a total that is too high", "balances and debts", is(kindTotal), func(e *Entry) { e.Amount++ }},
		{"a stale balance", "includes every commit", both(is(kindBalance), steady), func(e *Entry) { e.Number = 2 }},
		{"a wrong balance", "is a committed one", both(is(kindBalance), steady), func(e *Entry) { e.Amount++ }},
		{"a consumed note that is called waiting", "not called waiting", both(is(kindLookup), func(e *Entry) bool { return e.Flag }), func(e *Entry) { e.Flag, e.Start = false, time.Hour }},
		{"a waiting note that is called consumed", "only if it is", is(kindLookup), func(e *Entry) { e.Flag, e.End = true, 0 }},
		{"a root that goes back", "older root", is(kindRoot), func(e *Entry) { e.Leaves = firstOf(is(kindRoot)).Leaves }},
		{"a root that mixes old and new", "shows it leaving", is(kindRoot), func(e *Entry) { e.Leaves[0] = firstOf(is(kindRoot)).Leaves[0] }},
		{"a root with an uncommitted leaf", "only committed", is(kindRoot), func(e *Entry) { e.Leaves[0].Hash = "uncommitted" }},
		{"a refusal with a majority", "calls succeed: send", both(is(kindSend), both(during(majority), func(e *Entry) bool { return e.Via == anyOperator })), func(e *Entry) { e.Outcome = inDoubt }},
		{"a receipt with no majority", "nothing is saved", both(during(noMajority), func(e *Entry) bool { return e.Kind == kindSend && !e.Flag }), func(e *Entry) { e.Outcome = saved }},
		{"a call that outlasts its timeout", "within its timeout", is(kindSend), func(e *Entry) { e.End += time.Minute }},
	}
}
