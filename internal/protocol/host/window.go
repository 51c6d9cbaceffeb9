package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A Window limits how many requests for bulk data are out at once.
type Window struct {
	Host  *Host
	Size  int
	open  int
	queue []waiting
}

type waiting struct {
	slot *Slot
	ask  func() bool
}

// A Slot is the place in a Window of one thing that is being fetched.
type Slot struct {
	From *wire.NodeID // the one node whose answer is awaited, if its owner names one

	queued bool
	places int // that it takes while it is open
	turn   uint64
}

// Busy reports whether a request is waiting or out.
func (s *Slot) Busy() bool { return s.queued || s.places > 0 }

const askTimeout = time.Second

// Ask calls ask in its turn, unless the slot is busy. If ask reports that it
// sent a request, the slot stays open until Done or a timeout.
func (w *Window) Ask(s *Slot, ask func() bool) {
	if !s.Busy() {
		s.queued = true
		w.queue = append(w.queue, waiting{s, ask})
		w.fill()
	}
}

// Done frees a slot.
func (w *Window) Done(s *Slot) {
	if s.places > 0 {
		w.open -= s.places
		s.places = 0
		w.fill()
	}
}

func (w *Window) fill() {
	for w.open < w.Size && len(w.queue) > 0 {
		next := w.queue[0]
		w.queue[0], w.queue = waiting{}, w.queue[1:]
		s := next.slot
		s.queued = false
		if !next.ask() {
			continue
		}
		w.Occupy(s, 1)
	}
}

// Occupy has a slot take some places, even if they are not free, until Done or a timeout.
// It is for an answer that has turned out to leave that much work.
func (w *Window) Occupy(s *Slot, places int) {
	w.open += places - s.places
	s.places = places
	w.Extend(s)
}

// Extend starts an open slot's timeout anew, because more of the answer is to come.
func (w *Window) Extend(s *Slot) {
	s.turn++
	turn := s.turn
	w.Host.After(askTimeout, func() {
		if s.turn == turn {
			w.Done(s)
		}
	})
}
