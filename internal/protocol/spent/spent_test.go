package spent

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
)

func TestScatteredIDsMergeInSlicesAndSurviveARestart(t *testing.T) {
	random, image, prefix := rand.New(rand.NewPCG(1, 1)), new(disk.Disk), host.TableSpent.Key(0)
	draw := func(count int) []format.NoteID {
		ids := make([]format.NoteID, count)
		for i := range ids {
			binary.BigEndian.PutUint64(ids[i][:], random.Uint64())
		}
		return ids
	}
	d := host.New(&format.Network{}, format.Key{}, wire.NodeID{}, image, random).Disk
	old, scattered, tail := draw(400*pageIDs), draw(4000), draw(100)
	set := Open(d, prefix, format.NoteID{})
	set.Restore(old, 1)
	for more := true; more; {
		before := set.Recent()
		_, more = set.Merge(1)
		if before-set.Recent() > mergeIDs {
			t.Fatal("a slice moved too many ids")
		}
	}
	set.Restore(scattered, 2)
	top, more := set.Merge(2)
	if !more {
		t.Fatal("one merge rewrote every page")
	}

	set = Open(d, prefix, top)
	set.Restore(scattered, 2)
	set.Restore(tail, 3)
	for more {
		image.Close()
		image.Sync()
		_, more = set.Merge(2)
		image.Close()
		if len(image.Sync()) > 4*mergePages {
			t.Fatal("a slice wrote too much")
		}
		if clashes := set.Spend(scattered, 4); len(clashes) != len(scattered) {
			t.Fatalf("only %d ids are still spent", len(clashes))
		}
	}
	stored := 0
	d.ScanAll(prefix, func(_, page []byte) { stored += len(page) / idSize })
	if stored != len(old)+len(scattered) || set.Recent() != len(tail) || len(set.Spend(old, 4)) != len(old) {
		t.Errorf("%d ids are stored, and %d are in memory", stored, set.Recent())
	}
}

// A countingDisk counts the reads of pages.
type countingDisk struct {
	*disk.Disk
	scans int
}

func (d *countingDisk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	d.scans++
	d.Disk.Scan(from, to, visit)
}

func TestLateIDsThatFallBetweenTwoPagesShareOneRead(t *testing.T) {
	span := func(from, count uint64) (ids []format.NoteID) {
		for at := range count {
			var id format.NoteID
			binary.BigEndian.PutUint64(id[:], from+at)
			ids = append(ids, id)
		}
		return ids
	}
	image := &countingDisk{Disk: new(disk.Disk)}
	d := host.New(&format.Network{}, format.Key{}, wire.NodeID{}, image, rand.New(rand.NewPCG(1, 1))).Disk
	set := Open(d, host.TableSpent.Key(0), format.NoteID{})
	for number, from := range []uint64{100_000, 200_000} {
		set.Restore(span(from, pageIDs), uint64(1+number))
		set.Merge(uint64(1 + number))
	}
	image.scans = 0
	if clashes := set.Spend(slices.Concat(span(1, 4000), span(150_000, 4000)), 3); len(clashes) > 0 || image.scans > 2 {
		t.Errorf("%d clashes, and %d reads of two pages", len(clashes), image.scans)
	}
}
