package history

import (
	"iter"
	"math/rand/v2"
	"sync"
)

const (
	stripes  = 16
	maxChunk = 1 << 14 // rows
)

// A Table is an unordered bag of rows. Add is safe for concurrent use, and
// never copies earlier rows. A reader sees at least the rows that were added before it began.
type Table[T any] struct {
	stripes [stripes]stripe[T]
}

type stripe[T any] struct {
	mu     sync.Mutex
	chunks [][]T
	_      [32]byte // a cache line to itself
}

// Add records rows. The table keeps any slices in them.
func (t *Table[T]) Add(rows ...T) {
	s := &t.stripes[rand.N(stripes)]
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, row := range rows {
		last := len(s.chunks) - 1
		if last < 0 || len(s.chunks[last]) == cap(s.chunks[last]) {
			last++
			s.chunks = append(s.chunks, make([]T, 0, min(4<<min(last, 16), maxChunk)))
		}
		s.chunks[last] = append(s.chunks[last], row)
	}
}

// Chunks returns all the rows, in pieces that goroutines can share out.
func (t *Table[T]) Chunks() (chunks [][]T) {
	for i := range t.stripes {
		s := &t.stripes[i]
		s.mu.Lock()
		chunks = append(chunks, s.chunks...)
		s.mu.Unlock()
	}
	return chunks
}

// All yields every row.
func (t *Table[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, chunk := range t.Chunks() {
			for i := range chunk {
				if !yield(&chunk[i]) {
					return
				}
			}
		}
	}
}

// Len counts the rows.
func (t *Table[T]) Len() (n int) {
	for _, chunk := range t.Chunks() {
		n += len(chunk)
	}
	return n
}

// Where returns a new table of the rows that keep accepts.
func (t *Table[T]) Where(keep func(*T) bool) *Table[T] {
	kept := new(Table[T])
	for row := range t.All() {
		if keep(row) {
			kept.Add(*row)
		}
	}
	return kept
}
