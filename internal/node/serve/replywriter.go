package serve

import (
	"sync"
	"time"
)

const blockedAfter = 2 * time.Millisecond

// A replyWriter makes small writes to many connections from one goroutine. One batch
// of receipts answers hundreds of them, and with a goroutine for each, the loop and
// the peers would wait behind them all at every step.
type replyWriter struct {
	mu      sync.Mutex
	queue   []func()
	working bool
}

func (s *replyWriter) add(write func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, write)
	if !s.working {
		s.working = true
		go s.work()
	}
}

// work empties the queue. If a write blocks, another goroutine takes over the rest.
func (s *replyWriter) work() {
	var relief *time.Timer
	for write := s.next(); write != nil; write = s.next() {
		if relief == nil {
			relief = time.AfterFunc(blockedAfter, s.work)
		} else {
			relief.Reset(blockedAfter)
		}
		write()
		if !relief.Stop() {
			return
		}
	}
}

func (s *replyWriter) next() (write func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.working = len(s.queue) > 0
	if s.working {
		write, s.queue[0], s.queue = s.queue[0], nil, s.queue[1:]
	}
	return write
}
