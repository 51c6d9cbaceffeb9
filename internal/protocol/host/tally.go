package host

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Source is the replica that a message came from.
type Source struct {
	wire.NodeID
	Shard  *Replica      // this node's replica of the same shard
	Epochs format.Epochs // as the sender knew them; already merged into Shard
}

// A Tally gathers one reply from each operator. A reply stops counting once its
// sender is known to have started a new life, in which it may have forgotten it.
type Tally[T any] struct{ replies []reply[T] }

type reply[T any] struct {
	epoch format.Epoch
	value T
}

// Add records a reply, in place of the sender's earlier one.
func (t *Tally[T]) Add(from Source, value T) {
	if t.replies == nil {
		t.replies = make([]reply[T], len(from.Epochs))
	}
	t.replies[from.Operator] = reply[T]{from.Epochs[from.Operator], value}
}

// Get returns an operator's reply, if it has one that counts.
func (t *Tally[T]) Get(s *Replica, operator uint8) (value T, counts bool) {
	if t.replies == nil || t.replies[operator].epoch < s.Epochs()[operator] {
		return value, false
	}
	return t.replies[operator].value, true
}

// Missing is the Broadcast filter for the operators whose reply is still needed.
func (t *Tally[T]) Missing(s *Replica) func(uint8) bool {
	return func(operator uint8) bool {
		_, counts := t.Get(s, operator)
		return !counts
	}
}

// Count returns how many replies count, and pass a test unless that is nil.
func (t *Tally[T]) Count(s *Replica, test func(T) bool) (count int) {
	for operator := range t.replies {
		if value, counts := t.Get(s, uint8(operator)); counts && (test == nil || test(value)) {
			count++
		}
	}
	return count
}

// Replies returns the replies that count, in operator order.
func (t *Tally[T]) Replies(s *Replica) []T {
	values := make([]T, 0, t.Count(s, nil))
	for operator := range t.replies {
		if value, counts := t.Get(s, uint8(operator)); counts {
			values = append(values, value)
		}
	}
	return values
}

// Quorum returns the replies that count if they are a majority's, and otherwise nil.
func (t *Tally[T]) Quorum(s *Replica) []T {
	if t.Count(s, nil) > len(s.Epochs())/2 {
		return t.Replies(s)
	}
	return nil
}
