package archive_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet/try"
)

var errFull = errors.New("the shelf is full")

// A shelf is in memory, and takes so many pages.
type shelf struct {
	pages       sync.Map
	room, reads atomic.Int64
}

func newShelf(room int64) *shelf {
	s := new(shelf)
	s.room.Store(room)
	return s
}

func (s *shelf) Put(_ context.Context, name string, page codec.Value) error {
	if s.room.Add(-1) < 0 {
		return errFull
	}
	s.pages.Store(name, codec.Encode(page))
	return nil
}

func (s *shelf) Get(_ context.Context, name string, page codec.Value) error {
	s.reads.Add(1)
	data, _ := s.pages.Load(name)
	return codec.Decode(data.([]byte), page)
}

func randomTail(random *rand.Rand, number uint64) *archive.Tail {
	tail := &archive.Tail{Number: number, Records: map[string][]byte{}}
	for range 1 + random.IntN(5000) {
		tail.Records[fmt.Sprint(random.IntN(20_000))] = make([]byte, random.IntN(3)*100)
		tail.Lasting = append(tail.Lasting, archive.Entry{Hash: random.Uint64(), Number: number})
	}
	return tail
}

func TestArchivesFollowAModel(t *testing.T) {
	s, m, random := newShelf(1<<20), new(archive.Manifest), rand.New(rand.NewPCG(1, 2))
	want, all := map[string]int{}, []archive.Entry(nil)
	for number := uint64(1); number <= 70; number++ {
		tail := randomTail(random, number)
		for key, value := range tail.Records {
			want[key] = len(value)
		}
		all = append(all, tail.Lasting...)
		m = try.Value(m.Next(t.Context(), s, tail))
	}
	maps.DeleteFunc(want, func(_ string, length int) bool { return length == 0 })
	got, keys := map[string]int{}, []string(nil)
	for first := uint64(0); first < m.Records.Pages; first += archive.PartPages {
		for _, record := range try.Value(archive.ReadRecords(t.Context(), s, m.Records, first)) {
			got[record.Key], keys = len(record.Value), append(keys, record.Key)
		}
	}
	if !maps.Equal(got, want) || len(keys) != len(want) || !slices.IsSorted(keys) {
		t.Errorf("the archive has %d records, which are not the model's %d in order", len(keys), len(want))
	}

	finder := archive.NewFinder(s, m)
	s.reads.Store(0)
	if found := try.Value(finder.Find(t.Context(), []uint64{random.Uint64()})); found != nil || s.reads.Load() != 4 {
		t.Errorf("an absent hash was in %v, after %d reads; 70 archives make 4 runs", found, s.reads.Load())
	}
	for _, e := range all {
		if found := try.Value(finder.Find(t.Context(), []uint64{e.Hash})); !slices.Equal(found, []uint64{e.Number}) {
			t.Fatalf("an entry of transition %d was found in %v", e.Number, found)
		}
	}
}

func TestAnArchiveThatLacksAnyPageIsNotReturned(t *testing.T) {
	for room := int64(0); ; room++ {
		s := newShelf(room)
		_, err := new(archive.Manifest).Next(t.Context(), s, randomTail(rand.New(rand.NewPCG(1, 2)), 1))
		if lost := s.room.Load() < 0; lost != errors.Is(err, errFull) {
			t.Fatalf("with room for %d pages: %v", room, err)
		}
		if err == nil {
			return
		}
	}
}
