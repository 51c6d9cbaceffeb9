package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

var valueSizes = []int{1, 2, 40, 41, 700, aloneOver, aloneOver + 1, 3 * aloneOver}

// crowdedKey falls into a few groups, each with more keys than may stay unsorted.
func crowdedKey(rng *rand.Rand) []byte {
	groups := [][]byte{{0, 0xff, 0xff}, {1, 0, 0}, {1, 0, 1}, {1, 0xff, 0}}
	key := binary.BigEndian.AppendUint16(groups[rng.IntN(len(groups))], uint16(rng.IntN(3*maxUnsorted)))
	return key[:len(key)-rng.IntN(100)/99*rng.IntN(len(key))]
}

func keysOf(l *layer, from, to []byte) (keys []string) {
	var c cursor
	for c.seek(l, from, to); c.valid; c.next() {
		keys = append(keys, string(c.key))
	}
	return keys
}

func TestLargeLayersBehaveLikeAMap(t *testing.T) {
	rng, fs, now := rand.New(rand.NewPCG(1, 2)), vfs.NewMem(), time.Now()
	s, want := openStepped(t, fs), map[string]string{}
	compare := func(from, to []byte) {
		var got []string
		s.Scan(from, to, func(key, value []byte) bool {
			got = append(got, string(key))
			if string(value) != want[string(key)] {
				t.Fatalf("the scan has a wrong value for %q", key)
			}
			return true
		})
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(key string) bool { return key < string(from) || key >= string(to) })
		if !slices.Equal(got, keys) {
			t.Fatalf("[%q, %q) has %d keys, want %d in order", from, to, len(got), len(keys))
		}
	}
	for range 7 {
		for i := range 8000 {
			key := crowdedKey(rng)
			if got := s.Get(key); string(got) != want[string(key)] {
				t.Fatalf("Get has a wrong value for %q", key)
			}
			value := bytes.Repeat([]byte{byte(i)}, valueSizes[rng.IntN(1+rng.IntN(len(valueSizes)))])
			_, present := want[string(key)]
			want[string(key)] = string(value)
			switch {
			case rng.IntN(3) == 0:
				s.Delete(key)
				delete(want, string(key))
			case present:
				s.Put(key, value)
			default:
				s.Insert(key, value)
			}
			clear(value)
			if i%100 == 0 {
				try.OK(t, s.Seal().Sync())
			}
			if rng.IntN(1000) == 0 {
				compare(crowdedKey(rng), crowdedKey(rng))
			}
		}
		compare(nil, []byte{0xff})
		try.OK(t, s.Seal().Sync())
		if f := s.frozen; f != nil && !f.cooling {
			try.OK(t, s.checkpoint(f))
		} else {
			now = now.Add(2 * still.age)
			s.advance(now)
		}
	}
	try.OK(t, s.Close())
	s = openStepped(t, fs)
	compare(nil, []byte{0xff})
	try.OK(t, s.Close())
}

func TestWhatGetReturnedOutlastsLaterWrites(t *testing.T) {
	s := openStepped(t, vfs.NewMem())
	for _, size := range valueSizes {
		for _, next := range valueSizes {
			key, first := fmt.Append(nil, size, next), bytes.Repeat([]byte{1}, size)
			s.Insert(key, first)
			got := s.Get(key)
			s.Put(key, make([]byte, next))
			s.Delete(key)
			s.Insert(key, make([]byte, size))
			if !bytes.Equal(got, first) {
				t.Errorf("a value of %d bytes changed under its reader, by a write of %d", size, next)
			}
		}
	}
	try.OK(t, s.Close())
}

func TestKeysWithOneHashStayApart(t *testing.T) {
	l, a, b := newLayer(), []byte("a"), []byte("b")
	l.apply(kindInsert, a, a)
	l.index.add(slot{hashOf(b), 1})
	l.apply(kindPut, b, b)
	l.cancel(a)
	if l.find(a) != nil || l.find(b) == nil || !bytes.Equal(l.valueOf(l.find(b)), b) {
		t.Errorf("the layer holds %q, want only b", keysOf(l, nil, nil))
	}
}

func TestTwoReadersMaySortAFrozenLayer(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		l, keys := newLayer(), map[string]bool{}
		for range 3 * maxUnsorted {
			key := crowdedKey(rng)
			l.apply(kindPut, key, key)
			keys[string(key)] = true
		}
		want := slices.Sorted(maps.Keys(keys))
		var readers sync.WaitGroup
		for range 2 {
			readers.Go(func() {
				if got := keysOf(l, nil, nil); !slices.Equal(got, want) {
					t.Errorf("a reader found %d keys, want %d in order", len(got), len(want))
				}
			})
		}
		readers.Wait()
	}
}

