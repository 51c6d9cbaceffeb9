package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/testnet/try"
)

// model drives a store and a plain map side by side, and steps through checkpoints by hand.
type model struct {
	fs    vfs.FS
	store *Store
	now   time.Time
	want  map[string]string
}

var anyKey = rapid.Custom(func(t *rapid.T) []byte {
	stem := rapid.SampledFrom([]string{"", "c", "a long stem"}).Draw(t, "stem")
	return append([]byte(stem), rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0xfe}), 0, 2).Draw(t, "end")...)
})

func (m *model) Write(t *rapid.T) {
	key, value := anyKey.Draw(t, "key"), rapid.SliceOfN(rapid.Byte(), 1, 3).Draw(t, "value")
	value = bytes.Repeat(value, rapid.SampledFrom([]int{1, bodyOver}).Draw(t, "repeats"))
	if _, present := m.want[string(key)]; !present && rapid.Bool().Draw(t, "insert") {
		m.store.Insert(key, value)
	} else {
		m.store.Put(key, value)
	}
	m.want[string(key)] = string(value)
	clear(key)
}

func (m *model) Add(t *rapid.T) {
	key, tally := anyKey.Draw(t, "key"), rapid.SliceOfN(rapid.ByteMax(0x7f), 4, 4).Draw(t, "tally")
	var old []byte
	if value, present := m.want[string(key)]; present {
		old = []byte(value)
	}
	if len(old) >= bodyOver {
		t.Skip("that is no tally")
	}
	m.store.Add(key, tally)
	m.want[string(key)] = string(kv.Sum(nil, old, tally))
}

func (m *model) Delete(t *rapid.T) {
	key := anyKey.Draw(t, "key")
	m.store.Delete(key)
	delete(m.want, string(key))
}

func (m *model) Scan(t *rapid.T) {
	from, to, limit := anyKey.Draw(t, "from"), anyKey.Draw(t, "to"), rapid.IntRange(1, 20).Draw(t, "limit")
	var got, want []string
	for _, key := range slices.Sorted(maps.Keys(m.want)) {
		if key >= string(from) && key < string(to) && len(want) < limit {
			want = append(want, key)
		}
	}
	m.store.Scan(from, to, func(key, value []byte) bool {
		m.Check(t) // a visit may read
		if string(value) != m.want[string(key)] {
			t.Fatalf("scan gave %q for %q, want %q", value, key, m.want[string(key)])
		}
		got = append(got, string(key))
		return len(got) < limit
	})
	if !slices.Equal(got, want) {
		t.Fatalf("scan gave %q, want %q", got, want)
	}
}

// Advance moves the next checkpoint one stage on.
func (m *model) Advance(t *rapid.T) {
	s := m.store
	try.OK(t, s.Seal().Sync())
	if f := s.frozen; f != nil && !f.cooling {
		try.OK(t, s.checkpoint(f))
		return
	}
	m.now = m.now.Add(2 * still.age)
	s.advance(m.now)
}

func (m *model) Reopen(t *rapid.T) {
	try.OK(t, errors.Join(m.store.Seal().Sync(), m.store.Close()))
	m.store = openStepped(t, m.fs)
	if pointers, bodies := countBodies(t, m.store); pointers != bodies {
		t.Fatalf("the tables hold %d bodies for %d pointers", bodies, pointers)
	}
}

func countBodies(t failer, s *Store) (pointers, bodies int) {
	it := s.newIter(nil)
	for it.First(); it.Valid(); it.Next() {
		if it.Key()[0] == bodyPrefix {
			bodies++
		} else if _, found := bodyAt(it.Value(), s.log.salt); found {
			pointers++
		}
	}
	try.OK(t, it.Close())
	return pointers, bodies
}

func (m *model) Check(t *rapid.T) {
	key := anyKey.Draw(t, "key")
	want, present := m.want[string(key)]
	if got := m.store.Get(key); string(got) != want || (got != nil) != present {
		t.Fatalf("Get(%q) = %q, want %q", key, got, want)
	}
	if got := contents(m.store); !maps.Equal(got, m.want) {
		t.Fatalf("the store holds %q, want %q", got, m.want)
	}
}

// openStepped opens a store whose checkpointer has ended, so that the test does its work.
func openStepped(t failer, fs vfs.FS) *Store {
	s := mustOpen(t, fs, still)
	s.stop()
	s.workers.Wait()
	s.running = context.Background()
	return s
}

func TestBehavesLikeAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fs: vfs.NewMem(), now: time.Now(), want: map[string]string{}}
		m.store = openStepped(t, m.fs)
		defer func() { try.OK(t, m.store.Close()) }()
		for range 2 {
			t.Repeat(rapid.StateMachineActions(m))
		}
	})
}

func TestKeyDeletedWhileCoolingSkipsTheTables(t *testing.T) {
	fs := vfs.NewMem()
	s := openStepped(t, fs)
	s.Insert([]byte("brief"), []byte("x"))
	s.Insert([]byte("kept"), []byte("x"))
	try.OK(t, s.Seal().Sync())
	s.advance(time.Now().Add(still.age))
	s.Delete([]byte("brief"))
	try.OK(t, s.Seal().Sync())
	s.advance(time.Now().Add(still.age + still.cooling))
	try.OK(t, s.checkpoint(s.frozen))
	if len(keysOf(s.active, nil, nil)) != 0 || !maps.Equal(contents(s), map[string]string{"kept": "x"}) {
		t.Errorf("%d entries in memory, and the store holds %q", len(keysOf(s.active, nil, nil)), contents(s))
	}
	try.OK(t, s.Close())

	// Without the round that deleted it, the tables are a state that never existed.
	try.OK(t, fs.Remove(s.log.path(s.log.liveFiles()[0].logName)))
	if _, err := open(fs, testDir, still); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, want ErrDamaged", err)
	}
}

// The owner reads all the while, so some reads come just as the tables take an addition over.
func TestAnAdditionCountsOnceAtEveryMoment(t *testing.T) {
	lim := busy
	lim.age, lim.cooling = time.Millisecond, 0
	s, key := mustOpen(t, vfs.NewMem(), lim), []byte("tally")
	for count := range byte(100) {
		s.Add(key, []byte{100 - count, count, 1, 0})
		try.OK(t, s.Seal().Sync())
		for absorbed := false; !absorbed; runtime.Gosched() {
			s.mu.Lock()
			absorbed = s.frozen == nil && s.logged == 0
			s.view.recalled = nil
			try.OK(t, s.view.close())
			s.view.iterators = iterators{}
			s.mu.Unlock()
			if got, want := s.Get(key), []byte{100 - count, count, count + 1, 0}; !bytes.Equal(got, want) {
				t.Fatalf("the tally is %v, want %v", got, want)
			}
		}
	}
	try.OK(t, s.Close())
}

func TestACheckpointHurriesWellBeforeTheOwnerMustWait(t *testing.T) {
	s := openStepped(t, vfs.NewMem())
	s.limits.layerBytes = 100_000
	write := func(key string, size int) {
		s.Insert([]byte(key), make([]byte, size))
		try.OK(t, s.Seal().Sync())
	}
	s.InsertLent([]byte("keeps it cooling"), 1, func(b []byte) []byte { return append(b, 1) })
	write("fills a layer", 100_000)
	s.InsertLent([]byte("soon gone"), 45_000, func(b []byte) []byte { return append(b, 1) })
	write("small", 1)
	if !s.frozen.cooling || s.hurry() {
		t.Error("a lent value hurried the checkpoint")
	}
	write("stays", 45_000)
	if s.full() || s.frozen.cooling || !s.hurry() {
		t.Error("the checkpoint takes its time, though the next layer is nearly half full")
	}
	try.OK(t, s.Close())
}

func TestALayerCoolsUntilItsLentValuesAreGone(t *testing.T) {
	s := openStepped(t, vfs.NewMem())
	s.InsertLent([]byte("lent"), 1, func(b []byte) []byte { return append(b, 1) })
	try.OK(t, s.Seal().Sync())
	s.advance(time.Now().Add(still.age))
	for _, key := range []string{"other", "lent"} {
		if !s.frozen.cooling {
			t.Fatal("the layer stopped cooling with a lent value in it")
		}
		s.Delete([]byte(key))
		try.OK(t, s.Seal().Sync())
	}
	if s.frozen.cooling {
		t.Error("the layer goes on cooling")
	}
	try.OK(t, s.Close())
}

func TestLentValuesPastTheLimitCountAsTheLayersMemory(t *testing.T) {
	s := openStepped(t, vfs.NewMem())
	value := bytes.Repeat([]byte{7}, int(still.queuedBytes)/2)
	for key := range byte(5) {
		s.InsertLent([]byte{key}, len(value), func(b []byte) []byte { return append(b, value...) })
		try.OK(t, s.Seal().Sync())
		if key == 0 {
			s.advance(time.Now().Add(still.age))
		}
	}
	if lent, own := s.lentBytes(), s.active.size(); lent != int(still.queuedBytes) || own < 3*len(value) {
		t.Errorf("the layers borrow %d bytes and own %d, of five values of %d", lent, own, len(value))
	}
	for key := range byte(5) {
		if !bytes.Equal(s.Get([]byte{key}), value) {
			t.Errorf("value %d is not what was lent", key)
		}
	}
	try.OK(t, s.Close())
}

