package figures

import (
	"cmp"
	"slices"
	"sort"

	"noterelay.example/noterelay/internal/bench/history"
)

// A commit is a committed transition that this process signed.
type commit struct {
	*history.Transition
	desk      int          // -1 for a wallet
	saved     history.Time // when its writer learnt of it; Never if it crashed first
	published history.Time // when a root that covers it was first seen, or Never
}

// Committed returns the transitions that the record shows to be committed, each
// with the time at which its writer learnt so, or history.Never.
func Committed(rec *history.Record) map[history.Step]history.Time {
	saved := make(map[history.Step]history.Time, rec.Commits.Len())
	for c := range rec.Commits.All() {
		saved[c.Step] = history.Never
	}
	for v := range rec.Verdicts.All() {
		if v.Outcome == history.Saved {
			saved[v.Step] = min(v.At, cmp.Or(saved[v.Step], history.Never))
		}
	}
	return saved
}

func (r *Run) indexChains() (commits []commit) {
	desks := map[history.Party]int{}
	for i, d := range r.Desks {
		desks[d.Party] = i + 1
	}
	// Roots only grow, so in order of time they are in order of each leaf.
	roots := slices.SortedFunc(r.Record.Roots.All(), func(a, b *history.RootRead) int { return cmp.Compare(a.End, b.End) })
	saved := Committed(r.Record)
	for t := range r.Record.Signed.All() {
		at, committed := saved[t.Step]
		if !committed {
			continue
		}
		c := commit{t, desks[t.Partition] - 1, at, history.Never}
		if c.desk >= 0 {
			if i := sort.Search(len(roots), func(i int) bool { return roots[i].Leaves[c.desk].Number >= t.Number }); i < len(roots) {
				c.published = roots[i].End
			}
		}
		commits = append(commits, c)
	}
	return commits
}

// settled is when the notes that it consumes are settled. No root covers a wallet's chain.
func (c *commit) settled() history.Time {
	if c.desk < 0 {
		return c.saved
	}
	return c.published
}

func (r *Run) onClock(t history.Time) bool { return t >= r.Clock.From && t <= r.Clock.To }

func between(from, to history.Time) uint32 {
	if to == history.Never {
		return never
	}
	return micros(to.Sub(from))
}

// A Sighting is a wallet's first reading of the advice of a payout, which settles that.
type Sighting struct {
	ID history.ID // the payout's Timing's
	At history.Time
}

func (r *Run) settles(f *Figures, commits []commit) {
	consumer := make(map[history.ID]uint32, f.Offered)
	for i, c := range commits {
		for _, id := range c.Consumed {
			consumer[id] = uint32(i)
		}
	}
	read := make(map[history.ID]history.Time, r.Sightings.Len())
	for s := range r.Sightings.All() {
		read[s.ID] = s.At
	}
	var atDesks, atWallets samples
	inTime := 0
	for _, chunk := range r.Timings.Chunks() {
		var desks, wallets []uint32
		for _, t := range chunk {
			settled := history.Never
			if i, consumed := consumer[t.ID]; consumed {
				f.Consumed++
				settled = commits[i].settled()
			} else if at, seen := read[t.ID]; seen {
				f.Consumed++
				settled = at
			}
			if r.onClock(settled) {
				inTime++
			}
			if t.Desk == CollectingWallet {
				wallets = append(wallets, between(max(t.Due, r.WalletsFrom), settled))
			} else if t.Desk >= 0 && r.Desks[t.Desk].online(t.Due, settled) {
				desks = append(desks, between(t.Due, settled))
			}
		}
		atDesks, atWallets = append(atDesks, desks), append(atWallets, wallets)
	}
	f.SettledPerS = r.perSecond(inTime)
	f.DeskSettle, f.WalletSettle = atDesks.sorted().percentiles(), atWallets.sorted().percentiles()
	f.Settle = slices.Concat(atDesks, atWallets).percentiles()
}

// online reports whether the desk was there while a note waited for it. One that
// never settled counts unless the desk was away when it was due.
func (d *Desk) online(due, settled history.Time) bool {
	if settled == history.Never {
		settled = due
	}
	return !d.Remote && !slices.ContainsFunc(d.Absent, func(s history.Span) bool { return s.From <= settled && due <= s.To })
}

func (r *Run) rootLag(f *Figures, commits []commit) {
	var lags []uint32
	for _, c := range commits {
		if c.desk >= 0 && r.onClock(c.saved) {
			lags = append(lags, between(c.saved, c.published))
		}
	}
	f.Transitions, f.RootLag = len(lags), samples{lags}.sorted().percentiles()
}
