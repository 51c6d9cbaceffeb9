package statestore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func set(t *testing.T, s Store, key string, size int) {
	if err := s.Apply([]Edit{{Key: key, Value: bytes.Repeat([]byte{7}, size)}}); err != nil {
		t.Error(err)
	}
}

func TestDamageToAnyFileIsReportedOrHarmless(t *testing.T) {
	whole, keys := t.TempDir(), []string{"in a table", "in another", "in the log"}
	for _, key := range keys {
		s := must(Open(t.Context(), whole))
		set(t, s, key, 10)
		must(0, s.Close())
	}
	reported := 0
	for _, file := range must(os.ReadDir(whole)) {
		data := must(os.ReadFile(filepath.Join(whole, file.Name())))
		damages := map[string][]byte{"deleted": nil, "cut": data[:len(data)/2]}
		for at := 0; at < len(data); at += len(data)/5 + 1 {
			flipped := bytes.Clone(data)
			flipped[at] ^= 4
			damages[fmt.Sprint("flipped at ", at)] = flipped
		}
		for damage, left := range damages {
			dir := t.TempDir()
			must(0, os.CopyFS(dir, os.DirFS(whole)))
			must(0, os.Remove(filepath.Join(dir, file.Name())))
			if left != nil {
				must(0, os.WriteFile(filepath.Join(dir, file.Name()), left, 0o600))
			}
			for range 2 { // the first opening must not hide it from the second
				if err := readAll(t, dir, keys); errors.Is(err, ErrDamaged) {
					reported++
				} else if err != nil {
					t.Errorf("%s %s: %v", file.Name(), damage, err)
				}
			}
		}
	}
	if reported == 0 {
		t.Error("no damage mattered")
	}
}

func readAll(t *testing.T, dir string, keys []string) error {
	s, err := Open(t.Context(), dir)
	if err != nil {
		return err
	}
	defer func() { _ = s.Close() }()
	for _, key := range keys {
		if value, err := s.Get(key); err != nil {
			return err
		} else if len(value) != 10 {
			return fmt.Errorf("%q is silently lost", key)
		}
	}
	return nil
}

func TestASnapshotBesideABusyOwnerHasEveryEarlierWrite(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if value := must(must(OpenSnapshot(t.Context(), dir)).Get("0")); value != nil {
		t.Fatal("a missing folder is not empty")
	}
	owner, written := must(Open(t.Context(), dir)), make(chan string)
	go func() {
		defer close(written)
		for i := range 200 { // enough to fill several logs
			set(t, owner, fmt.Sprint(i), 100<<10)
			select {
			case written <- fmt.Sprint(i):
			default:
			}
		}
		written <- "199"
	}()
	for key := range written {
		s := must(OpenSnapshot(t.Context(), dir))
		if value, err := s.Get(key); value == nil && err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("write %s: %v", key, err)
		}
		if s.Apply([]Edit{{Key: key}}) == nil {
			t.Error("a snapshot took a write")
		}
		_ = s.Close()
	}
	if value := must(owner.Get("199")); owner.Close() != nil || value == nil {
		t.Error("the owner was disturbed")
	}
}