func TestALayersSizeIsAboutItsMemory(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	value := make([]byte, 3*aloneOver)
	for name, write := range map[string]func(l *layer, i int){
		"small values":   func(l *layer, i int) { l.apply(kindInsert, fmt.Append(nil, "key", i), value[:8]) },
		"growing values": func(l *layer, i int) { l.apply(kindPut, fmt.Append(nil, "key", i/64), value[:1+i%64*8]) },
		"large values":   func(l *layer, i int) { l.apply(kindPut, fmt.Append(nil, "key", i%2000), value) },
		"cancelled inserts": func(l *layer, i int) {
			key := fmt.Append(nil, "key", i)
			l.apply(kindInsert, key, value[:[]int{8, aloneOver + 1}[i%2]])
			l.apply(kindDelete, key, nil)
		},
	} {
		before, l := heap(), newLayer()
		for i := range 50_000 {
			write(l, i)
		}
		if taken := heap() - before; taken > l.size()*3/2 || taken < l.size()*2/3 {
			t.Errorf("%s take %d bytes, and count as %d", name, taken, l.size())
		}
	}
}

func TestAReusedFrameKeepsNothingOfItsLastRound(t *testing.T) {
	used, unused := &roundLog{drafts: make(chan *draft, 1), kept: keptFrameSize}, new(roundLog)
	d := used.newDraft()
	d.add(kindPut, []byte("key"), bytes.Repeat([]byte("secret"), blockSize))
	d.lend([]byte("lent"), lentValue{func(b []byte) []byte { return append(b, "secret"...) }, 6})
	old := used.encode(1, d)
	deletion := func(l *roundLog) []byte {
		d := l.newDraft()
		d.add(kindDelete, []byte("key"), nil)
		return l.encode(2, d)
	}
	reused := deletion(used)
	if &reused[0] != &old[0] || uintptr(unsafe.Pointer(&reused[0]))%blockSize != 0 {
		t.Error("the frame is a new one, or not aligned")
	}
	if !bytes.Equal(reused, deletion(unused)) {
		t.Error("it differs from a new frame with the same writes")
	}
}

func TestAFrameIsAlignedWhateverItsLenderSaid(t *testing.T) {
	for _, size := range []int{1, blockSize, 3 * blockSize, 100_000} {
		var d draft
		d.lend([]byte("key"), lentValue{func(b []byte) []byte { return append(b, make([]byte, size)...) }, 1})
		written := d.frame(nil).finish(salt{}, 1)
		if len(written) < size || len(written)%blockSize != 0 || uintptr(unsafe.Pointer(&written[0]))%blockSize != 0 {
			t.Errorf("a value of %d bytes is in a frame of %d at %p", size, len(written), written)
		}
	}
}

func TestRoundsThatAwaitTheirSyncKeepTheirFrames(t *testing.T) {
	fs, h := vfs.NewMem(), newHistory(1)
	s := mustOpen(t, fs, still)
	sealed, synced := make(chan Round, 4), make(chan error)
	go func() {
		var err error
		for r := range sealed {
			err = r.Sync() // an error lasts
		}
		synced <- err
	}()
	const rounds = 300
	for range rounds {
		sealed <- h.round(s)
	}
	close(sealed)
	try.OK(t, <-synced)
	try.OK(t, s.Close())
	s = mustOpen(t, fs, still)
	h.verify(t, s, rounds)
	try.OK(t, s.Close())
}

func TestASpareChunkFitsEverySizeOfItsClass(t *testing.T) {
	for size := aloneOver; size < 70_000; size++ {
		class, rounded := sizeClass(size)
		if again, same := sizeClass(rounded); rounded < size || rounded > size*9/8 || again != class || same != rounded {
			t.Fatalf("%d bytes take %d in class %d, which take %d in class %d", size, rounded, class, same, again)
		}
	}
}

func TestASmallStoreKeepsNoLargeRoundsBuffers(t *testing.T) {
	for memory, keeps := range map[int64]bool{128 << 20: false, 1 << 30: true} {
		log := &roundLog{drafts: make(chan *draft, 1), kept: fit(Budget{Memory: memory}, 0).keptBytes}
		d := log.newDraft()
		d.add(kindPut, []byte("key"), make([]byte, 4<<20))
		log.encode(1, d)
		if (len(log.drafts) > 0) != keeps || (log.frame != nil) != keeps {
			t.Errorf("with %d MiB it keeps %d drafts and %d bytes", memory>>20, len(log.drafts), cap(log.frame))
		}
	}
}
