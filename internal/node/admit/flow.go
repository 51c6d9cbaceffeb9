package admit

import (
	"cmp"
	"container/heap"
	"time"

	"noterelay.example/noterelay/internal/format"
)

type flowID struct {
	conn   uint64
	token  format.TokenID
	class  Class
	ofConn bool
}

// A flow is the jobs of a class, of one token in it, or of one of that token's connections.
//
// The flows under one parent take turns by start-time fair queueing. Each has a place, which grows by the cost
// of what it is served, and the lowest place goes next. A new flow starts at the place that was last served.
// An empty one is forgotten only when its turn comes, so a pause does not wipe out what it has used.
type flow[T any] struct {
	id      flowID
	parent  *flow[T]
	place   time.Duration
	since   time.Duration // from when it has waited in vain, or has been there; that breaks ties
	arrival uint64        // among its parent's, which breaks the rest
	index   int           // among its parent's
	waiting int           // jobs, here or below
	bytes   int           // of those

	orders int // of a token: its jobs that are awaited

	below    flows[T]
	served   time.Duration // the place last served below
	arrivals uint64

	first, last *entry[T] // of a connection
	units       int       // that wait on it
}

func (q *Queue[T]) flowUnder(now time.Duration, parent *flow[T], id flowID) *flow[T] {
	f := q.flows[id]
	if f == nil {
		if q.flows == nil {
			q.flows = map[flowID]*flow[T]{}
		}
		parent.arrivals++
		f = &flow[T]{id: id, parent: parent, place: parent.served, since: now, arrival: parent.arrivals}
		q.flows[id] = f
		heap.Push(&parent.below, f)
	}
	if since, found := q.passedOver.since[id]; found && f.waiting == 0 {
		f.place, f.since = parent.below[0].place, since
		heap.Fix(&parent.below, f.index)
	}
	return f
}

// nextUnder returns the flow whose turn it is. The parent must have a job waiting.
func (q *Queue[T]) nextUnder(parent *flow[T]) *flow[T] {
	for parent.below[0].waiting == 0 {
		q.forget(heap.Pop(&parent.below).(*flow[T]))
	}
	return parent.below[0]
}

func (q *Queue[T]) forget(f *flow[T]) {
	delete(q.flows, f.id)
	for _, child := range f.below {
		q.forget(child)
	}
}

// charge moves back the flow below f that was just served.
func (f *flow[T]) charge(now, cost time.Duration) {
	f.below[0].since = now
	if policies[f.below[0].id.class].keepsTurn { // or a stream of newcomers would keep it still, and pass every desk that was served before
		f.served += cost / time.Duration(len(f.below))
	}
	f.served = max(f.served, f.below[0].place)
	f.below[0].place += cost
	heap.Fix(&f.below, 0)
}

// forgetIdle forgets all flows below f, none of which has a job. Nobody is waiting, so nobody is owed a turn.
func (q *Queue[T]) forgetIdle(f *flow[T]) {
	for _, child := range f.below {
		q.forget(child)
	}
	clear(f.below)
	f.below = f.below[:0]
}

func (f *flow[T]) push(e *entry[T]) {
	if f.first == nil {
		f.first = e
	} else {
		f.last.next = e
	}
	f.last = e
	for ; f != nil; f = f.parent {
		f.waiting++
		f.bytes += e.Bytes
	}
}

func (f *flow[T]) pop() {
	bytes := f.first.Bytes
	f.first = f.first.next
	if f.first == nil {
		f.last = nil
	}
	for ; f != nil; f = f.parent {
		f.waiting--
		f.bytes -= bytes
	}
}

// flows is a heap.Interface.
type flows[T any] []*flow[T]

func (h flows[T]) Len() int { return len(h) }

func (h flows[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *flows[T]) Push(f any) {
	f.(*flow[T]).index = len(*h)
	*h = append(*h, f.(*flow[T]))
}

func (h flows[T]) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.since, b.since), cmp.Compare(a.arrival, b.arrival)) < 0
}

func (h *flows[T]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}
