package store

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// A round can write its blocks straight to a segment. That spares their copy in the log, and costs a second
// sync. So it pays only while the disk is bound: slow, and kept busy by the bytes and not by the syncs.
const (
	boundBelow = 64 << 20 // bytes a second
	boundShare = 0.6      // of the time
	boundFor   = 2 * time.Second
)

// A gauge fits a line to the last second's syncs: their time against their bytes. Only the syncer calls add.
type gauge struct {
	at                           time.Time
	count, bytes, took           float64
	bytesSquared, bytesTimesTook float64
	boundAt                      atomic.Pointer[time.Time]
}

func (g *gauge) add(began, now time.Time, written int) {
	kept := math.Exp(-now.Sub(g.at).Seconds())
	bytes, took := float64(written), now.Sub(began).Seconds()
	g.at, g.count, g.bytes, g.took = now, kept*g.count+1, kept*g.bytes+bytes, kept*g.took+took
	g.bytesSquared, g.bytesTimesTook = kept*g.bytesSquared+bytes*bytes, kept*g.bytesTimesTook+bytes*took
	spread := g.bytesSquared - g.bytes*g.bytes/g.count
	perByte := (g.bytesTimesTook - g.bytes*g.took/g.count) / max(spread, blockSize*blockSize)
	perByte = min(perByte, g.took/g.bytes)
	if perByte*boundBelow > 1 && perByte*g.bytes > boundShare {
		g.boundAt.Store(new(now))
	}
}

func (g *gauge) bound(now time.Time) bool {
	at := g.boundAt.Load()
	return at != nil && now.Sub(*at) < boundFor
}

func (g *segments) Bound() bool { return g.store.gauge.bound(time.Now()) }

// A stretch is the blocks that one round adds to a segment.
type stretch struct {
	segment, offset uint64
	data            []byte
}

func (st *stretch) end() uint64 { return st.offset + uint64(len(st.data)) }

func (g *segments) WriteInRound(segment uint64, slots kv.Slots, record kv.Recorder) kv.Place {
	st := &g.inRound
	if st.segment != segment {
		*st = stretch{segment: segment}
	}
	at := kv.Place{Segment: segment, Offset: st.end()}
	st.data = appendBlock(st.data, g.store.log.salt, at, slots, record)
	at.Size = st.end() - at.Offset
	return at
}

// sealRound returns the open round's stretch.
func (g *segments) sealRound() stretch {
	st := g.inRound
	g.inRound = stretch{segment: st.segment, offset: st.end()}
	return st
}

// syncStretch is the syncer's. The segments' own writer may have seconds of work waiting.
func (g *segments) syncStretch(st stretch) error {
	if len(st.data) == 0 {
		return nil
	}
	began := time.Now()
	f, err := g.fs.OpenReadWrite(g.path(st.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(st.data, int64(st.offset))
	err = errors.Join(err, f.SyncData(), f.Close())
	if err == nil && st.offset == 0 {
		err = syncDir(g.fs, g.dir)
	}
	if err != nil {
		return err
	}
	g.store.gauge.add(began, time.Now(), len(st.data))
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lengths[st.segment] = st.end()
	return nil
}
