package mailbox

import (
	"sort"
	"time"

	"noterelay.example/noterelay/internal/format"
)

const (
	finestAge = 100 * time.Millisecond
	ageSteps  = 16   // an older age is short by at most one part in so many
	mostAges  = 1024 // enough for centuries
)

// A milestone says that all runs below an arrival were here at some time.
type milestone struct {
	below uint64
	at    time.Duration
}

// ages dates runs by their arrivals, so that no run needs a time of its own. It is not saved.
type ages []milestone

func (a *ages) add(now milestone) {
	if len(*a) >= mostAges {
		a.thin(now.at)
	}
	if n := len(*a); n >= 2 && now.at-(*a)[n-2].at < finestAge {
		(*a)[n-1] = now
	} else {
		*a = append(*a, now)
	}
}

// thin drops each milestone whose runs the next one dates well enough.
func (a *ages) thin(now time.Duration) {
	kept := (*a)[:1]
	for i := 1; i < len(*a); i++ {
		since := kept[len(kept)-1].at
		if i+1 == len(*a) || (*a)[i+1].at-since > (now-since)/ageSteps {
			kept = append(kept, (*a)[i])
		}
	}
	*a = kept
}

func (a ages) of(arrival uint64, now time.Duration) time.Duration {
	if i := sort.Search(len(a), func(i int) bool { return a[i].below > arrival }); i < len(a) {
		return now - a[i].at
	}
	return 0
}

// Waited returns for how long a mailbox's oldest note has been here at least. It counts from this start at most.
func (b *Boxes) Waited(mailbox format.Address) (waited time.Duration) {
	if usage := b.Waiting(mailbox); usage.Notes > 0 {
		b.scanArrivals(b.shardOf(mailbox), mailbox, usage.Front, usage.End, func(oldest listing) bool {
			waited = b.ages.of(oldest.arrival, b.h.Now)
			return false
		})
	}
	return waited
}
