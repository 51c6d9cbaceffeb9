package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"noterelay.example/noterelay/internal/protocol/kv"
)

const (
	// SegmentSuffix ends the name of a segment. Only the process that began a segment adds to it.
	SegmentSuffix  = ".seg"
	segmentPattern = "%016x" + SegmentSuffix
	segmentsDir    = "segments"
)

// segments implements kv.Segments. The owner reads, and one goroutine writes.
type segments struct {
	store *Store
	fs    vfs.FS
	dir   string

	// The owner's.
	files   *simplelru.LRU[uint64, vfs.File]
	offsets offsets
	inRound stretch
	cached  cachedFile // saves allocations

	mu      sync.Mutex
	jobs    []*segmentJob
	lengths map[uint64]uint64 // as far as each segment is durable
	asked   chan struct{}     // poked for each job
	queued  atomic.Int64      // the memory that they keep alive
	drained chan struct{}     // poked when that falls

	writer segmentWriter
}

func newSegments(s *Store, fs vfs.FS, dir string) *segments {
	g := &segments{store: s, fs: fs, dir: fs.PathJoin(dir, segmentsDir), lengths: map[uint64]uint64{}}
	g.asked, g.drained = make(chan struct{}, 1), make(chan struct{}, 1)
	g.writer = segmentWriter{segments: g, growing: map[uint64]*growingSegment{}}
	// This fails only for a size below 1. A file that was only read has nothing to report when it closes.
	g.files, _ = simplelru.NewLRU(max(s.limits.openSegments, 1), func(_ uint64, f vfs.File) { _ = f.Close() })
	g.offsets = offsets{limit: s.limits.offsetBytes, at: map[blockName]int64{}}
	return g
}

// Segments implements kv.Map.
func (s *Store) Segments() kv.Segments { return s.segments }

func (g *segments) path(segment uint64) string {
	return g.fs.PathJoin(g.dir, fmt.Sprintf(segmentPattern, segment))
}

func (g *segments) FullAt() uint64 { return g.store.limits.segmentBytes }

func (g *segments) Keep(lengths map[uint64]uint64) { g.store.must(g.keep(lengths)) }

func (g *segments) keep(lengths map[uint64]uint64) error {
	for segment, length := range lengths {
		info, err := g.fs.Stat(g.path(segment))
		if err == nil && uint64(info.Size()) < length {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return g.describe(segment, err)
		}
	}
	found, err := listNumbered(g.fs, g.dir, segmentPattern)
	for _, segment := range found {
		if _, kept := lengths[segment]; !kept {
			err = errors.Join(err, g.fs.Remove(g.path(segment)))
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.Copy(g.lengths, lengths)
	return err
}

// describe takes a segment that is missing, short or garbled for damage.
func (g *segments) describe(segment uint64, err error) error {
	if err == nil {
		return nil
	}
	for _, damage := range []error{os.ErrNotExist, io.EOF, io.ErrUnexpectedEOF, errChecksum} {
		if errors.Is(err, damage) {
			return damaged("%s: %w", g.path(segment), err)
		}
	}
	return err
}

func (g *segments) Read(block kv.Place, slot int, last kv.Part) kv.Record {
	record, err := g.read(g.mustOpen(block.Segment), block, slot, last)
	g.store.must(g.describe(block.Segment, err))
	return record
}

func (g *segments) Peek(block kv.Place, slot int) (kv.Record, bool) {
	g.cached.File = g.mustOpen(block.Segment)
	record, err := g.read(&g.cached, block, slot, kv.Body)
	if errors.Is(err, errNotCached) {
		return record, false
	}
	g.store.must(g.describe(block.Segment, err))
	return record, true
}

func (g *segments) read(file io.ReaderAt, block kv.Place, slot int, last kv.Part) (kv.Record, error) {
	r := blockReader{file, g.store.log.salt, block}
	table := g.offsets.find(block)
	if table == nil {
		t, err := r.table()
		if err != nil {
			return kv.Record{}, err
		}
		table = g.offsets.add(block, &t)
	}
	e, found := extentOf(table, slot)
	if !found {
		return kv.Record{}, kv.ErrInconsistent
	}
	return r.record(e, last)
}

func (g *segments) mustOpen(segment uint64) vfs.File {
	file, err := g.open(segment)
	g.store.must(g.describe(segment, err))
	return file
}

func (g *segments) open(segment uint64) (vfs.File, error) {
	if file, found := g.files.Get(segment); found {
		return file, nil
	}
	file, err := g.fs.Open(g.path(segment))
	if err == nil {
		g.files.Add(segment, file)
	}
	return file, err
}

func (g *segments) Fetch(block kv.Place) bool {
	return fetch(g.mustOpen(block.Segment), int64(block.Offset), int64(block.Size))
}

func (g *segments) Write(segment uint64, slots kv.Slots, memory uint64, record kv.Recorder) kv.Writing {
	return g.ask(&segmentJob{segment: segment, slots: slots, memory: int64(memory), record: record})
}

func (g *segments) Copy(segment uint64, slots kv.Slots, from kv.Place) kv.Writing {
	return g.ask(&segmentJob{segment: segment, slots: slots, from: from})
}

func (g *segments) End(segment uint64) { g.ask(&segmentJob{segment: segment, end: true}) }

func (g *segments) Remove(segment uint64) {
	g.files.Remove(segment) // first, so that freeing its pages falls to the writer
	g.ask(&segmentJob{segment: segment, remove: true})
}

func (g *segments) ask(job *segmentJob) kv.Writing {
	g.queued.Add(job.memory)
	g.mu.Lock()
	g.jobs = append(g.jobs, job)
	g.mu.Unlock()
	poke(g.asked)
	return func() (kv.Place, bool) {
		if !job.done.Load() {
			return kv.Place{}, false
		}
		return job.place, true
	}
}

// awaitRoom blocks while so many blocks wait to be written that memory would run out.
func (g *segments) awaitRoom() {
	for g.queued.Load() > g.store.limits.queuedBytes {
		select {
		case <-g.drained:
		case <-g.store.guard.Failed():
			return
		}
	}
}

func (g *segments) durableLengths() map[uint64]uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return maps.Clone(g.lengths)
}

func (g *segments) close() error {
	g.files.Purge()
	return g.writer.closeFiles()
}
