package disk

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheCountersDefaultFolderMustBePrivate(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(path string) error
		usable  bool
	}{
		"new":            {func(string) error { return nil }, true},
		"left by a node": {func(path string) error { return makeOwnFolder(path, 0o700) }, true},
		"a link":         {func(path string) error { return os.Symlink(filepath.Dir(path), path) }, false},
		"open to all":    {func(path string) error { _ = os.Mkdir(path, 0o700); return os.Chmod(path, 0o777) }, false},
		"another user's": {func(path string) error { _ = os.Mkdir(path, 0o700); return os.Chown(path, os.Geteuid()+1, -1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "runtime")
			if err := c.prepare(path); os.IsPermission(err) {
				t.Skip("only root can give a folder away")
			} else if err != nil {
				t.Fatal(err)
			}
			if err := makeOwnFolder(path, 0o700); (err == nil) != c.usable {
				t.Errorf("got %v, want usable: %v", err, c.usable)
			}
		})
	}
}

func TestACounterInsideTheDataIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, err := range []error{
		os.MkdirAll("used/sub", 0o700), os.Mkdir("outside", 0o700), os.Symlink("../outside", "used/out"),
		os.Symlink("used", "to-used"), os.Symlink("used/sub", "to-sub"), os.Symlink("new/run", "to-new"),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range [][2]string{
		{"used", "used"}, {"used", "used/a/b"}, {"used", "outside/../used/run"}, {"used", "to-sub/run"},
		{"to-used", "used/run"}, {"used", "used/out"}, {"new", "new/run"}, {"new", "to-new"},
	} {
		for _, cfg := range []Config{{Data: c[0], Runtime: c[1]}, {Data: c[0], DurableCounter: c[1]}} {
			if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), "inside the data folder") {
				t.Errorf("%+v: got %v", cfg, err)
			}
		}
	}
	if _, err := os.Stat("new"); err == nil {
		t.Error("a refused start made its data folder")
	}
	for _, beside := range []string{"outside", "used-run", "."} {
		if err := checkCounterApart(Config{Data: "used", Runtime: beside}); err != nil {
			t.Error(err)
		}
	}
}

func TestADurableCounterNeedsAFolderThatExists(t *testing.T) {
	data := t.TempDir()
	_, err := openWriteCounter(Config{Data: data, DurableCounter: filepath.Join(t.TempDir(), "unmounted"), Identity: data})
	if err == nil || !strings.Contains(err.Error(), "must be a folder that exists") {
		t.Errorf("got %v", err)
	}
}

func TestADurableCounterThatMissedAStartVouchesForNothing(t *testing.T) {
	data := t.TempDir()
	durable := Config{Data: data, DurableCounter: t.TempDir(), Node: "a", Identity: data, Log: slog.New(slog.DiscardHandler)}
	start(t, durable, 7)
	if stamp := start(t, durable, 7); stamp == nil || stamp.Counter != 7 {
		t.Errorf("it kept %v", stamp)
	}
	start(t, Config{Data: data, Runtime: t.TempDir(), Node: "a", Identity: data}, 7)
	if stamp := start(t, durable, 7); stamp != nil {
		t.Errorf("it still vouches for %v", stamp)
	}
}

func TestACopyOfADurableCounterVouchesForNothing(t *testing.T) {
	data := t.TempDir()
	cfg := Config{Data: data, DurableCounter: t.TempDir(), Node: "a", Identity: data, Log: slog.New(slog.DiscardHandler)}
	w := try.Value(openWriteCounter(cfg))
	born := w.birth
	w.birth = nil // as release 0.7 wrote it
	try.OK(t, errors.Join(w.write(wire.DiskStamp{Disk: 3, Counter: 5}), w.close()))
	if born == nil {
		t.Skip("this file system does not say when a file was made")
	}
	if stamp := start(t, cfg, 7); stamp == nil || stamp.Counter != 5 {
		t.Errorf("after an upgrade it has %v", stamp)
	}
	path := onlyFile(t, cfg.DurableCounter)
	backup := try.Value(os.ReadFile(path))
	start(t, cfg, 9)
	for restored := born; bytes.Equal(restored, born); { // until the file system's clock has moved
		try.OK(t, errors.Join(os.Remove(path), os.WriteFile(path, backup, 0o600)))
		file := try.Value(os.Open(path))
		restored = birthOf(file)
		try.OK(t, file.Close())
	}
	if stamp := start(t, cfg, 10); stamp != nil {
		t.Errorf("it vouches for %v", stamp)
	}
}

// start returns what the counter held, and then advances it to a round.
func start(t *testing.T, cfg Config, round uint64) *wire.DiskStamp {
	w, err := openWriteCounter(cfg)
	try.OK(t, err)
	stamp, err := w.read()
	try.OK(t, errors.Join(err, w.write(wire.DiskStamp{Disk: 3, Counter: round}), w.close()))
	return stamp
}

// containers returns two nodes that have the same paths.
func containers(t *testing.T) (a, b Config) {
	a = Config{Data: t.TempDir(), Runtime: t.TempDir()}
	b = a
	a.Node, a.Identity, b.Node, b.Identity = "a", a.Data+"a", "b", a.Data+"b"
	return a, b
}

func onlyFile(t *testing.T, folder string) string {
	files := try.Value(filepath.Glob(filepath.Join(folder, "*")))
	if len(files) != 1 {
		t.Fatalf("want one counter, and there are %q", files)
	}
	return files[0]
}

