package cluster

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/pause"
)

// saveEvery spares the disk, whose syncs the rounds need, while shards move.
const saveEvery = 100 * time.Millisecond

// load gives parse a file of the view. One that is missing or damaged is left to the siblings to make up for.
func (c Config) load(name string, parse func([]byte) error) {
	data, err := files.ReadSummed(filepath.Join(c.Data, name))
	if err == nil {
		err = parse(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Warn("cannot use a saved file; learning what it held from the operator's other nodes", "file", name, "error", err)
	}
}

// A saver makes the view's files durable on its own goroutine, since moving shards wait for the next plan.
type saver struct {
	folder string
	log    *slog.Logger
	wake   pause.Signal

	mu      sync.Mutex
	unsaved map[string][]byte
}

// save replaces a file soon.
func (s *saver) save(name string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved[name] = data
	s.wake.Raise()
}

// start begins saving. The function that it returns ends that, after a last try at what is left.
func (s *saver) start() (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for failing := false; ; {
			select {
			case <-s.wake:
			case <-stopped:
				return
			}
			failing = s.flush(failing)
			select {
			case <-time.After(saveEvery):
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		running.Wait()
		s.flush(false)
	}
}

// flush writes what is unsaved, and keeps what fails for another try.
func (s *saver) flush(quietly bool) (failed bool) {
	s.mu.Lock()
	batch := maps.Clone(s.unsaved)
	clear(s.unsaved)
	s.mu.Unlock()
	for name, data := range batch {
		err := files.ReplaceSummed(filepath.Join(s.folder, name), data, 0o600)
		if err == nil {
			continue
		}
		failed = true
		if !quietly {
			s.log.Warn("cannot save a file; trying again", "file", name, "error", err)
		}
		s.mu.Lock()
		if s.unsaved[name] == nil {
			s.unsaved[name] = data
		}
		s.mu.Unlock()
		s.wake.Raise()
	}
	return failed
}
