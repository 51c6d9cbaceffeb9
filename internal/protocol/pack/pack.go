// Package pack is the layout of an archive: files that hold chains' old transitions, and never change.
//
//	| magic | nonce 8 | one chain's extent | the next chain's | ... |       chains in the order of their shards
//	an extent: | block | block | ... | index page | ... | node | any nodes above it |
//
// A block is transitions up to a certificate, an index page says which of them consumed some ids, and
// a node is a list of Refs. Each piece is found by a Ref, which has its checksum. A store keeps only a
// chain's Forest, which is a few Refs however long the chain is.
//
// All here may wait for the archive, so the loop has it done on other goroutines. It has no state but a cache.
//
//	pack.go   the archive, its owner, and whole packs
//	ref.go    refs and forests
//	block.go  blocks
//	index.go  index pages
//	write.go  making a pack
//	read.go   finding a number, ids, or what is lost
//	examine.go telling a lost pack from an outage
//	extent.go reading a pack that no forest points to
//	series.go putting its extents into a forest
//	share.go  taking over what a sibling has archived
package pack

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	lru "github.com/hashicorp/golang-lru/v2"

	"noterelay.example/noterelay/internal/format"
)

// A Bucket is where an archive's files are. Any goroutine may call it.
type Bucket interface {
	// Create stores a file durably, whole or not at all. It leaves alone one that is there, and may return fs.ErrExist.
	Create(name string, data []byte) error
	// Read returns up to size bytes of a file from an offset on. The error for a missing file is fs.ErrNotExist.
	Read(name string, offset, size uint64) ([]byte, error)
	// List returns the sizes of the files in a folder, by their whole names. A missing folder is empty.
	List(folder string) (map[string]uint64, error)
}

// An ID is the start of the SHA-256 of a pack.
type ID [16]byte

func idOf(data []byte) ID {
	sum := sha256.Sum256(data)
	return ID(sum[:])
}

// A Pack is one file of an archive.
type Pack struct {
	ID   ID
	Size uint64
}

// A Fault says that a pack is missing or damaged. Any other error says nothing of what the archive holds.
type Fault struct{ Pack ID }

func (f *Fault) Error() string { return fmt.Sprintf("pack %x is missing or damaged", f.Pack) }

// ErrSkipped is why history cannot be read that the replica has skipped, and has yet to fetch.
var ErrSkipped = errors.New("that history has not been fetched yet")

// ErrForeign is why nothing is written to an archive that another seat has marked.
var ErrForeign = errors.New("the archive belongs to another operator or network, so give this node one of its own")

const (
	ownerFile       = "OWNER"
	condemnedSuffix = ".damaged"
	cachedNodes     = 64
)

// An Archive is one seat's packs in a bucket. Any goroutine may use it.
type Archive struct {
	bucket Bucket
	net    *format.Network
	seat   uint8
	nodes  *lru.Cache[Place, []Ref]
}

// Open returns a seat's archive. It does no I/O.
func Open(bucket Bucket, net *format.Network, seat uint8) *Archive {
	nodes, _ := lru.New[Place, []Ref](cachedNodes) // fails only for a size below 1
	return &Archive{bucket, net, seat, nodes}
}

// folder has the packs whose ids begin with a byte.
func (a *Archive) folder(first byte) string {
	return fmt.Sprintf("%x-%d/%02x", a.net.ID[:8], a.seat, first)
}

// Name returns the name of a pack's file.
func (a *Archive) Name(id ID) string {
	return a.folder(id[0]) + "/" + hex.EncodeToString(id[:]) + ".pack"
}

// Claim marks the archive as this seat's, unless another has. Two operators in one archive would lose two copies together.
func (a *Archive) Claim() error {
	mark := fmt.Appendf(nil, "noterelay archive\nnetwork %v\noperator %d\n", a.net.ID, a.seat)
	read := func() ([]byte, error) { return a.bucket.Read(ownerFile, 0, uint64(2*len(mark))) }
	found, err := read()
	if errors.Is(err, fs.ErrNotExist) {
		if err := a.create(ownerFile, mark); err != nil {
			return err
		}
		found, err = read()
	}
	if err == nil && !bytes.Equal(found, mark) {
		return fmt.Errorf("%w: its file %s says %q", ErrForeign, ownerFile, found)
	}
	return err
}

func (a *Archive) create(name string, data []byte) error {
	if err := a.bucket.Create(name, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Missing returns those of the packs that are gone, have another size, or were condemned and still fail.
// Their ids must all begin with the same byte.
func (a *Archive) Missing(packs []Pack) (missing []ID, err error) {
	sizes, err := a.bucket.List(a.folder(packs[0].ID[0]))
	if err != nil {
		return nil, err
	}
	for _, p := range packs {
		_, condemned := sizes[a.Name(p.ID)+condemnedSuffix]
		if sizes[a.Name(p.ID)] != p.Size || condemned && a.Verify(p) != nil {
			missing = append(missing, p.ID)
		}
	}
	return missing, nil
}

// Condemn makes sure that Missing finds a damaged pack, whoever asks.
func (a *Archive) Condemn(p Pack) error {
	if missing, err := a.Missing([]Pack{p}); err != nil || len(missing) > 0 {
		return err
	}
	return a.create(a.Name(p.ID)+condemnedSuffix, []byte("noterelay found this pack damaged\n"))
}

// Verify reads a whole pack, and compares its hash.
func (a *Archive) Verify(p Pack) error {
	_, err := a.whole(p)
	return err
}
