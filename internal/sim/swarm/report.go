package swarm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// never is the latency of a note that was not saved.
const never = time.Hour

// A Report is what the clients of a Load saw.
type Report struct {
	Load        *Load
	Seconds     []Second
	Unsaved     int             // notes that were refused, or left in doubt
	Stall       time.Duration   // the longest that notes waited and none was saved
	DeskStall   time.Duration   // the longest that one desk's payments waited or failed, and none was saved
	Recovery    time.Duration   // from the end of the trouble to the usual latency
	Unrecovered error           // unless that came within recoveryTime
	Levels      []time.Duration // that each restarted node took to hold what the others had saved

	Sockets, SocketsOfOne int     // the most that were held at once: by all clients, and by one wallet
	Written               float64 // the bytes that the busiest disk wrote, for each byte of a saved note
}

// A Second is one second of a run.
type Second struct {
	Offered, Saved int           // in it
	Unsaved        int           // of those offered
	Median, P99    time.Duration // of those offered and saved
}

// WorstP99 is the highest of the seconds' p99s, from one second on.
func (r *Report) WorstP99(from int) (worst time.Duration) {
	for _, s := range r.Seconds[from:] {
		worst = max(worst, s.P99)
	}
	return worst
}

// Saved counts the notes saved from one second up to another.
func (r *Report) Saved(from, to int) (saved int) {
	for _, s := range r.Seconds[min(from, len(r.Seconds)):min(to, len(r.Seconds))] {
		saved += s.Saved
	}
	return saved
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%+v\n", *r.Load)
	text.WriteString("second  offered   saved  unsaved  median ms   p99 ms\n")
	for i, s := range r.Seconds {
		fmt.Fprintf(&text, "%6d %8d %7d %8d %10d %8d\n", i, s.Offered, s.Saved, s.Unsaved, s.Median.Milliseconds(), s.P99.Milliseconds())
	}
	fmt.Fprintf(&text, "stall %v, of one desk %v, recovery %v, restarted nodes level in %v\n",
		r.Stall.Round(ms), r.DeskStall.Round(ms), r.Recovery.Round(ms), r.Levels)
	fmt.Fprintf(&text, "%d sockets at most, %d of one wallet; %.2f bytes written for each saved\n", r.Sockets, r.SocketsOfOne, r.Written)
	return text.String()
}

// slowest returns the longest that a note offered in the span has taken, or has waited so far.
func (c *crowd) slowest(span Span) (slowest time.Duration) {
	for _, o := range c.offers {
		switch {
		case !span.holds(o.began):
		case o.saved:
			slowest = max(slowest, o.ended-o.began)
		case o.ended == 0:
			slowest = max(slowest, c.Now-o.began)
		default:
			return never
		}
	}
	return slowest
}

// waitsSince reports whether a note offered before this time has no outcome yet.
func (c *crowd) waitsSince(t time.Duration) bool {
	return slices.ContainsFunc(c.offers, func(o *offer) bool { return o.began < t && o.ended == 0 })
}

func (c *crowd) report() *Report {
	r := &Report{Load: c.load, Stall: c.stall(), DeskStall: c.deskStall(), Recovery: c.recovery, Unrecovered: c.unrecovered, Levels: c.levels, Sockets: c.mostSockets}
	for _, wallet := range c.wallets {
		r.SocketsOfOne = max(r.SocketsOfOne, wallet.MostSockets)
	}
	for _, n := range c.All() {
		r.Written = max(r.Written, float64(n.Written*c.Nodes)/float64(max(len(c.saved)*c.load.NoteSize, 1)))
	}
	second := func(t time.Duration) int {
		for len(r.Seconds) <= int(t/time.Second) {
			r.Seconds = append(r.Seconds, Second{})
		}
		return int(t / time.Second)
	}
	latencies := map[int][]time.Duration{}
	for _, o := range c.offers {
		began, ended := second(o.began), second(o.ended)
		r.Seconds[began].Offered++
		if o.saved {
			r.Seconds[ended].Saved++
			latencies[began] = append(latencies[began], o.ended-o.began)
		} else {
			r.Seconds[began].Unsaved++
			r.Unsaved++
		}
	}
	for i, sorted := range latencies {
		slices.Sort(sorted)
		r.Seconds[i].Median, r.Seconds[i].P99 = sorted[len(sorted)/2], sorted[len(sorted)*99/100]
	}
	return r
}

// stall is the longest that a note which was saved in the end waited while no other was.
func (c *crowd) stall() (longest time.Duration) {
	oldest := c.Now // the earliest offer of those saved from here on
	for i := len(c.saved) - 1; i > 0; i-- {
		oldest = min(oldest, c.saved[i].began)
		longest = max(longest, c.saved[i].ended-max(oldest, c.saved[i-1].ended))
	}
	return longest
}

func (c *crowd) deskStall() (longest time.Duration) {
	saves := map[*role][]time.Duration{}
	for _, o := range c.saved {
		saves[o.payer] = append(saves[o.payer], o.ended)
	}
	since, waitsUntil := map[*role]time.Duration{}, map[*role]time.Duration{}
	for _, o := range c.offers {
		if o.payer == nil {
			continue
		}
		if o.began > waitsUntil[o.payer] {
			since[o.payer] = o.began
		}
		until := max(waitsUntil[o.payer], cmp.Or(o.ended, c.Now))
		for ; len(saves[o.payer]) > 0 && saves[o.payer][0] <= until; saves[o.payer] = saves[o.payer][1:] {
			longest, since[o.payer] = max(longest, saves[o.payer][0]-since[o.payer]), saves[o.payer][0]
		}
		longest, waitsUntil[o.payer] = max(longest, until-since[o.payer]), until
	}
	return longest
}
