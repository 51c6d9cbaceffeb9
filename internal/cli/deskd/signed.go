package deskd

import (
	"maps"
	"sync"

	"noterelay.example/noterelay/client"
)

// A signedSet tells a desk's own transitions from a rival's. Numbers cannot, since a desk may sign one that never commits.
type signedSet struct {
	mu   sync.Mutex
	head uint64                 // the last number that is committed
	open map[client.Hash]uint64 // the numbers of those that it has signed past that
}

func (s *signedSet) add(e *client.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[client.Hash]uint64{}
	}
	s.open[e.Hash] = e.Number
}

func (s *signedSet) committed(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head = number
	maps.DeleteFunc(s.open, func(_ client.Hash, signed uint64) bool { return signed <= number })
}

// mayHold reports whether the desk signed this transition, or has already come as far.
func (s *signedSet) mayHold(number uint64, hash client.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return number <= s.head || s.open[hash] == number
}
