package main

import "slices"

func walletsAddUp(f *facts, complain complaint) {
	for i, w := range f.Ring {
		if want := f.ringBalance(i); w.Balance != want {
			complain("wallet %d of the ring holds %d, and its payments add up to %d", i, w.Balance, want)
		}
	}
}

func walletsCommitsStay(f *facts, complain complaint) {
	for i, w := range f.Ring {
		if len(w.Chains) != f.Operators {
			complain("the chain of wallet %d was not read", i)
		}
		for operator, chain := range w.Chains {
			for _, seen := range w.Seen {
				if seen.Number > uint64(len(chain)) || chain[seen.Number-1] != seen.Hash {
					complain("operator %d lacks transition %d that wallet %d saw committed", operator, seen.Number, i)
				}
			}
		}
	}
}

func walletsGoOnPaying(f *facts, complain complaint) {
	times := map[stream][]moment{}
	for i, w := range f.Ring {
		during := slices.DeleteFunc(slices.Clone(w.Paid), func(at moment) bool { return at > f.Load.End })
		times[stream{desk: i}] = append(during, f.Load.Start, f.Load.End)
	}
	f.eachGap(times, func(s stream, gap span, length moment) {
		if f.tooLong(length) {
			complain("no payment of wallet %d was saved from %v to %v", s.desk, gap.Start, gap.End)
		}
	})
}
