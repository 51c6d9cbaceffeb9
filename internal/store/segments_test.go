package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A shelf uses segments as the mailboxes do. Its map has each block's place and slots.
type shelf struct {
	t *testing.T
	*Store
}

type shelved struct {
	Place kv.Place
	Slots kv.Slots
}

func recordOf(block byte) kv.Recorder {
	return func(buf []byte, slot int, part kv.Part) []byte {
		return append(buf, bytes.Repeat([]byte{block, byte(slot), byte(part)}, (slot+int(part))%20)...)
	}
}

func someSlots(rng *rand.Rand) (slots kv.Slots) {
	for range 1 + rng.IntN(20) {
		slots.Add(rng.IntN(kv.BlockSlots))
	}
	return slots
}

func openShelf(t *testing.T, fs vfs.FS) shelf {
	s := shelf{t, mustOpen(t, fs, still)}
	s.Segments().Keep(s.lengths())
	return s
}

func (s shelf) blocks() map[byte]shelved {
	blocks := map[byte]shelved{}
	for key, value := range contents(s.Store) {
		var b shelved
		_, err := binary.Decode([]byte(value), binary.BigEndian, &b)
		try.OK(s.t, err)
		blocks[key[0]] = b
	}
	return blocks
}

func (s shelf) lengths() map[uint64]uint64 {
	lengths := map[uint64]uint64{}
	for _, b := range s.blocks() {
		lengths[b.Place.Segment] = max(lengths[b.Place.Segment], b.Place.Offset+b.Place.Size)
	}
	return lengths
}

func (s shelf) pointTo(block byte, slots kv.Slots, w kv.Writing) {
	b := shelved{Slots: slots}
	try.Until(s.t, "the block is durable", func() (done bool) {
		b.Place, done = w()
		return done
	})
	s.Put([]byte{block}, try.Value(binary.Append(nil, binary.BigEndian, b)))
	try.OK(s.t, s.Seal().Sync())
}

func (s shelf) write(segment uint64, block byte, slots kv.Slots) {
	s.pointTo(block, slots, s.Segments().Write(segment, slots, 1, recordOf(block)))
}

func (s shelf) readAll() {
	for block, b := range s.blocks() {
		for slot := range b.Slots.All() {
			for part := range kv.Part(parts) {
				if got := s.Segments().Read(b.Place, slot, part); !bytes.Equal(got[part], recordOf(block)(nil, slot, part)) {
					s.t.Fatalf("slot %d of block %d holds %v", slot, block, got)
				}
			}
		}
	}
}

func TestCrashKeepsEveryBlockThatTheMapPointsTo(t *testing.T) {
	const perSegment = 3
	rng := rand.New(rand.NewPCG(1, 2))
	crashes := crashesDuring(vfs.NewCrashableMem(), 1, 1, func(fs vfs.FS, durable *atomic.Int64) {
		s := openShelf(t, fs)
		for block := range byte(2 * perSegment) {
			s.write(1+uint64(block%2), block%2*perSegment+block/2, someSlots(rng)) // two segments grow at once
			durable.Add(1)
		}
		s.Segments().End(2)
		for block := range byte(perSegment) {
			b := s.blocks()[block]
			b.Slots[0] = 0
			s.pointTo(block, b.Slots, s.Segments().Copy(3, b.Slots, b.Place))
		}
		s.Segments().Remove(1)
		s.write(3, 2*perSegment, someSlots(rng))
		s.readAll()
		if left := filesIn(t, fs, s.segments.dir, SegmentSuffix); len(left) != 2 {
			t.Errorf("the segments are %v", left)
		}
		try.OK(t, s.Close())
	})
	for _, c := range crashes {
		s := openShelf(t, c.fs)
		if got := filesIn(t, c.fs, s.segments.dir, SegmentSuffix); len(s.blocks()) < c.durable || len(got) != len(s.lengths()) {
			t.Fatalf("a crash left %d of %d blocks, and the segments %v", len(s.blocks()), c.durable, got)
		}
		s.write(4, 99, someSlots(rng))
		s.readAll()
		try.OK(t, errors.Join(s.Scrub(t.Context()), s.Close()))
	}
}

// withSegment returns a closed store with two blocks in its one segment.
func withSegment(t *testing.T) (fs *vfs.MemFS, path string) {
	fs = vfs.NewMem()
	s := openShelf(t, fs)
	s.write(1, 0, kv.Slots{0b10110})
	s.write(1, 1, kv.Slots{0b1000})
	try.OK(t, s.Close())
	return fs, s.segments.path(1)
}