func TestNodesWithTheSamePathsHaveACounterEach(t *testing.T) {
	a, b := containers(t)
	start(t, a, 7)
	if stamp := start(t, b, 9); stamp != nil {
		t.Errorf("a node's first start found %v", stamp)
	}
	if stamp := start(t, a, 8); stamp == nil || stamp.Counter != 7 {
		t.Errorf("after its sibling wrote, a node found %v", stamp)
	}
}

func TestACounterServesOneProcessAtATime(t *testing.T) {
	a, _ := containers(t)
	w := try.Value(openWriteCounter(a))
	if _, err := openWriteCounter(a); err == nil || !strings.Contains(err.Error(), "run twice") {
		t.Errorf("got %v", err)
	}
	try.OK(t, w.close())
}

func TestADamagedCounterVouchesForNothing(t *testing.T) {
	a, b := containers(t)
	b.Runtime = t.TempDir()
	start(t, a, 7)
	start(t, b, 7)
	path := onlyFile(t, a.Runtime)
	good := try.Value(os.ReadFile(path))
	damaged := [][]byte{make([]byte, len(good)), good[:len(good)-1], try.Value(os.ReadFile(onlyFile(t, b.Runtime)))}
	for bit := range 8 * len(good) {
		flipped := bytes.Clone(good)
		flipped[bit/8] ^= 1 << (bit % 8)
		damaged = append(damaged, flipped)
	}
	for _, content := range damaged {
		try.OK(t, os.WriteFile(path, content, 0o600))
		if stamp := start(t, a, 7); stamp != nil {
			t.Errorf("%x vouches for %v", content, stamp)
		}
	}
}

func TestAnEarlierReleasesCounterIsTakenOverOnce(t *testing.T) {
	data := t.TempDir()
	cfg := Config{Data: data, DurableCounter: t.TempDir(), Node: "a", Identity: data, Log: slog.New(slog.DiscardHandler)}
	boot := string(try.Value(os.ReadFile("/proc/sys/kernel/random/boot_id")))
	bare, note := fileFor(cfg.DurableCounter, "durable-counter", data), fileFor(machineFolder(), "latest", boot+data)
	try.OK(t, makeOwnFolder(machineFolder(), 0o700))
	stamp := []byte{7: 3, 15: 5}
	for name, c := range map[string]struct {
		content []byte
		noted   string // as the latest counter; a reboot leaves none
		want    *wire.DiskStamp
	}{
		"after a restart":           {stamp, bare, &wire.DiskStamp{Disk: 3, Counter: 5}},
		"after a reboot":            {stamp, "", &wire.DiskStamp{Disk: 3, Counter: 5}},
		"one that was left behind":  {stamp, "elsewhere", nil},
		"one that reads as zeros":   {make([]byte, 16), bare, nil},
		"one that an fsync emptied": {nil, "", nil},
	} {
		try.OK(t, errors.Join(os.WriteFile(bare, c.content, 0o600), os.RemoveAll(note)))
		if c.noted != "" {
			try.OK(t, os.WriteFile(note, []byte(c.noted), 0o600))
		}
		if got := start(t, cfg, 7); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
		if onlyFile(t, cfg.DurableCounter) == bare {
			t.Errorf("%s: the earlier release would trust its counter again", name)
		}
	}
}

// Pebble meets some with a panic, so nothing may be left to do afterwards.
func TestAFailedSyncEmptiesTheCounterAtOnce(t *testing.T) {
	cfg, _ := containers(t)
	var failed atomic.Bool
	cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, storeFolder) && failed.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	d := try.Value(Open(cfg))
	try.OK(t, d.counter.write(wire.DiskStamp{Disk: 3, Counter: 7}))
	failed.Store(true)
	d.Store.Put([]byte("key"), []byte("value"))
	if d.Store.Seal().Sync() == nil || d.counter.write(wire.DiskStamp{Disk: 3, Counter: 8}) == nil {
		t.Error("the disk goes on")
	}
	if stamp := try.Value(d.LastStamp()); stamp != nil {
		t.Errorf("the counter vouches for %v", stamp)
	}
	_ = d.Close(nil) // it repeats the failure
}

// BenchmarkCounter measures what the counter adds to each round. TMPDIR chooses the volume.
func BenchmarkCounter(b *testing.B) {
	data := b.TempDir()
	for name, cfg := range map[string]Config{"default": {Runtime: b.TempDir()}, "durable": {DurableCounter: b.TempDir()}} {
		b.Run(name, func(b *testing.B) {
			cfg.Data, cfg.Node, cfg.Identity, cfg.Log = data, "a", data, slog.New(slog.DiscardHandler)
			w, err := openWriteCounter(cfg)
			if err != nil {
				b.Fatal(err)
			}
			defer func() { _ = w.file.Close() }()
			for round := uint64(0); b.Loop(); round++ {
				if err := w.write(wire.DiskStamp{Disk: 3, Counter: round}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestARebootCountsUntilARoundHasBeenSavedSince(t *testing.T) {
	data := t.TempDir()
	cfg := Config{FS: vfs.Default, Data: data, Runtime: t.TempDir(), DurableCounter: t.TempDir(), Identity: data, Log: slog.New(slog.DiscardHandler)}
	start := func(saves, rebooted bool) {
		t.Helper()
		d, err := Open(cfg)
		try.OK(t, err)
		if d.Rebooted() != rebooted {
			t.Errorf("Rebooted is %v", !rebooted)
		}
		if saves {
			try.OK(t, d.Save(d.Store.Seal(), wire.DiskStamp{Disk: 1, Counter: 1}))
		}
		try.OK(t, d.Close(nil))
	}
	start(true, true)
	start(false, false)
	try.OK(t, os.RemoveAll(cfg.Runtime))
	start(false, true)
	start(true, true)
	start(true, false)
}
