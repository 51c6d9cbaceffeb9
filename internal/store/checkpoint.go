package store

import (
	"errors"
	"time"
)

// maxOverlap is how many checkpoints may await compaction. Each slows every read of the tables.
const maxOverlap = 24

// A frozenLayer is on its way into the tables.
//
// It first cools until its lent values are gone, and meanwhile deletes still cancel its inserts;
// otherwise every note in flight at the freeze would be written to the tables. The tables then
// lack keys that only later rounds delete, so they are right only together with those
// rounds. Hence the checkpoint waits until they are durable, and recovery demands them.
type frozenLayer struct {
	*layer
	mark     mark
	since    time.Time
	cooling  bool
	absorbed chan struct{} // closed when the tables hold the layer

	// The whole values of the keys that it adds to. They are set before the tables change,
	// because from then on a read could not tell whether the tables have the addition yet.
	sums *layer
}

func (s *Store) full() bool {
	return s.active.size() >= s.limits.layerBytes || s.logged >= s.limits.logBytes
}

// pressed reports whether the checkpoint under way has no time to lose.
func (s *Store) pressed() bool {
	return s.full() || s.frozen != nil && s.active.size() >= s.limits.layerBytes*2/5
}

// overfull is where the owner has to wait for the checkpoint under way.
func (s *Store) overfull() bool {
	return s.active.size() >= s.limits.layerBytes*5/4 || s.logged >= 2*s.limits.logBytes
}

// advance freezes the active layer or ends the cooling, when due. It runs between rounds.
func (s *Store) advance(now time.Time) {
	switch f := s.frozen; {
	case f == nil && s.logged > 0 && (s.full() || now.Sub(s.started) >= s.limits.age):
		s.frozen = &frozenLayer{
			layer: s.active, mark: mark{Salt: s.log.salt, Through: s.sealed, Writer: s.log.writer},
			since: now, cooling: true, absorbed: make(chan struct{}),
		}
		s.active, s.logged, s.started = newLayer(), 0, now
	case f != nil && f.cooling && (s.pressed() || f.lentBytes == 0 || now.Sub(f.since) >= s.limits.cooling):
		f.cooling, f.mark.Needs = false, s.sealed
		poke(s.ripe)
	}
}

// start begins the background work, which goes on until the store closes or fails.
func (s *Store) start() {
	s.workers.Go(func() { s.repeat(s.limits.tick, s.ripe, s.maintain) })
	s.workers.Go(func() { s.repeat(s.limits.age, s.segments.asked, s.segments.writer.work) })
	s.workers.Go(func() { s.repeat(2*s.limits.tick, nil, s.keepRoom) })
	s.workers.Go(func() { s.repeat(s.limits.age, nil, func() error { return s.tables.reclaim(s.running) }) })
}

func (s *Store) repeat(every time.Duration, early <-chan struct{}, work func() error) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for s.guard.Err() == nil {
		select {
		case <-s.running.Done():
			return
		case <-early:
		case <-ticker.C:
		}
		_ = s.guard.Fail(work())
	}
}

// maintain does what is due even if the owner never calls again.
func (s *Store) maintain() error {
	s.mu.Lock()
	now := time.Now()
	if s.open == nil {
		s.advance(now)
	}
	f := s.frozen
	ripe := f != nil && !f.cooling
	idle := s.logged == 0 && now.Sub(s.started) >= s.limits.age
	old := s.view.iterators // they keep compacted files on disk
	s.view.iterators = iterators{}
	s.mu.Unlock()

	err := old.close()
	if ripe {
		return errors.Join(err, s.checkpoint(f))
	} else if idle {
		return errors.Join(err, s.log.dropSpare())
	}
	return err
}

func (s *Store) countOverlap() int32 {
	s.overlap.Store(s.tables.db.Metrics().Levels[0].Sublevels)
	return s.overlap.Load()
}

// hurry reports whether the tables must be written at full speed.
func (s *Store) hurry() bool { return s.crowded.Load() || s.overlap.Load() >= maxOverlap/2 }

func (s *Store) checkpoint(f *frozenLayer) error {
	// Short of room, the compaction that this would wait for may need this layer's deletes first.
	for s.durable.Load() < f.mark.Needs || s.countOverlap() >= maxOverlap && !s.room.short() {
		select {
		case <-s.synced:
		case <-time.After(s.limits.tick):
		case <-s.running.Done():
			return nil
		case <-s.guard.Failed():
			return nil
		}
	}
	files, err := s.tables.stage(f.layer, f.mark)
	if err != nil {
		return err
	}
	s.mu.Lock()
	f.sums = files.sums
	s.mu.Unlock()
	if err := s.tables.ingest(files); err != nil {
		return err
	}
	err = s.log.retire(f.mark.Through) // first, so that the next layer finds the spare
	s.mu.Lock()
	old := s.view
	s.frozen, s.view = nil, view{}
	s.foreseen.Store(new(foreseen))
	s.mu.Unlock()
	close(f.absorbed)
	return errors.Join(err, old.close())
}
