package check

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

const (
	// Patience is how long writers may get nothing saved while a majority is up.
	Patience = 5 * time.Second

	idle = time.Second                          // with no write waiting for longer, a stall is over
	tick = history.Time(100 * time.Millisecond) // the grain at which progress is judged
)

// spansWhere returns when the number of operators that are inside a fault's span satisfies wanted.
func (c *checker) spansWhere(spanOf func(*history.Fault) history.Span, wanted func(operators int) bool) (spans []history.Span) {
	type edge struct {
		operator uint8
		change   int
	}
	edges := map[history.Time][]edge{0: nil, history.Never: nil}
	for f := range c.rec.Faults.All() {
		if s := spanOf(f); s.From < s.To {
			edges[s.From] = append(edges[s.From], edge{f.Operator, +1})
			edges[s.To] = append(edges[s.To], edge{f.Operator, -1})
		}
	}
	times, faults := slices.Sorted(maps.Keys(edges)), map[uint8]int{}
	for i, at := range times[:len(times)-1] {
		for _, e := range edges[at] {
			faults[e.operator] += e.change
			if faults[e.operator] == 0 {
				delete(faults, e.operator)
			}
		}
		if wanted(len(faults)) {
			spans = join(spans, history.Span{From: at, To: times[i+1]}, 0)
		}
	}
	return spans
}

// join appends s, or grows the last span if s starts within slack of it.
func join(spans []history.Span, s history.Span, slack time.Duration) []history.Span {
	if last := len(spans) - 1; last >= 0 && s.From <= spans[last].To.Add(slack) {
		spans[last].To = max(spans[last].To, s.To)
		return spans
	}
	return append(spans, s)
}

func (c *checker) leavesMajority(failed int) bool {
	return 2*(c.rec.Operators-failed) > c.rec.Operators
}

// checkOutages finds what began and succeeded within one spell without a majority.
func (c *checker) checkOutages() {
	outages := c.spansWhere(func(f *history.Fault) history.Span { return f.Down },
		func(down int) bool { return !c.leavesMajority(down) })
	c.report.Checked.Outages = len(outages)
	if len(outages) == 0 {
		return
	}
	during := func(start, end history.Time) bool {
		return slices.ContainsFunc(outages, func(o history.Span) bool { return c.before(o.From, start) && c.before(end, o.To) })
	}
	for id, s := range c.savedDuring(during) {
		c.violate(NoMajority, "note %v was first sent at %v and saved at %v, with no majority up", id, s.From, s.To)
	}
	for v := range c.rec.Verdicts.All() {
		if t := c.signed[v.Step]; t != nil && v.Outcome == history.Saved && during(t.At, v.At) {
			c.violate(NoMajority, "%v was signed at %v and saved at %v, with no majority up", v.Step, t.At, v.At)
		}
	}
	for r := range c.rec.Roots.All() {
		if during(r.Start, r.End) {
			c.violate(NoMajority, "a root was read from %v to %v, with no majority up", r.Start, r.End)
		}
	}
}

// savedDuring times each note from its first attempt, since a repeat may be answered from a stored receipt.
func (c *checker) savedDuring(during func(start, end history.Time) bool) map[history.ID]history.Span {
	suspects := map[history.ID]history.Span{}
	for s := range c.rec.Sends.All() {
		if s.Outcome == history.Saved && during(s.Start, s.End) {
			suspects[s.ID] = history.Span{From: s.Start, To: s.End}
		}
	}
	for s := range c.rec.Sends.All() {
		if span, found := suspects[s.ID]; found && !during(min(s.Start, span.From), span.To) {
			delete(suspects, s.ID)
		}
	}
	return suspects
}

// checkProgress finds spells in which a majority was up, writers kept trying, and nothing was saved.
func (c *checker) checkProgress() {
	healthy := c.spansWhere(func(f *history.Fault) history.Span { return f.Impaired }, c.leavesMajority)
	trying, saves := c.activity()
	for _, h := range healthy {
		for _, t := range trying {
			c.checkSpell(history.Span{From: max(h.From, t.From), To: min(h.To, t.To)}, saves)
		}
	}
}

func (c *checker) checkSpell(spell history.Span, saves []history.Time) {
	next, _ := slices.BinarySearch(saves, spell.From)
	for from := spell.From; from < spell.To; next++ {
		to := spell.To
		if next < len(saves) {
			to = min(to, saves[next])
		}
		if c.before(from.Add(Patience)+2*tick, to) {
			c.violate(Stalled, "nothing was saved from %v to %v, with a majority up and writes waiting", from, to)
		}
		from = to
	}
}

// activity returns when writes were waiting, and in which ticks one was saved.
// A transition counts only at the moment it fails, since its writer may have been away until then.
func (c *checker) activity() (trying []history.Span, saves []history.Time) {
	waits, savedAt := map[history.Time]history.Time{}, map[history.Time]bool{}
	wait := func(start, end history.Time) { waits[start-start%tick] = max(waits[start-start%tick], end) }
	for s := range c.rec.Sends.All() {
		wait(s.Start, s.End)
		if s.Outcome == history.Saved {
			savedAt[s.End-s.End%tick] = true
		}
	}
	for v := range c.rec.Verdicts.All() {
		if v.Outcome == history.Saved {
			savedAt[v.At-v.At%tick] = true
		} else {
			wait(v.At, v.At)
		}
	}
	for _, start := range slices.Sorted(maps.Keys(waits)) {
		trying = join(trying, history.Span{From: start, To: waits[start]}, idle)
	}
	return trying, slices.Sorted(maps.Keys(savedAt))
}
