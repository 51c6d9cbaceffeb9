package main

import (
	"slices"
	"strings"
)

// noMajority is in an operator's answer that too few others are up.
const noMajority = "cannot reach a majority"

// All operators are up during a burst, so nobody may be told that they are out of reach.
func busyIsNotAnOutage(f *facts, complain complaint) {
	if f.Burst == nil {
		return
	}
	each(f.Burst.Unreachable, complain)
	for text, count := range f.Burst.Other {
		if strings.Contains(text, noMajority) {
			complain("%d notes of the burst ended %q", count, text)
		}
	}
	for _, w := range f.Writes {
		if (w.Unreachable || strings.Contains(w.Err, noMajority)) && w.Start > f.Burst.Start {
			complain("note %d from %d, tried at %v with all operators up: %q", w.Serial, w.From, w.Start, w.Err)
		}
	}
}

func burstsLoseNothing(f *facts, complain complaint) {
	if f.Burst != nil && f.Burst.Lost+f.Burst.Ghosts > 0 {
		complain("%d saved notes did not arrive, and %d refused ones did", f.Burst.Lost, f.Burst.Ghosts)
	}
}

// usualLatency is the median time of the wallets' first sends in the calm from start on. A failure counts as a stall.
func (f *facts) usualLatency(start moment) moment {
	var times []moment
	for _, w := range f.Writes {
		if w.From != outside || w.Repeat || w.Start < start || w.Start >= start+burstCalm {
			continue
		}
		if w.Outcome == saved {
			times = append(times, w.End-w.Start)
		} else {
			times = append(times, longestStall)
		}
	}
	if len(times) == 0 {
		return longestStall
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func (f *facts) latencyAroundBurst() (before, after moment) {
	return f.usualLatency(f.Burst.Start - burstCalm), f.usualLatency(f.Burst.End + burstCalm)
}

// The margin allows for a noisy machine. A network that stays overloaded takes seconds.
func latencyReturns(f *facts, complain complaint) {
	if f.Burst == nil {
		return
	}
	before, after := f.latencyAroundBurst()
	if after > 3*before+second/20 {
		complain("a send took %d µs before the burst, and %d µs after it", before, after)
	}
}
