package statestore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// filled returns a folder with a desk's records in tables and in memory, some deleted, and keys to ask for.
func filled(t testing.TB, writes int) (s Store, keys []string) {
	s = must(Open(t.Context(), t.TempDir()))
	t.Cleanup(func() { must(s, s.Close()) })
	random := rand.New(rand.NewPCG(1, 2))
	anyKey := func() string { return fmt.Sprint("R", random.IntN(3000*writes)) }
	for write := range writes {
		edits := []Edit{{Key: fmt.Sprint("e", write), Value: make([]byte, 1<<20)}}
		for range 1000 {
			edits = append(edits, Edit{Key: anyKey(), Value: fmt.Append(nil, write)})
		}
		for range 100 {
			edits = append(edits, Edit{Key: anyKey()})
		}
		must(s, s.Apply(edits))
	}
	for range 1000 {
		keys = append(keys, anyKey())
	}
	return s, keys
}

func TestGetAllAgreesWithGet(t *testing.T) {
	s, keys := filled(t, 12)
	for _, keys := range [][]string{keys, slices.Sorted(slices.Values(keys))} {
		found := 0
		for i, value := range must(s.GetAll(keys)) {
			if want := must(s.Get(keys[i])); !bytes.Equal(value, want) {
				t.Fatalf("%s is %q, and not %q", keys[i], value, want)
			}
			found += min(len(value), 1)
		}
		if found == 0 || found == len(keys) {
			t.Errorf("%d of %d keys were found", found, len(keys))
		}
	}
}

func TestStagedEditsCountOnlyOnceTheyAreApplied(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(t.Context(), dir))
	must(s, s.Apply([]Edit{{Key: "a", Value: []byte("old")}, {Key: "b", Value: []byte("old")}}))
	apply := must(s.Stage([]Edit{{Key: "a", Value: []byte("new")}, {Key: "b"}}))
	must(s.Stage([]Edit{{Key: "c", Value: []byte("abandoned")}}))
	if got := must(s.Get("a")); string(got) != "old" {
		t.Errorf("before it is applied, a is %q", got)
	}
	must(s, errors.Join(apply(), s.Close()))

	s = must(Open(t.Context(), dir))
	defer func() { must(s, s.Close()) }()
	if got := fmt.Sprintf("%q", must(s.GetAll([]string{"a", "b", "c"}))); got != `["new" "" ""]` {
		t.Errorf("the values are %s", got)
	}
	if _, err := os.Stat(filepath.Join(dir, stagedFolder)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the abandoned table is still there: %v", err)
	}
}

func BenchmarkAThousandRecords(b *testing.B) {
	s, keys := filled(b, 200)
	slices.Sort(keys)
	b.Run("one by one", func(b *testing.B) {
		for b.Loop() {
			for _, key := range keys {
				must(s.Get(key))
			}
		}
	})
	b.Run("in one pass", func(b *testing.B) {
		for b.Loop() {
			must(s.GetAll(keys))
		}
	})
}
