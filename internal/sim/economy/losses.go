package economy

import (
	"maps"

	"noterelay.example/noterelay/internal/books"
)

// closeAfterLoss closes the books as if a recovery had lost every note that is on its way at the root.
// The auditor must write off just what the oracle has in flight between members.
func (e *economy) closeAfterLoss(k *closing) {
	if e.Seed%provedEvery != 0 || e.counts["losses written off"] > 0 || len(e.home.Roster().Left) > 0 {
		return
	}
	want, lost := maps.Clone(k.total), false
	for _, member := range k.call.Members() {
		for _, l := range e.lettersFor(e.byAddress[member]) {
			if l.plain != nil && l.stamp != nil { // an earlier release's note has no flow, and changes an opening position
				return
			}
			for _, w := range l.worth {
				if w.treasury == e.home && k.call.Covers(l.stamp) && l.from != l.to { // a note to oneself is lost only with its debit
					want.add(w.asset, -w.amount)
					lost = true
				}
			}
		}
	}
	if !lost {
		return
	}
	e.counts["losses written off"]++
	var verdict *books.Verdict
	for call := k.call; call != nil; call = call.WithMissing(verdict.Missing, true) {
		cuts := map[*party]*books.Cut{}
		for _, member := range call.Members() {
			cuts[e.byAddress[member]] = e.cutOf(k, call, e.byAddress[member])
		}
		verdict = verdictOn(call, cuts)
	}
	checkVerdict(verdict, want)
}
