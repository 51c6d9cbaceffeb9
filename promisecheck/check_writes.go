package main

import "slices"

const (
	longestStall = 10 * second // two of the client's default timeouts
	recovery     = 30 * second // to restart and catch up after an outage
	edge         = 2 * second  // what was in flight as the majority went may end any way
)

// tooLong reports whether a stall breaks the limit. An untimed run has none, and fails by itself if writes stop.
func (f *facts) tooLong(length moment) bool { return !f.Untimed && length > longestStall }

// eachStall visits the gaps between a stream's saved first tries, less what outages excuse.
func (f *facts) eachStall(visit func(s stream, gap span, length moment)) {
	times := map[stream][]moment{}
	for desk := range f.Desks {
		times[stream{sendsTo, desk}] = []moment{f.Load.Start, f.Load.End}
		if !slices.Contains(f.Contested, desk) {
			times[stream{paymentsFrom, desk}] = []moment{f.Load.Start, f.Load.End}
		}
	}
	for _, w := range f.Writes {
		s := w.stream()
		if times[s] != nil && w.Outcome == saved && !w.Repeat && w.End < f.Load.End {
			times[s] = append(times[s], w.End)
		}
	}
	f.eachGap(times, visit)
}

func (f *facts) eachGap(times map[stream][]moment, visit func(s stream, gap span, length moment)) {
	for s, list := range times {
		slices.Sort(list)
		for i := 1; i < len(list); i++ {
			gap := span{list[i-1], list[i]}
			visit(s, gap, f.unexcused(gap))
		}
	}
}

// unexcused is the length of a gap, less what outages excuse.
func (f *facts) unexcused(gap span) moment {
	length := gap.End - gap.Start
	for _, o := range slices.Concat(f.Outages, f.Partial) {
		length -= max(0, min(gap.End, o.End+recovery)-max(gap.Start, o.Start-edge))
	}
	return length
}

// No outage excuses three operators that should vote without the others.
func bareMajoritiesServe(f *facts, complain complaint) {
	for _, bare := range f.Bare {
		served := slices.ContainsFunc(f.Writes, func(w write) bool {
			return w.Outcome == saved && !w.Repeat && bare.Start < w.Start && w.End < bare.End && !f.tooLong(w.End-bare.Start)
		})
		if !served {
			complain("three operators saved nothing %s, at %v", bare.What, bare.Start)
		}
	}
}

func writesContinue(f *facts, complain complaint) {
	f.eachStall(func(s stream, gap span, length moment) {
		if f.tooLong(length) {
			complain("no %v were saved from %v to %v", s, gap.Start, gap.End)
		}
	})
}

func (f *facts) duringOutage(call span) bool {
	return slices.ContainsFunc(f.Outages, func(o span) bool { return o.Start+edge < call.Start && call.End < o.End })
}

func outagesRefuse(f *facts, complain complaint) {
	for _, w := range f.Writes {
		// Without PrivateIDs, a desk cannot tell a first try from a repeat of what a twin paid.
		// A write that this program has kept back may be saved when it is let go, so it must not be refused.
		excused := w.Killed || w.Outcome == inDoubt && (w.Lost || f.sharesIDs(w.From))
		if !w.Repeat && !excused && w.Outcome != refused && f.duringOutage(w.span) {
			complain("note %d from %d, first tried at %v with no majority, ended %s: %q", w.Serial, w.From, w.Start, w.Outcome, w.Err)
		}
	}
	for _, root := range f.Roots {
		if f.duringOutage(root.span) {
			complain("operator %d served a latest root at %v, with no majority", root.Operator, root.End)
		}
	}
}

// A writer that allows for a standby cannot know, with no majority, that a key was not paid.
func outagesLeaveKeysOpen(f *facts, complain complaint) {
	for _, w := range f.Writes {
		if !w.Repeat && f.sharesIDs(w.From) && w.Outcome != inDoubt && f.duringOutage(w.span) {
			complain("payment %d from %d, first tried at %v with no majority, ended %s: %q", w.Serial, w.From, w.Start, w.Outcome, w.Err)
		}
	}
}

func refusalsAreFinal(f *facts, complain complaint) { f.refusals(false, complain) }

// A twin's refusal of a repeat is judged apart: the first try was made from another state folder.
func twinsRefusalsAreFinal(f *facts, complain complaint) { f.refusals(true, complain) }

func (f *facts) refusals(byTwins bool, complain complaint) {
	listed := f.listed()
	for _, w := range f.Writes {
		if byTwins != (w.Repeat && slices.Contains(f.Contested, w.From)) {
			continue
		}
		_, acked := f.acked[w.Serial]
		if w.Outcome == refused && (acked || listed[w.Serial] || f.paid[w.Serial] != nil || f.consumed[w.Serial] != nil) {
			complain("note %d from %d took effect, though refused at %v (a repeat: %t): %q", w.Serial, w.From, w.End, w.Repeat, w.Err)
		}
	}
}

// A payment that was reported saved, or that reached anyone, was debited in its payer's chain.
func paymentsAreWhole(f *facts, complain complaint) {
	listed := f.listed()
	for _, w := range f.Writes {
		if w.From == outside {
			continue
		}
		paid := f.paid[w.Serial]
		if w.Outcome == saved && !slices.ContainsFunc(paid, func(u use) bool { return u.place == place{w.From, w.Number} }) {
			complain("payment %d was saved as transition %d of desk %d, which does not hold it", w.Serial, w.Number, w.From)
		}
		if w.PaidAs != 0 && paid != nil && w.PaidAs != paid[0].Note {
			complain("payment %d was reported saved as a note that desk %d did not pay", w.Serial, w.From)
		}
		if paid == nil && (listed[w.Serial] || f.consumed[w.Serial] != nil) {
			complain("payment %d was delivered, and desk %d was never debited", w.Serial, w.From)
		}
	}
}
