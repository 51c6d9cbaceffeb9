package chainread

import (
	"maps"
	"sync"
)

// A catch-up that meets an outage begins again. If the steps that it retraces counted as progress, its payments would never time out.

// retraced knows how far the failed tries of a catch-up got.
type retraced struct {
	mu            sync.Mutex
	failed, tried map[uint64]uint64 // the furthest step, by the total of its stage
}

// Try runs one try of a catch-up.
func (rd *Reader) Try(read func() error) error {
	r := &rd.retraced
	r.mu.Lock()
	r.tried = map[uint64]uint64{}
	maps.Copy(r.tried, r.failed)
	r.mu.Unlock()

	err := read()

	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed, r.tried = r.tried, nil
	if err == nil {
		r.failed = nil
	}
	return err
}

// isNew records a step, and reports whether no failed try has made it.
func (r *retraced) isNew(done, total uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tried == nil {
		return true
	}
	r.tried[total] = max(r.tried[total], done)
	furthest, began := r.failed[total]
	return !began || done > furthest
}