func TestFlippedBitInASegment(t *testing.T) {
	finders := map[string]func(shelf) error{
		"a read": func(s shelf) error { return failureOf(s.readAll) },
		"a peek": func(s shelf) error {
			return failureOf(func() {
				for _, b := range s.blocks() {
					for slot := range b.Slots.All() {
						s.Segments().Peek(b.Place, slot)
					}
				}
			})
		},
		"a scrub": func(s shelf) error { return s.Scrub(t.Context()) },
		"a copy": func(s shelf) error {
			for _, b := range s.blocks() {
				s.Segments().Copy(2, b.Slots, b.Place)
			}
			return s.Watch(t.Context())
		},
	}
	fs, path := withSegment(t)
	for at := 0; at < len(fileData(t, fs, path)); at += 3 {
		fileData(t, fs, path)[at] ^= 0x10
		for name, find := range finders {
			s := openShelf(t, fs)
			wantDamaged(t, fmt.Sprintf("%s with byte %d flipped", name, at), find(s))
			wantDamaged(t, "Close", s.Close())
		}
		fileData(t, fs, path)[at] ^= 0x10
	}
}

func TestAMissingOrShortSegmentIsDamage(t *testing.T) {
	for _, missing := range []bool{true, false} {
		fs, path := withSegment(t)
		data := slices.Clone(fileData(t, fs, path))
		try.OK(t, fs.Remove(path))
		if !missing {
			f := try.Value(fs.Create(path, vfs.WriteCategoryUnspecified))
			try.Value(f.Write(data[:len(data)-1]))
		}
		s := shelf{t, mustOpen(t, fs, still)}
		wantDamaged(t, "Keep", failureOf(func() { s.Segments().Keep(s.lengths()) }))
		wantDamaged(t, "Close", s.Close())
	}
}

func TestASegmentsDiskErrorFailsTheStore(t *testing.T) {
	for errno, kind := range map[syscall.Errno]errorfs.OpKind{syscall.ENOSPC: errorfs.OpFileWrite, syscall.EIO: errorfs.OpFileSyncData} {
		s := openShelf(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, SegmentSuffix) {
				return errno
			}
			return nil
		})))
		writing := s.Segments().Write(1, kv.Slots{1}, 1, recordOf(0))
		err := s.Watch(t.Context())
		if _, done := writing(); done || !errors.Is(err, errno) || errors.Is(err, ErrDamaged) || !errors.Is(s.Close(), errno) {
			t.Errorf("the block counts as durable, or the error is %v and not %v", err, errno)
		}
	}
}

func TestSealWaitsForSlowSegments(t *testing.T) {
	s := openShelf(t, vfs.NewMem())
	var written atomic.Int64
	for range 20 {
		s.Segments().Write(1, kv.Slots{1}, uint64(still.queuedBytes/2), func(buf []byte, _ int, part kv.Part) []byte {
			if part == kv.Head {
				written.Add(1)
			}
			return buf
		})
	}
	s.Seal()
	if got := written.Load(); got < 18 {
		t.Errorf("the owner went on with %d blocks of 20 unwritten", 20-got)
	}
	try.OK(t, s.Close())
}

func TestAFetchBringsABlockBackIntoMemory(t *testing.T) {
	s := shelf{t, try.Value(Open(t.TempDir()))}
	s.write(1, 0, kv.Slots{math.MaxUint64, math.MaxUint64})
	place := s.blocks()[0].Place
	dropCached(try.Value(s.segments.open(1)), 0, 0)
	t.Log("in memory at first:", s.Segments().Fetch(place)) // a file system in memory drops nothing
	try.Until(t, "the block is in memory", func() bool { return s.Segments().Fetch(place) })
	s.readAll()
	try.OK(t, s.Close())
}

func TestAPeekBringsARecordBackIntoMemory(t *testing.T) {
	s := shelf{t, try.Value(Open(t.TempDir()))}
	s.write(1, 0, kv.Slots{math.MaxUint64, math.MaxUint64})
	dropCached(try.Value(s.segments.open(1)), 0, 0)
	var got kv.Record
	try.Until(t, "the record is in memory", func() (inMemory bool) {
		got, inMemory = s.Segments().Peek(s.blocks()[0].Place, 127)
		return inMemory
	})
	if !bytes.Equal(got[kv.Body], recordOf(0)(nil, 127, kv.Body)) {
		t.Errorf("the record is %v", got)
	}
	try.OK(t, s.Close())
}
