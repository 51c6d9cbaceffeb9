package statestore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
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
