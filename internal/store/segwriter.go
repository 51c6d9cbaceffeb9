package store

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// syncEvery is the most bytes of a segment that one sync puts in the way of the log's.
const syncEvery = 1 << 20

// A segmentJob writes a block, copies one, or ends or removes a segment.
type segmentJob struct {
	segment uint64
	slots   kv.Slots
	record  kv.Recorder
	from    kv.Place
	end     bool
	remove  bool
	memory  int64

	place kv.Place
	done  atomic.Bool
}

// A segmentWriter does the jobs in order. Those that wait together share a sync.
type segmentWriter struct {
	*segments
	rester
	growing  map[uint64]*growingSegment
	unsynced []*segmentJob // all of one segment
	buf      []byte
	source   wholeBlock
}

type growingSegment struct {
	vfs.File
	end kv.Place // where the next block goes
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
	if job.end {
		return w.endFile(job.segment)
	}
	out, err := w.turnTo(job.segment)
	if err != nil {
		return err
	}
	if job.record == nil {
		if err := w.loadSource(job); err != nil {
			return w.describe(job.from.Segment, err)
		}
		job.record = w.source.appendPart
	}
	w.buf = appendBlock(w.buf[:0], w.store.log.salt, out.end, job.slots, job.record)
	job.record, job.place = nil, out.end
	w.queued.Add(-job.memory)
	poke(w.drained)
	job.place.Size = uint64(len(w.buf))
	if _, err := out.Write(w.buf); err != nil {
		return err
	}
	out.end.Offset += job.place.Size
	w.unsynced = append(w.unsynced, job)
	if out.end.Offset-w.unsynced[0].place.Offset >= syncEvery {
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
	out := w.growing[w.unsynced[0].segment]
	if err := out.SyncData(); err != nil {
		return err
	}
	w.mu.Lock()
	w.lengths[out.end.Segment] = out.end.Offset
	w.mu.Unlock()
	for _, job := range w.unsynced {
		job.done.Store(true)
	}
	clear(w.unsynced)
	w.unsynced = w.unsynced[:0]
	return nil
}

// turnTo returns the segment that takes the next block.
func (w *segmentWriter) turnTo(segment uint64) (*growingSegment, error) {
	if len(w.unsynced) > 0 && w.unsynced[0].segment != segment {
		if err := w.sync(); err != nil {
			return nil, err
		}
	}
	if out := w.growing[segment]; out != nil {
		return out, nil
	}
	file, err := w.fs.Create(w.path(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	w.growing[segment] = &growingSegment{file, kv.Place{Segment: segment}}
	return w.growing[segment], syncDir(w.fs, w.dir)
}

func (w *segmentWriter) endFile(segment uint64) error {
	out := w.growing[segment]
	if out == nil {
		return nil
	}
	defer delete(w.growing, segment)
	return errors.Join(w.sync(), out.Close())
}

func (w *segmentWriter) closeFiles() (err error) {
	for _, out := range w.growing {
		err = errors.Join(err, out.Close())
	}
	return err
}

func (w *segmentWriter) remove(segment uint64) error {
	if err := w.endFile(segment); err != nil { // an open file would keep its disk space
		return err
	}
	w.mu.Lock()
	delete(w.lengths, segment)
	w.mu.Unlock()
	return w.describe(segment, removeInSteps(w.fs, w.path(segment), func() { w.rest(w.hurry) }))
}

// hurry reports whether the writes are falling behind.
func (w *segmentWriter) hurry() bool { return w.queued.Load() > w.store.limits.queuedBytes/4 }
