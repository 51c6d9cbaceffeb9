package main

import (
	"cmp"
	"slices"
)

// A direct note that was acknowledged before a read began is in it, unless
// the transition that consumed it was signed before the read ended.
func inboxesMissNothing(f *facts, complain complaint) {
	type stay struct {
		serial uint64
		span
	}
	stays := map[int][]stay{}
	for serial, at := range f.acked {
		w := f.offered[serial]
		if w == nil || w.From != outside {
			continue
		}
		s := stay{serial, span{at, now()}}
		if uses := f.consumed[serial]; uses != nil {
			s.End = uses[0].signed
		}
		stays[w.To] = append(stays[w.To], s)
	}
	for _, read := range f.Inboxes {
		shown := slices.Sorted(slices.Values(read.Serials))
		for _, s := range stays[read.Partition] {
			if s.Start >= read.Start || s.End <= read.End {
				continue
			}
			if _, ok := slices.BinarySearch(shown, s.serial); !ok {
				complain("note %d, acknowledged at %v, is not in inbox %d at operator %d at %v", s.serial, s.Start, read.Partition, read.Operator, read.Start)
			}
		}
	}
}

// A note that one read showed is in each later one, until its consumption is signed.
// That covers payments, and notes left in doubt.
func deliveredNotesStay(f *facts, complain complaint) {
	shownAt := map[int]map[uint64]moment{}
	for _, read := range slices.SortedFunc(slices.Values(f.Inboxes), func(a, b inboxRead) int { return cmp.Compare(a.End, b.End) }) {
		if shownAt[read.Partition] == nil {
			shownAt[read.Partition] = map[uint64]moment{}
		}
		earlier, shown := shownAt[read.Partition], slices.Sorted(slices.Values(read.Serials))
		for serial, at := range earlier {
			if uses := f.consumed[serial]; uses != nil && uses[0].signed <= read.End {
				delete(earlier, serial)
			} else if _, ok := slices.BinarySearch(shown, serial); !ok && at < read.Start {
				complain("note %d, shown at %v, is not in inbox %d at operator %d at %v", serial, at, read.Partition, read.Operator, read.Start)
			}
		}
		for _, serial := range shown {
			if _, ok := earlier[serial]; !ok {
				earlier[serial] = read.End
			}
		}
	}
}

// A note is not called consumed before that was signed, nor unconsumed after its commit was seen.
func fatesAreTrue(f *facts, complain complaint) {
	seen := f.firstSightings()
	for _, read := range f.Fates {
		uses := f.consumed[read.Serial]
		possible, certain := uses != nil && uses[0].signed <= read.End, false
		if possible {
			at, ok := seen[uses[0].place]
			certain = ok && at < read.Start
		}
		if read.Consumed && !possible || !read.Consumed && certain {
			complain("operator %d, asked at %v whether note %d was consumed, said %t", read.Operator, read.Start, read.Serial, read.Consumed)
		}
	}
}

// A note has a stamp if, and only if, a transition paid it, and the stamp names that one.
func stampsNameThePayer(f *facts, complain complaint) {
	for serial, uses := range f.consumed {
		var got, want place
		for _, s := range f.steps[f.link(uses[0].partition, uses[0].number).Hash].Stamps {
			if s.Serial == serial {
				got = place{s.Payer, s.Number}
			}
		}
		if paid := f.paid[serial]; paid != nil {
			want = paid[0].place
		}
		if got != want {
			complain("note %d is stamped %v, and was paid at %v", serial, got, want)
		}
	}
}

func allIsConsumed(f *facts, complain complaint) {
	for _, serial := range f.owed() {
		w := f.offered[serial]
		complain("note %d from %d to %d, sent at %v, was never consumed", serial, w.From, w.To, w.Start)
	}
	for _, e := range f.Endings {
		if e.Waiting > 0 {
			complain("operator %d still offers %d consumed notes to partition %d", e.Operator, e.Waiting, e.Partition)
		}
	}
}

func nothingHappensTwice(f *facts, complain complaint) {
	for verb, all := range map[string]map[uint64][]use{"consumed": f.consumed, "paid": f.paid} {
		for serial, uses := range all {
			if len(uses) > 1 {
				complain("note %d was %s at %v and at %v", serial, verb, uses[0].place, uses[1].place)
			}
		}
	}
	for _, read := range f.Inboxes {
		if len(slices.Compact(slices.Sorted(slices.Values(read.Serials)))) != len(read.Serials) {
			complain("the read of inbox %d at operator %d at %v shows a note twice", read.Partition, read.Operator, read.Start)
		}
	}
}

func notesArriveAsSent(f *facts, complain complaint) {
	for serial, uses := range f.consumed {
		got, w := uses[0], f.offered[serial]
		if w == nil {
			complain("%v consumed note %d, which nobody sent", got.place, serial)
			continue
		}
		want := w.item
		if paid := f.paid[serial]; paid != nil {
			want.Note = paid[0].Note
		}
		if got.item != want {
			complain("%v consumed %+v, sent as %+v", got.place, got.item, want)
		}
	}
	for _, read := range f.Inboxes {
		for _, serial := range read.Serials {
			if w := f.offered[serial]; w == nil || w.To != read.Partition {
				complain("inbox %d at operator %d shows note %d, which was not sent to it", read.Partition, read.Operator, serial)
			}
		}
	}
}

func balancesAddUp(f *facts, complain complaint) {
	for _, e := range f.Endings {
		if want := f.balances[e.Partition]; int64(e.Balance) != want {
			complain("partition %d holds %d at operator %d, and its notes add up to %d", e.Partition, e.Balance, e.Operator, want)
		}
	}
	for _, h := range f.Holdings {
		if at := (place{h.Partition, h.Number}); int64(h.Balance) != f.history[at] {
			complain("%s had a balance of %d at %v, and the notes add up to %d", h.By, h.Balance, at, f.history[at])
		}
	}
}

func nobodyOverdraws(f *facts, complain complaint) {
	for at, balance := range f.history {
		if balance < 0 {
			complain("%v leaves a balance of %d", at, balance)
		}
	}
}
