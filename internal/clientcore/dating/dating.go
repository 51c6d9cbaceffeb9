// Package dating decides which period each step of a history belongs to, when the clock that dated it was sometimes wrong.
package dating

import (
	"sort"
	"time"
)

const morning, week = 4 * time.Hour, 7 * 24 * time.Hour

// InOrder returns dates that never go back, for steps whose clock said these times. A zero time takes the date before it.
//
// Where the clock goes back, it was either fast before or is slow now, and the shorter stretch counts as the wrong one.
// So later steps keep the highest date until they have gone on for longer than those that are ahead of them. Then all take the
// present step's time. No date ever moves to before the time of the step that moves it, so a right clock changes no period that has ended.
//
// The first steps after a night or a weekend are a short stretch too, and a slow clock must not pull those into a period that was exported.
// So the later steps must also last a morning, unless they resume where the clock left off, or are over a week behind.
func InOrder(times []time.Time) []time.Time {
	dates := make([]time.Time, len(times))
	var since time.Time // when the present stretch that is behind began
	for i, t := range times {
		if i == 0 || !t.Before(dates[i-1]) {
			dates[i], since = t, time.Time{}
			continue
		}
		dates[i] = dates[i-1]
		if t.IsZero() {
			continue
		}
		if since.IsZero() || t.Before(since) {
			since = t
		}
		ahead := sort.Search(i, func(j int) bool { return dates[j].After(t) })
		if ahead > 0 && dates[ahead-1].After(since) {
			since = dates[ahead-1]
		}
		needed := dates[i].Sub(dates[ahead])
		resumes := ahead > 0 && since.Sub(dates[ahead-1]) <= time.Hour
		if !resumes && dates[ahead].Sub(t) <= week {
			needed = max(needed, morning)
		}
		if t.Sub(since) > needed {
			for j := ahead; j <= i; j++ {
				dates[j] = t
			}
			since = time.Time{}
		}
	}
	return dates
}
