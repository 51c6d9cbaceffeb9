package spent

import (
	"encoding/binary"
	"math/rand/v2"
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
