package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

const damageRounds = 10

// logged returns an open store whose rounds are all in one log file, and where each starts.
func logged(t *testing.T) (fs *vfs.MemFS, s *Store, h *history, starts []int) {
	fs, h, starts = vfs.NewCrashableMem(), newHistory(1), []int{0}
	s = mustOpen(t, fs, still)
	for range damageRounds {
		try.OK(t, h.round(s).Sync())
		starts = append(starts, int(s.log.liveFiles()[0].used))
	}
	return fs, s, h, starts[:damageRounds]
}

// tabled returns a closed store whose rounds are all in the tables, and the files that hold their keys and their bodies.
func tabled(t *testing.T) (fs *vfs.MemFS, h *history, tables []string) {
	fs, s, h, _ := logged(t)
	try.OK(t, s.Close())
	s = mustOpen(t, fs, still)
	try.Until(t, "the log is in the tables", func() bool { return len(s.log.liveFiles()) == 0 })
	if _, bodies := countBodies(t, s); bodies == 0 {
		t.Fatal("the tables hold no bodies")
	}
	try.OK(t, s.Close())
	tables = filesIn(t, fs, testDir+"/"+tablesDir, ".sst")
	slices.SortFunc(tables, func(a, b string) int { return len(fileData(t, fs, b)) - len(fileData(t, fs, a)) })
	return fs, h, tables[:2]
}

func fileData(t *testing.T, fs *vfs.MemFS, path string) []byte {
	data, err := fs.UnsafeGetFileDataBuffer(path)
	try.OK(t, err)
	return data
}

func wantDamaged(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("%s gave %v, want ErrDamaged", what, err)
	}
}

func TestFlippedBitInTheLog(t *testing.T) {
	for _, round := range []int{1, 5, damageRounds - 1, damageRounds} {
		for _, at := range []int{0, crcAt, roundAt, lengthAt, lengthAt + 6, headerSize + 3} {
			fs, s, h, starts := logged(t)
			fileData(t, fs, s.log.path(s.log.liveFiles()[0].logName))[starts[round-1]+at] ^= 0x10
			wantDamaged(t, "Scrub", s.Scrub(context.Background()))
			wantDamaged(t, "Sync", s.Seal().Sync())
			wantDamaged(t, "Close", s.Close())

			s, err := open(fs, testDir, still)
			if round < damageRounds {
				wantDamaged(t, "Open", err)
				continue
			}
			try.OK(t, err) // the last round looks torn
			h.verify(t, s, damageRounds-1)
			try.OK(t, s.Close())
		}
	}
}

func TestFlippedBitInATable(t *testing.T) {
	for place := range 20 {
		fs, _, tables := tabled(t)
		data := fileData(t, fs, tables[place/10])
		data[(len(data)-1)*(place%10)/9] ^= 0x10
		s, err := open(fs, testDir, still)
		if err == nil {
			err = failureOf(func() { contents(s) })
			if scrubbed := s.Scrub(context.Background()); err == nil {
				err = scrubbed // reads do not touch every block
			}
			wantDamaged(t, "Close", s.Close())
		}
		wantDamaged(t, "reading", err)
	}
}

func TestScrubLooksPastTheCache(t *testing.T) {
	fs, h, _ := tabled(t)
	s := mustOpen(t, fs, still)
	h.verify(t, s, damageRounds)
	try.OK(t, s.Scrub(context.Background()))

	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	if err := s.Scrub(cancelled); !errors.Is(err, context.Canceled) || s.guard.Err() != nil {
		t.Errorf("a cancelled Scrub gave %v, and left the store with %v", err, s.guard.Err())
	}

	try.OK(t, s.Close())

	for i := range 2 {
		fs, h, tables := tabled(t)
		s := mustOpen(t, fs, still)
		h.verify(t, s, damageRounds)
		fileData(t, fs, tables[i])[10] ^= 1
		wantDamaged(t, "Scrub", s.Scrub(context.Background()))
		wantDamaged(t, "Close", s.Close())
	}
}

func TestScrubDuringCheckpointsFindsNothing(t *testing.T) {
	s, h, done := mustOpen(t, vfs.NewMem(), busy), newHistory(1), make(chan error)
	go func() {
		var err error
		for err == nil {
			err = s.Scrub(context.Background())
		}
		done <- err
	}()
	for range 500 {
		try.OK(t, h.round(s).Sync())
	}
	try.OK(t, s.Close())
	if err := <-done; !errors.Is(err, errClosed) {
		t.Errorf("Scrub gave %v", err)
	}
}

func TestMissingFilesAreDamage(t *testing.T) {
	for i, lost := range []string{"the largest table", "the next largest", formatFile, tablesDir} {
		fs, _, tables := tabled(t)
		path := fs.PathJoin(testDir, lost)
		if i < len(tables) {
			path = tables[i]
		}
		try.OK(t, fs.RemoveAll(path))
		_, err := open(fs, testDir, still)
		wantDamaged(t, "Open without "+lost, err)
	}
}

func TestEveryFlippedBitInTheFormatIsDamage(t *testing.T) {
	fs, _, _ := tabled(t)
	text := fileData(t, fs, fs.PathJoin(testDir, formatFile))
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		_, err := open(fs, testDir, still)
		wantDamaged(t, fmt.Sprintf("a format of %q", text), err)
		text[bit/8] ^= 1 << (bit % 8)
	}
	try.OK(t, mustOpen(t, fs, still).Close())
}
