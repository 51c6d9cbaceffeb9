//go:build cgo && !race

package heap

import (
	"encoding/binary"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestACacheTakesItsSizeWhicheverThreadsFillIt(t *testing.T) {
	const size, threads, valueBytes = 16, 8, 8 << 10
	const each = size * mib / valueBytes
	key := func(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }
	check := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	db, err := pebble.Open(t.TempDir(), &pebble.Options{CacheSize: size * mib, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { check(db.Close()) }()
	value := make([]byte, valueBytes)
	for i := range threads * each {
		check(db.Set(key(i), value, pebble.NoSync))
	}
	check(db.Flush())

	debug.FreeOSMemory()
	before := residentMiB(t)
	for thread := range threads {
		reader, err := db.NewIter(nil)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { check(reader.Close()) }() // until then its last block stays, as one that is often read would
		filled := make(chan struct{})
		go func() {
			runtime.LockOSThread()
			reader.SeekGE(key(thread * each))
			for range each - 1 {
				reader.Next()
			}
			close(filled)
			<-t.Context().Done()
		}()
		<-filled
	}
	debug.FreeOSMemory()
	if took := residentMiB(t) - before; took > 2*size {
		t.Errorf("a cache of %d MiB took %d", size, took)
	}
}
