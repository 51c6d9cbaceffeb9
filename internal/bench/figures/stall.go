package figures

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

// A queue holds the writes to one mailbox or one chain.
type queue struct {
	waits []history.Span
	saves []history.Time
}

func (q *queue) add(from, to history.Time, saved bool) {
	q.waits = append(q.waits, history.Span{From: from, To: to})
	if saved {
		q.saves = append(q.saves, to)
	}
}

// longestStall returns the longest time in which some write waited and none was saved.
func (q *queue) longestStall() (longest time.Duration) {
	slices.SortFunc(q.waits, func(a, b history.Span) int { return cmp.Compare(a.From, b.From) })
	slices.Sort(q.saves)
	var since, busyTill history.Time
	saves := q.saves
	for _, w := range q.waits {
		if w.From > busyTill {
			since = w.From
		}
		busyTill = max(busyTill, w.To)
		for ; len(saves) > 0 && saves[0] <= busyTill; saves = saves[1:] {
			longest = max(longest, saves[0].Sub(since))
			since = max(since, saves[0])
		}
		longest = max(longest, busyTill.Sub(since))
	}
	return longest
}

func (r *Run) stalls(f *Figures, commits []commit) {
	mailboxes, chains := make([]queue, len(r.Desks)), map[history.Party]*queue{}
	chain := func(p history.Party) *queue {
		if chains[p] == nil {
			chains[p] = new(queue)
		}
		return chains[p]
	}
	for t := range r.Timings.All() {
		switch t.Payer {
		case PaidByWallet: // its transition counts below
		case -1:
			mailboxes[t.Desk].add(t.Due, t.End, t.Outcome == history.Saved)
		default:
			chain(r.Desks[t.Payer].Party).add(t.Due, t.End, t.Outcome == history.Saved)
		}
	}
	for _, c := range commits {
		// A transition whose writer went away did not wait for the network.
		if r.onClock(c.At) && c.saved != history.Never && !r.Abandoned[c.Step] && (c.desk < 0 || r.Desks[c.desk].online(c.At, c.saved)) {
			chain(c.Partition).add(c.At, c.saved, true)
		}
	}
	var longest, ofBusiest time.Duration
	for i := range mailboxes {
		longest = max(longest, mailboxes[i].longestStall())
	}
	most := 0
	for _, q := range chains {
		stall := q.longestStall()
		longest = max(longest, stall)
		if cmp.Or(cmp.Compare(len(q.waits), most), cmp.Compare(stall, ofBusiest)) > 0 {
			most, ofBusiest = len(q.waits), stall
		}
	}
	f.LongestStall, f.BusiestChainStall = MillisOf(longest), MillisOf(ofBusiest)
}
