package statestore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pebbleguard"
)

// A life is a folder, with the keys that it was given, in order.
type life struct {
	*testing.T
	dir  string
	keys []string
}

func (l *life) copy() *life {
	other := &life{l.T, l.TempDir(), slices.Clone(l.keys)}
	must(0, os.CopyFS(other.dir, os.DirFS(l.dir)))
	return other
}

// write adds a key for each letter: w writes it, s stages it, and f moves the writes so far to a table first.
func (l *life) write(s Store, steps string) {
	for _, step := range steps {
		edits := []Edit{{Key: fmt.Sprintf("key %016x", rand.Uint64()), Value: []byte{1}}}
		l.keys = append(l.keys, edits[0].Key)
		if step == 'f' {
			must(0, s.(*folder).db.Flush())
		}
		if step == 's' {
			must(0, must(s.Stage(edits))())
		} else {
			must(0, s.Apply(edits))
		}
	}
}

func (l *life) run(steps string) {
	s := must(Open(l.Context(), l.dir))
	l.write(s, steps)
	must(0, s.Close())
}

// held opens the folder, and returns which of the keys it has.
func (l *life) held(keys []string) ([]string, error) {
	s, err := Open(l.Context(), l.dir)
	if err != nil {
		return nil, err
	}
	defer func() { _ = s.Close() }()
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		value, getErr := s.Get(key)
		err = errors.Join(err, getErr)
		return value == nil
	}), err
}

// wantWholeOrRefused checks that the folder holds the start of one of the histories, and nothing else.
func (l *life) wantWholeOrRefused(what string, histories ...[]string) {
	l.Helper()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(histories...))))
	for range 2 { // the first opening must not hide it from the second
		held, err := l.held(all)
		whole := slices.ContainsFunc(histories, func(keys []string) bool {
			return len(held) <= len(keys) && slices.Equal(held, slices.Sorted(slices.Values(keys[:len(held)])))
		})
		if !errors.Is(err, ErrDamaged) && (err != nil || !whole) {
			l.Errorf("%s: it holds %d keys with a hole among them, and says %v", what, len(held), err)
		}
	}
}

func TestACopyLaidOverTheFolderIsWholeOrRefused(t *testing.T) {
	for _, later := range []string{"wfw", "wfwfw", "sw", "wsfw"} {
		first := &life{T: t, dir: t.TempDir()}
		first.run("wfw")
		rival := first.copy()
		rival.run(later)
		s := must(Open(t.Context(), first.dir))
		first.write(s, "w")
		must(0, s.(*folder).db.Compact(t.Context(), nil, []byte{0xff}, false)) // so that no file changes while it is copied
		s.(*folder).db.TestOnlyWaitForCleaning()
		backup := first.copy()
		first.write(s, later)
		must(0, s.Close())

		for name, from := range map[string]*life{"a backup": backup, "another history": rival} {
			files := must(os.ReadDir(from.dir))
			for skipped := range len(files) + 1 { // a copy may be cut short
				mixed := first.copy()
				for i, file := range files {
					if i != skipped && !file.IsDir() {
						must(0, os.WriteFile(filepath.Join(mixed.dir, file.Name()), must(os.ReadFile(filepath.Join(from.dir, file.Name()))), 0o600))
					}
				}
				mixed.wantWholeOrRefused(fmt.Sprintf("%s, over %q, without file %d", name, later, skipped), first.keys, from.keys)
			}
		}
	}
}

func TestAManifestThatLostItsEndIsNoticed(t *testing.T) {
	for _, steps := range []string{"wf", "sw", "ws"} {
		l := &life{T: t, dir: t.TempDir()}
		l.run(steps)
		manifest := slices.Max(must(filepath.Glob(filepath.Join(l.dir, "MANIFEST-*"))))
		data := must(os.ReadFile(manifest))
		data[len(data)-5] ^= 1
		must(0, os.WriteFile(manifest, data, 0o600))
		if held, err := l.held(l.keys); !errors.Is(err, ErrDamaged) && len(held) != len(l.keys) {
			t.Errorf("after %q it holds %d of %d keys, and says %v", steps, len(held), len(l.keys), err)
		}
	}
}

func TestAFolderOpensAfterAProgramThatKeepsNoTally(t *testing.T) {
	l := &life{T: t, dir: t.TempDir()}
	for range 2 {
		db := must(pebble.Open(l.dir, &pebble.Options{FS: fencedFS{vfs.Default}, Logger: pebbleguard.New(ErrDamaged)}))
		l.keys = append(l.keys, strings.Repeat("k", len(l.keys)+1))
		must(0, db.Set([]byte(l.keys[len(l.keys)-1]), []byte{1}, pebble.Sync))
		must(0, errors.Join(db.Compact(t.Context(), nil, []byte{0xff}, false), db.Close()))
		l.run("wswfww")
	}
	if held, err := l.held(l.keys); err != nil || len(held) != len(l.keys) {
		t.Errorf("it holds %d of %d keys, and says %v", len(held), len(l.keys), err)
	}
}
