package main

// A place is one transition of one partition.
type place struct {
	partition int
	number    uint64
}

// A use is an item in a committed transition.
type use struct {
	place
	item
	signed moment
}

// facts is a record with the indexes that the checks share. What took effect is
// found by matching the final chains to what writers signed, so it includes
// commits that no writer lived to hear of.
type facts struct {
	*record
	offered  map[uint64]*write // the first try at each serial
	acked    map[uint64]moment // when it was first reported saved
	consumed map[uint64][]use
	paid     map[uint64][]use
	steps    map[tag]*step
	balances []int64
	history  map[place]int64 // the balance after each transition
	unsigned []place
}

func gather(r *record) *facts {
	f := &facts{
		record: r, offered: map[uint64]*write{}, acked: map[uint64]moment{},
		consumed: map[uint64][]use{}, paid: map[uint64][]use{}, balances: make([]int64, r.Desks+r.Vaults),
		steps: map[tag]*step{}, history: map[place]int64{},
	}
	for i := range r.Writes {
		w := &r.Writes[i]
		if !w.Repeat {
			f.offered[w.Serial] = w
		}
		if at, ok := f.acked[w.Serial]; w.Outcome == saved && (!ok || w.End < at) {
			f.acked[w.Serial] = w.End
		}
	}
	for i := range r.Steps {
		if s := &r.Steps[i]; f.steps[s.Hash] == nil {
			f.steps[s.Hash] = s
		}
	}
	for partition, chain := range r.Chains {
		for _, l := range chain {
			f.apply(place{partition, l.Number}, f.steps[l.Hash])
			f.history[place{partition, l.Number}] = f.balances[partition]
		}
	}
	return f
}

func (f *facts) apply(at place, s *step) {
	if s == nil || s.Partition != at.partition {
		f.unsigned = append(f.unsigned, at)
		return
	}
	for _, it := range s.Received {
		f.consumed[it.Serial] = append(f.consumed[it.Serial], use{at, it, s.At})
		f.balances[at.partition] += int64(it.Amount)
	}
	for _, it := range s.Paid {
		f.paid[it.Serial] = append(f.paid[it.Serial], use{at, it, s.At})
		f.balances[at.partition] -= int64(it.Amount)
	}
}

// link returns a transition of a final chain, or the zero link.
func (f *facts) link(partition int, number uint64) link {
	if number == 0 || number > f.length(partition) {
		return link{}
	}
	return f.Chains[partition][number-1]
}

func (f *facts) length(partition int) uint64 {
	if partition >= len(f.Chains) {
		return 0
	}
	return uint64(len(f.Chains[partition]))
}

// firstSightings is when each transition was first known to be committed.
func (f *facts) firstSightings() map[place]moment {
	first := map[place]moment{}
	for _, s := range f.Sightings {
		at := place{s.Partition, s.Number}
		if earlier, ok := first[at]; !ok || s.At < earlier {
			first[at] = s.At
		}
	}
	return first
}

// listed is the serials that any inbox showed.
func (f *facts) listed() map[uint64]bool {
	listed := map[uint64]bool{}
	for _, read := range f.Inboxes {
		for _, serial := range read.Serials {
			listed[serial] = true
		}
	}
	return listed
}

// owed is the serials that were acknowledged, paid or delivered, and not consumed.
func (f *facts) owed() (serials []uint64) {
	listed := f.listed()
	for serial := range f.offered {
		_, acked := f.acked[serial]
		if (acked || listed[serial] || f.paid[serial] != nil) && f.consumed[serial] == nil {
			serials = append(serials, serial)
		}
	}
	return serials
}
