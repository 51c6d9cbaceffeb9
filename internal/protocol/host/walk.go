package host

import (
	"time"

	"noterelay.example/noterelay/internal/format"
)

const walkGap = 10 * time.Millisecond

// A Walk visits a table whose keys are addresses, a few records at a time, so that a start need not wait for a large one.
type Walk struct {
	Host  *Host
	Table Table
	Step  int // records between pauses
	Visit func(name format.Address, value []byte)

	unread format.Shard // the first that it has not finished
}

// Start takes the first step at once.
func (w *Walk) Start() { w.step(w.Table.Key(0)) }

// Passed reports whether the walk has finished a shard.
func (w *Walk) Passed(shard format.Shard) bool { return shard < w.unread }

func (w *Walk) step(from Key) {
	h, left := w.Host, w.Step
	w.unread = format.Shard(h.Net.Shards)
	h.Disk.Scan(from, w.Table.Key(w.unread), func(key, value []byte) bool {
		name := format.Address(FirstName(key))
		left--
		if left >= 0 {
			w.Visit(name, value)
			return true
		}
		w.unread = h.Net.ShardOf(name)
		h.After(walkGap, func() { w.step(w.Table.Key(w.unread).Name(name)) })
		return false
	})
}
