package store

import (
	"context"
	"errors"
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

// tabled returns a closed store whose rounds are all in the tables, and its largest table.
func tabled(t *testing.T) (fs *vfs.MemFS, h *history, table string) {
	fs, s, h, _ := logged(t)
	try.OK(t, s.Close())
	try.OK(t, mustOpen(t, fs, still).Close())
	return fs, h, slices.MaxFunc(filesIn(t, fs, testDir+"/"+tablesDir, ".sst"), func(a, b string) int {
		return len(fileData(t, fs, a)) - len(fileData(t, fs, b))
	})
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
			fileData(t, fs, s.log.path(1))[starts[round-1]+at] ^= 0x10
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
	for tenth := range 10 {
		fs, _, table := tabled(t)
		data := fileData(t, fs, table)
		data[(len(data)-1)*tenth/9] ^= 0x10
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

	tables, err := s.tables.liveFiles()
	try.OK(t, err)
	fileData(t, fs, tables[0])[10] ^= 1
	wantDamaged(t, "Scrub", s.Scrub(context.Background()))
	wantDamaged(t, "Close", s.Close())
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
	for _, lost := range []string{formatFile, tablesDir, "the largest table"} {
		fs, _, path := tabled(t)
		if lost != "the largest table" {
			path = fs.PathJoin(testDir, lost)
		}
		try.OK(t, fs.RemoveAll(path))
		_, err := open(fs, testDir, still)
		wantDamaged(t, "Open without "+lost, err)
	}
}
