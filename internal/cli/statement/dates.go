package statement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/clientcore/dating"
)

// datesOf returns the time by which each entry of a whole statement belongs to a period.
// Each account has its teller's clock, and the chain has its writers'. An earlier release's entries keep their senders' times.
func datesOf(entries []entry) []time.Time {
	dates, byClock := make([]time.Time, len(entries)), map[client.Hash][]int{}
	for i, e := range entries {
		dates[i] = e.Time
		if !e.undated && e.Kind != kindGap {
			byClock[e.Treasury] = append(byClock[e.Treasury], i)
		}
	}
	for _, places := range byClock {
		slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(entries[a].advice, entries[b].advice) })
		times := make([]time.Time, len(places))
		for i, place := range places {
			times[i] = dates[place]
		}
		for i, date := range dating.InOrder(times) {
			dates[places[i]] = date
		}
	}
	return dates
}

func (e entry) isSweep() bool { return e.Kind == kindRaised && (e.advice > 0 || e.sweptUntold) }

// dateUntoldSweeps puts what an account held before its first advice no later than that. A sweep advises no account that is not open,
// so its row has the time at which the wallet learned of the money, which may be after it has spent it.
func dateUntoldSweeps(entries []entry) {
	firsts := slices.DeleteFunc(firstAdvices(entries), func(e entry) bool { return e.advice == 1 })
	for i, e := range entries {
		if e.Kind != kindRaised || e.advice > 0 {
			continue
		}
		// The row names no treasury, so it goes with the next account that had money before its advices.
		at := slices.IndexFunc(firsts, func(first entry) bool { return e.transition() <= first.transition() })
		if at >= 0 && e.Time.After(firsts[at].Time) {
			entries[i].Time, entries[i].undated, entries[i].sweptUntold = firsts[at].Time, true, true
		}
	}
}

// firstAdvices returns that of each account, in the order in which the chain has them.
func firstAdvices(entries []entry) []entry {
	firsts := map[client.Hash]entry{}
	for _, e := range entries {
		if first, has := firsts[e.Treasury]; e.advice > 0 && (!has || e.advice < first.advice) {
			firsts[e.Treasury] = e
		}
	}
	return slices.SortedFunc(maps.Values(firsts), func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.transition(), b.transition()), a.Time.Compare(b.Time))
	})
}

// transition returns the one that has an entry, or for a waiting one the next.
func (e entry) transition() uint64 {
	if e.Waiting {
		return e.Number + 1
	}
	return e.Number
}

// pairSweeps has money leave a wallet's own balance no later than a sweep puts it into its account.
// The chain takes it out later, even after it has booked the sweep, so a period that ends in between would have it twice.
func pairSweeps(entries []entry, lastWithDues map[string]uint64) (paired []entry) {
	withAmount := func(e entry, amount uint64) entry {
		e.Note = new(*e.Note)
		e.Amount = amount
		return e
	}
	shares := map[int]entry{} // by their sweeps' places
	for at, swept := range entries {
		if !swept.isSweep() {
			continue
		}
		i := slices.IndexFunc(entries, func(e entry) bool {
			isItsDebit := e.transition() <= swept.transition() || e.transition() == lastWithDues[e.Asset]+1
			return e.Kind == kindLowered && e.Asset == swept.Asset && e.Amount > 0 && isItsDebit && e.Time.After(swept.Time)
		})
		if i >= 0 {
			share := withAmount(entries[i], min(entries[i].Amount, swept.Amount))
			share.Time, share.undated = swept.Time, true
			shares[at], entries[i] = share, withAmount(entries[i], entries[i].Amount-share.Amount)
		}
	}
	for at, e := range entries {
		if share, has := shares[at]; has {
			paired = append(paired, share)
		}
		if e.Kind != kindLowered || e.Amount > 0 {
			paired = append(paired, e)
		}
	}
	return paired
}
