package disk

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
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
	durable := Config{Data: data, DurableCounter: t.TempDir(), Identity: data, Log: slog.New(slog.DiscardHandler)}
	// start returns what the counter held, and then advances it.
	start := func(cfg Config) *wire.DiskStamp {
		w, err := openWriteCounter(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = w.file.Close() }()
		stamp, err := w.read()
		if err != nil || w.write(wire.DiskStamp{Disk: 3, Counter: 7}) != nil {
			t.Fatal("the counter cannot be used")
		}
		return stamp
	}
	start(durable)
	if stamp := start(durable); stamp == nil || stamp.Counter != 7 {
		t.Errorf("it kept %v", stamp)
	}
	start(Config{Data: data, Runtime: t.TempDir(), Identity: data})
	if stamp := start(durable); stamp != nil {
		t.Errorf("it still vouches for %v", stamp)
	}
}

// BenchmarkCounter measures what the counter adds to each round. TMPDIR chooses the volume.
func BenchmarkCounter(b *testing.B) {
	data := b.TempDir()
	for name, cfg := range map[string]Config{"default": {Runtime: b.TempDir()}, "durable": {DurableCounter: b.TempDir()}} {
		b.Run(name, func(b *testing.B) {
			cfg.Data, cfg.Identity, cfg.Log = data, data, slog.New(slog.DiscardHandler)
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