func TestAStartDoesNotWaitForItsCheckpoint(t *testing.T) {
	disk, h, slow := vfs.NewMem(), newHistory(1), make(chan struct{})
	s := mustOpen(t, disk, still)
	try.OK(t, errors.Join(h.round(s).Sync(), s.Close()))
	s = mustOpen(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpMkdirAll && strings.HasSuffix(op.Path, stagingDir) {
			<-slow
		}
		return nil
	})), still)
	try.OK(t, h.round(s).Sync())
	h.verify(t, s, 2)
	close(slow)
	try.Until(t, "only the new log is left", func() bool { return len(s.log.liveFiles()) == 1 })
	h.verify(t, s, 2)
	try.OK(t, s.Close())
}

func TestRealDirectory(t *testing.T) {
	dir, big := filepath.Join(t.TempDir(), "new", "store"), bytes.Repeat([]byte("note"), keptFrameSize/3)
	s, err := Open(dir)
	try.OK(t, err)
	if _, err := Open(dir); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("a second Open gave %v, want a lock error", err)
	}
	for _, value := range [][]byte{[]byte("small"), big} {
		s.Put([]byte("key"), value)
		try.OK(t, s.Seal().Sync())
	}
	try.OK(t, errors.Join(s.Scrub(context.Background()), s.Close(), s.Close()))

	s, err = Open(dir)
	try.OK(t, err)
	if !bytes.Equal(s.Get([]byte("key")), big) {
		t.Error("the value did not survive a restart")
	}
	try.OK(t, s.Close())

	try.OK(t, os.WriteFile(filepath.Join(dir, formatFile), fmt.Appendf(nil, formatPattern, 99), 0o600))
	if _, err := Open(dir); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("got %v, want a refusal of format 99", err)
	}
}

func TestDeletedBacklogFreesTheDisk(t *testing.T) {
	const notes, size = 20_000, 600
	fs, lim := vfs.NewMem(), busy
	lim.layerBytes, lim.logBytes = 1<<20, 2<<20
	s := mustOpen(t, fs, lim)
	defer func() { try.OK(t, s.Close()) }()
	for _, write := range []func([]byte){func(key []byte) { s.Insert(key, make([]byte, size)) }, s.Delete} {
		for i := range notes {
			write(fmt.Appendf(nil, "%08d", i))
			if i%500 == 499 {
				try.OK(t, s.Seal().Sync())
			}
		}
	}
	try.Until(t, "the log is gone and the tables are small", func() bool {
		m := s.tables.db.Metrics()
		return len(filesIn(t, fs, testDir, ".log")) == 0 && m.Table.Local.LiveSize+m.Table.ZombieSize < notes*size/10
	})
}

func TestSealWaitsForASlowCheckpoint(t *testing.T) {
	var slow atomic.Bool
	var stalls atomic.Int64
	s := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slow.Load() && op.Kind == errorfs.OpMkdirAll {
			stalls.Add(1)
			time.Sleep(20 * time.Millisecond) // the slow disk
		}
		return nil
	})), busy)
	slow.Store(true)
	for i := 0; stalls.Load() < 3; i++ {
		s.Insert(fmt.Append(nil, i), make([]byte, 1000))
		try.OK(t, s.Seal().Sync())
		s.mu.Lock()
		held := s.active.size()
		s.mu.Unlock()
		if held > 2*busy.layerBytes {
			t.Fatalf("the active layer holds %d bytes", held)
		}
	}
	try.OK(t, s.Close())
}

func TestAnIdleOwnerLearnsOfAFailedCheckpoint(t *testing.T) {
	var full atomic.Bool
	s := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpMkdirAll {
			return syscall.ENOSPC
		}
		return nil
	})), busy)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	try.OK(t, s.Watch(ended))
	full.Store(true)
	s.Put([]byte("key"), []byte("x"))
	try.OK(t, s.Seal().Sync())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.Watch(ctx); !errors.Is(err, syscall.ENOSPC) || !errors.Is(s.Close(), syscall.ENOSPC) {
		t.Errorf("got %v, want ENOSPC, and the same from Close", err)
	}
}
