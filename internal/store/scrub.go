package store

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/protocol/kv"
)

const scrubBytesPerSecond = 16 << 20

var errClosed = errors.New("store is closed")

// Scrub slowly reads back the log, the tables and the segments and verifies their checksums. Any
// goroutine may call it. Damage fails the store, and the error wraps ErrDamaged.
func (s *Store) Scrub(ctx context.Context) error {
	s.scrubs.RLock()
	defer s.scrubs.RUnlock()
	p := pacer{ctx, s, rate.NewLimiter(scrubBytesPerSecond, 1<<20)}
	err := p.wait(0)
	if err == nil {
		err = s.scrubLog(p)
	}
	if err == nil {
		err = s.scrubTables(p)
	}
	if err == nil {
		err = s.scrubSegments(p)
	}
	if stop := p.stopped(); stop != nil {
		return stop // the reads were cut short, so err says nothing about the files
	}
	err = s.guard.Classify(err)
	if errors.Is(err, ErrDamaged) {
		_ = s.guard.Fail(err)
	}
	return err
}

func (s *Store) scrubLog(p pacer) error {
	for _, f := range s.log.liveFiles() {
		retired := func() bool {
			return !slices.ContainsFunc(s.log.liveFiles(), func(live logFile) bool { return live.first == f.first })
		}
		err := s.log.read(f.logName, func(r *frameReader) error {
			for r.round <= f.last && !retired() {
				writes, err := r.next()
				if err := errors.Join(err, p.wait(len(writes))); err != nil {
					return err
				}
			}
			return nil
		})
		switch {
		case err == nil || retired():
		case errors.Is(err, errNoFrame) || errors.Is(err, os.ErrNotExist):
			return damaged("%s: %w", s.log.path(f.logName), err)
		default:
			return err
		}
	}
	return nil
}

// scrubTables reads the files themselves, since an iterator would trust the block cache.
func (s *Store) scrubTables(p pacer) error {
	names, err := s.tables.liveFiles()
	if err != nil {
		return err
	}
	for _, name := range names {
		err := s.tables.verify(name, p)
		if errors.Is(err, os.ErrNotExist) {
			var live []string
			live, err = s.tables.liveFiles()
			if slices.Contains(live, name) {
				return damaged("%s is missing", name)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) scrubSegments(p pacer) error {
	g := s.segments
	var block wholeBlock
	for segment, length := range g.durableLengths() {
		err := g.verify(kv.Place{Segment: segment, Size: length}, &block, p)
		if _, live := g.durableLengths()[segment]; err != nil && live {
			return g.describe(segment, err)
		}
	}
	return nil
}

func (g *segments) verify(rest kv.Place, block *wholeBlock, p pacer) error {
	f, err := g.fs.Open(g.path(rest.Segment))
	if err != nil {
		return err
	}
	for rest.Size > 0 && err == nil {
		err = block.load(blockReader{pacedFile{f, p}, g.store.log.salt, rest})
		size := min(uint64(block.blockSize()), rest.Size)
		rest.Offset, rest.Size = rest.Offset+size, rest.Size-size
	}
	return errors.Join(err, f.Close())
}

func (t *tables) liveFiles() (names []string, err error) {
	levels, err := t.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, t.fs.PathJoin(t.dir, tablesDir, table.BackingSSTNum.String()+".sst"))
	}
	return names, err
}

func (t *tables) verify(name string, p pacer) error {
	f, err := t.fs.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(pacedFile{f, p})
	if err != nil {
		return errors.Join(err, f.Close())
	}
	r, err := sstable.NewReader(p.ctx, readable, t.opts.MakeReaderOptions())
	if err != nil {
		return errors.Join(p.store.guard.Classify(err), readable.Close())
	}
	return errors.Join(p.store.guard.Classify(r.ValidateBlockChecksums()), r.Close())
}

// A pacer slows a scrub down, and ends it early.
type pacer struct {
	ctx     context.Context
	store   *Store
	limiter *rate.Limiter
}

func (p pacer) stopped() error {
	select {
	case <-p.store.running.Done():
		return errClosed
	default:
		return cmp.Or(p.store.guard.Err(), p.ctx.Err())
	}
}

func (p pacer) wait(bytes int) error {
	time.Sleep(p.limiter.ReserveN(time.Now(), min(bytes, p.limiter.Burst())).Delay())
	return p.stopped()
}

type pacedFile struct {
	vfs.File
	pacer pacer
}

func (f pacedFile) ReadAt(b []byte, offset int64) (int, error) {
	if err := f.pacer.wait(len(b)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(b, offset)
}
