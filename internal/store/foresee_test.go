package store

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Each key is left alone until it is only in the tables, and then read, while others keep looking all of them up.
func TestForeseeingChangesNoRead(t *testing.T) {
	s := mustOpen(t, vfs.NewMem(), busy)
	keys := [][]byte{[]byte("a"), []byte("b"), []byte("c")}
	var foreseers sync.WaitGroup
	for range 2 {
		foreseers.Go(func() {
			for s.running.Err() == nil {
				s.Foresee(func(r kv.Reader) {
					for _, key := range keys {
						r.Get(key)
					}
				})
			}
		})
	}
	defer foreseers.Wait()
	defer func() { try.OK(t, s.Close()) }()

	for turn := range 30 {
		key, want := keys[turn%len(keys)], strconv.Itoa(turn)
		switch {
		case turn%4 == 3:
			want = ""
			s.Delete(key)
		case s.Get(key) == nil:
			want = strings.Repeat(want, bodyOver+1)
			s.Insert(key, []byte(want))
		default:
			s.Put(key, []byte(want))
		}
		try.OK(t, s.Seal().Sync())
		try.Until(t, "the key is foreseen in the tables", func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.frozen == nil && s.logged == 0 && s.foreseen.Load().find(dataKey(nil, key)) != nil
		})
		if got := string(s.Get(key)); got != want || contents(s)[string(key)] != want {
			t.Fatalf("key %s is %q, and %q in a scan, and not %q", key, got, contents(s)[string(key)], want)
		}
	}
}
