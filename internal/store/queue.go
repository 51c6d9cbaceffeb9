package store

import "slices"

const maxQueued = 64

// A queue holds the latest writes, which the active layer does not have yet. A layer is far larger
// than the processor's caches, so one write at a time waits for memory three times in a row.
// For a queue of them, the processor fetches all that memory at once.
type queue struct {
	writes []queuedWrite
	hashes []uint32 // of their keys
}

type queuedWrite struct {
	kind       byte
	key, value []byte // in the open draft
}

func (s *Store) write(kind byte, key, value []byte) {
	s.enter()
	defer s.leave()
	key, value = s.openDraft().add(kind, key, value)
	s.queue.writes = append(s.queue.writes, queuedWrite{kind, key, value})
	s.queue.hashes = append(s.queue.hashes, hashOf(key))
	if len(s.queue.writes) == maxQueued {
		s.applyQueue()
	}
}

// mayHold reports whether a key may have a write in the queue.
func (q *queue) mayHold(key []byte) bool { return slices.Contains(q.hashes, hashOf(key)) }

func (s *Store) applyQueue() {
	q := &s.queue
	if len(q.writes) == 0 {
		return
	}
	s.active.warm(q.hashes)
	s.active.warmGroups(q.writes)
	for _, w := range q.writes {
		f := s.frozen
		cancelled := w.kind == kindDelete && f != nil && f.cooling && s.active.find(w.key) == nil && f.cancel(w.key)
		if !cancelled {
			s.active.apply(w.kind, w.key, w.value)
		}
	}
	clear(q.writes)
	q.writes, q.hashes = q.writes[:0], q.hashes[:0]
}

// warm brings into the cache what a search for each hash reads first: a slot, its entry and its key.
// No read in a pass depends on the one before, so they overlap.
func (l *layer) warm(hashes []uint32) {
	if l.entries == 0 {
		return
	}
	var slots [maxQueued]slot
	for i, hash := range hashes {
		slots[i] = l.index.slots[l.index.home(hash)]
	}
	var keys [maxQueued]span
	for i, hash := range hashes {
		if slots[i].hash == hash && slots[i].id != 0 {
			keys[i] = l.entry(slots[i].id).key
		}
	}
	for _, key := range keys[:len(hashes)] {
		if key.size > 0 {
			l.warmed += l.bytes(key)[key.size-1]
		}
	}
}

// warmGroups is warm for the places where new keys are enlisted.
func (l *layer) warmGroups(writes []queuedWrite) {
	var lists [maxQueued][]entryID
	for i := range writes {
		if g := l.group(groupOf(writes[i].key)); g != nil {
			lists[i] = g.ids
		}
	}
	for _, ids := range lists[:len(writes)] {
		if len(ids) > 0 {
			l.warmed += byte(ids[len(ids)-1])
		}
	}
}
