package main

import (
	"cmp"
	"slices"
	"sort"
)

func chainsLinkUp(f *facts, complain complaint) {
	for partition, chain := range f.Chains {
		var last link
		for _, l := range chain {
			if l.Number != last.Number+1 || l.Previous != last.Hash {
				complain("in partition %d, transition %d does not follow %d", partition, l.Number, last.Number)
			}
			last = l
		}
	}
}

func writersSignedAll(f *facts, complain complaint) {
	for _, at := range f.unsigned {
		complain("no writer signed %v", at)
	}
}

func commitsStay(f *facts, complain complaint) {
	for _, s := range f.Sightings {
		if f.link(s.Partition, s.Number).Hash != s.Hash {
			complain("at %v %s saw a transition %d of partition %d that is not in the final chain", s.At, s.By, s.Number, s.Partition)
		}
	}
}

// Once another writer has committed after it, a writer commits no more.
func theFencedStayFenced(f *facts, complain complaint) {
	for partition, chain := range f.Chains {
		last := map[int]uint64{}
		for _, l := range chain {
			s := f.steps[l.Hash]
			if s == nil {
				continue
			}
			if before, ok := last[s.Writer]; ok && before+1 != l.Number {
				complain("writer %d of partition %d lost the chain after %d, and committed %d", s.Writer, partition, before, l.Number)
			}
			last[s.Writer] = l.Number
		}
	}
}

func twinsDoNotLockAChain(f *facts, complain complaint) {
	times := map[stream][]moment{}
	for _, desk := range f.Contested {
		times[stream{desk: desk}] = []moment{f.Load.Start, f.Load.End}
	}
	for at, seen := range f.firstSightings() {
		if s := (stream{desk: at.partition}); times[s] != nil && f.Load.Start < seen && seen < f.Load.End {
			times[s] = append(times[s], seen)
		}
	}
	f.eachGap(times, func(s stream, gap span, length moment) {
		if f.tooLong(length) {
			complain("desk %d was seen to commit nothing from %v to %v", s.desk, gap.Start, gap.End)
		}
	})
}

// A state folder's event log is its chain, through any crashes.
func eventLogsAreWhole(f *facts, complain complaint) {
	for partition, events := range f.EventLogs {
		if !slices.EqualFunc(events, f.Chains[partition], func(hash tag, l link) bool { return hash == l.Hash }) {
			complain("the %d events of partition %d are not its %d transitions", len(events), partition, f.length(partition))
		}
	}
}

func operatorsAgree(f *facts, complain complaint) {
	if want := f.Operators * (f.Desks + f.Vaults); len(f.Endings) != want {
		complain("%d of %d final reads were answered", len(f.Endings), want)
	}
	for _, e := range f.Endings {
		if head := f.link(e.Partition, f.length(e.Partition)); e.Head != head {
			complain("partition %d ends with %+v at operator %d, not %+v", e.Partition, e.Head, e.Operator, head)
		}
	}
}

func leavesAreCommitted(f *facts, complain complaint) {
	for _, root := range f.Roots {
		for desk, leaf := range root.Leaves {
			want := f.link(desk, leaf.Number)
			want.Previous = 0
			if leaf != want {
				complain("the root at operator %d at %v has leaf %+v, which is not in chain %d", root.Operator, root.End, leaf, desk)
			}
		}
	}
}

func (r rootRead) height() (sum uint64) {
	for _, leaf := range r.Leaves {
		sum += leaf.Number
	}
	return sum
}

func (r rootRead) covers(other rootRead) bool {
	for desk, leaf := range other.Leaves {
		if r.Leaves[desk].Number < leaf.Number {
			return false
		}
	}
	return true
}

func (f *facts) rootsByHeight() []rootRead {
	return slices.SortedFunc(slices.Values(f.Roots), func(a, b rootRead) int { return cmp.Compare(a.height(), b.height()) })
}

// All roots lie on one line, and no read returns a lower one than a read that ended before it began.
func rootsNeverGoBack(f *facts, complain complaint) {
	roots := f.rootsByHeight()
	for i := 1; i < len(roots); i++ {
		if !roots[i].covers(roots[i-1]) {
			complain("the roots read at %v and %v are each ahead in some partition", roots[i-1].End, roots[i].End)
		}
	}
	var latest rootRead // of the lower roots, the one whose read began last
	for _, root := range roots {
		if root.End < latest.Start && latest.height() < root.height() {
			complain("height %d was read by %v, and operator %d gave %d after %v", root.height(), root.End, latest.Operator, latest.height(), latest.Start)
		}
		if root.Start > latest.Start {
			latest = root
		}
	}
}

// The lowest root that holds a note's consumption also holds its payment.
func cutsAreConsistent(f *facts, complain complaint) {
	roots := f.rootsByHeight()
	for serial, paid := range f.paid {
		for _, got := range f.consumed[serial] {
			if got.partition >= f.Desks {
				continue
			}
			i := sort.Search(len(roots), func(i int) bool { return roots[i].Leaves[got.partition].Number >= got.number })
			if i < len(roots) && roots[i].Leaves[paid[0].partition].Number < paid[0].number {
				complain("the root read at %v counts note %d twice: it holds %v and not %v", roots[i].End, serial, got.place, paid[0].place)
			}
		}
	}
}
