package store

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// syncEvery is the most bytes of a segment that one sync puts in the way of the log's.
const syncEvery = 1 << 20

// A segmentJob writes a block, copies one, or removes a segment.
type segmentJob struct {
	segment uint64
	slots   kv.Slots
	record  kv.Recorder
	from    kv.Place
	remove  bool
	memory  int64

	place kv.Place
	done  atomic.Bool
}

// A segmentWriter does the jobs in order. Those that wait together share a sync.
type segmentWriter struct {
	*segments
	rester
	out      vfs.File
	end      kv.Place // where the next block goes
	unsynced []*segmentJob
	buf      []byte
	source   wholeBlock
}

func (w *segmentWriter) work() error {
	w.mu.Lock()
	jobs := w.jobs
	w.jobs = nil
	w.mu.Unlock()
	for _, job := range jobs {
		if w.store.running.Err() != nil {
			return nil
		}
		if err := w.do(job); err != nil {
			return err
		}
	}
	return w.sync()
}

func (w *segmentWriter) do(job *segmentJob) error {
	if job.remove {
		return w.remove(job.segment)
	}
	if job.segment != w.end.Segment {
		if err := w.startFile(job.segment); err != nil {
			return err
		}
	}
	if job.record == nil {
		if err := w.loadSource(job); err != nil {
			return w.describe(job.from.Segment, err)
		}
		job.record = w.source.appendPart
	}
	w.buf = appendBlock(w.buf[:0], w.store.log.salt, w.end, job.slots, job.record)
	job.record, job.place = nil, w.end
	w.queued.Add(-job.memory)
	poke(w.drained)
	job.place.Size = uint64(len(w.buf))
	if _, err := w.out.Write(w.buf); err != nil {
		return err
	}
	w.end.Offset += job.place.Size
	w.unsynced = append(w.unsynced, job)
	if w.end.Offset-w.unsynced[0].place.Offset >= syncEvery {
		return w.sync()
	}
	w.rest(w.hurry)
	return nil
}

func (w *segmentWriter) loadSource(job *segmentJob) error {
	f, err := w.fs.Open(w.path(job.from.Segment))
	if err != nil {
		return err
	}
	if err := errors.Join(w.source.load(blockReader{f, w.store.log.salt, job.from}), f.Close()); err != nil {
		return err
	}
	for slot := range job.slots.All() {
		if !w.source.slots.Has(slot) {
			return kv.ErrInconsistent
		}
	}
	return nil
}

func (w *segmentWriter) sync() error {
	if len(w.unsynced) == 0 {
		return nil
	}
	if err := w.out.SyncData(); err != nil {
		return err
	}
	w.mu.Lock()
	w.lengths[w.end.Segment] = w.end.Offset
	w.mu.Unlock()
	for _, job := range w.unsynced {
		job.done.Store(true)
	}
	clear(w.unsynced)
	w.unsynced = w.unsynced[:0]
	return nil
}

func (w *segmentWriter) startFile(segment uint64) (err error) {
	if err := errors.Join(w.sync(), w.closeFile()); err != nil {
		return err
	}
	out, err := w.fs.Create(w.path(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.out, w.end = out, kv.Place{Segment: segment}
	return syncDir(w.fs, w.dir)
}

func (w *segmentWriter) closeFile() error {
	out := w.out
	w.out = nil
	if out == nil {
		return nil
	}
	return out.Close()
}

func (w *segmentWriter) remove(segment uint64) error {
	if segment == w.end.Segment { // an open file would keep its disk space
		if err := errors.Join(w.sync(), w.closeFile()); err != nil {
			return err
		}
	}
	w.mu.Lock()
	length := w.lengths[segment]
	delete(w.lengths, segment)
	w.mu.Unlock()
	return errors.Join(w.dropPages(segment, int64(length)), w.fs.Remove(w.path(segment)))
}

// dropPages empties a segment's page cache in steps. Removing the file would do it in one, of 10 to 30 ms.
func (w *segmentWriter) dropPages(segment uint64, length int64) error {
	const step = 2 << 20
	f, err := w.fs.Open(w.path(segment))
	if err != nil {
		return w.describe(segment, err)
	}
	for offset := int64(0); offset < length; offset += step {
		dropCached(f, offset, step)
		w.rest(w.hurry)
	}
	return f.Close()
}

// hurry reports whether the writes are falling behind.
func (w *segmentWriter) hurry() bool { return w.queued.Load() > w.store.limits.queuedBytes/4 }
