package sim

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/tier"
)

// dawn is the time of day at which a World begins.
var dawn = time.UnixMilli(1e12)

// Files are what an archive holds. They implement pack.Bucket.
type Files map[string][]byte

// Create implements pack.Bucket.
func (f Files) Create(name string, data []byte) error {
	if f[name] != nil {
		return fs.ErrExist
	}
	f[name] = data
	return nil
}

// Read implements pack.Bucket.
func (f Files) Read(name string, offset, size uint64) ([]byte, error) {
	data := f[name]
	if data == nil {
		return nil, fs.ErrNotExist
	}
	data = data[min(offset, uint64(len(data))):]
	return bytes.Clone(data[:min(size, uint64(len(data)))]), nil
}

// List implements pack.Bucket.
func (f Files) List(folder string) (map[string]uint64, error) {
	sizes := map[string]uint64{}
	for name, data := range f {
		if strings.HasPrefix(name, folder+"/") {
			sizes[name] = uint64(len(data))
		}
	}
	return sizes, nil
}

// Packs returns the names of the packs, in order.
func (f Files) Packs() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f)), func(name string) bool { return !strings.HasSuffix(name, ".pack") })
}

// Damage flips a bit of a file, so far through it.
func (f Files) Damage(name string, part float64) {
	data := bytes.Clone(f[name])
	data[int(part*float64(len(data)))] ^= 1
	f[name] = data
}

// An Archive outlasts its node's disk. A script may change it at any time, or give it to another node too.
type Archive struct {
	Files   Files
	Down    bool            // every call fails
	Full    bool            // every write fails
	Garbles bool            // it damages the packs that it is given
	Rotten  map[string]bool // the files of which every read fails
	Cramped bool            // its volume is the store's, and has little more than the reserve left
	Delay   time.Duration   // of an errand, at most, besides the usual

	IgnoresRanges bool // every read begins at the start of its file

	OnRead func(name string) // may be nil
}

var errArchiveDown = errors.New("the archive is down")

// bucket is whichever Archive a node has at each moment.
type bucket struct{ *Node }

func (b bucket) Create(name string, data []byte) error {
	if b.Archive.Down || b.Archive.Full {
		return errArchiveDown
	}
	err := b.Archive.Files.Create(name, data)
	if err == nil && strings.HasSuffix(name, ".pack") {
		b.w.Counts["pack written"]++
		if b.Archive.Garbles {
			b.Archive.Files.Damage(name, 0.5)
		}
		b.everArchived[name] = b.Archive.Files[name]
	}
	return err
}

func (b bucket) Read(name string, offset, size uint64) ([]byte, error) {
	if b.Archive.OnRead != nil {
		b.Archive.OnRead(name)
	}
	if b.Archive.Down || b.Archive.Rotten[name] {
		return nil, errArchiveDown
	}
	if offset > 0 && offset+size < uint64(len(b.Archive.Files[name])) { // a check reads a pack's start, and its end
		b.w.Counts["archive read"]++
	}
	if b.Archive.IgnoresRanges {
		offset = 0
	}
	return b.Archive.Files.Read(name, offset, size)
}

func (b bucket) List(folder string) (map[string]uint64, error) {
	if b.Archive.Down {
		return nil, errArchiveDown
	}
	return b.Archive.Files.List(folder)
}

// tiers gives the operators different settings, so that their blocks and packs end at different places.
func (n *Node) tiers() host.Tiers {
	nth := int(n.ID.Operator)
	return host.Tiers{
		Bucket: bucket{n}, Beside: n.beside, Room: n.roomForHistory, Window: n.w.HotWindow, Boot: dawn.Add(n.w.Now),
		Run: uint64(1 + nth%2), Pinned: uint64(nth % 3), BaseIDs: int(nth % 4), PackBytes: [...]int{1 << 20, 4 << 10}[nth/2%2],
		BaseOutputs: cmp.Or(n.w.BaseOutputs, tier.BaseOutputs),
	}
}

func (n *Node) roomForHistory() host.Room {
	if n.Archive.Cramped {
		return host.Room{Loan: 2 << 10}
	}
	return host.AmpleRoom
}

// beside does an errand at one moment, and tells the node at a later one. A crash may come between.
func (n *Node) beside(work, done func()) {
	wait := func() time.Duration { return n.w.Within(time.Millisecond + n.Archive.Delay/2) }
	n.after(wait(), func() {
		work()
		n.after(wait(), func() { n.input(done) })
	})
}
