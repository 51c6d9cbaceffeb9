package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pebbleguard"
)

const (
	tablesDir  = "tables"
	stagingDir = "staging" // table files that Pebble has not taken over yet
	mergingDir = "merging" // the same for a merge, which runs beside the checkpoints

	// In Pebble, the map's keys follow dataPrefix. The mark sorts before them, and the bodies after.
	markKey    = "c"
	dataPrefix = 'k'
	bodyPrefix = 'v'
)

func dataKey(buf, key []byte) []byte { return append(append(buf[:0], dataPrefix), key...) }

// familyOf returns the first byte of the map's key in a Pebble key.
func familyOf(key []byte) byte { return key[min(1, len(key)-1)] }

// A mark says where the tables end and the log takes over.
type mark struct {
	Salt    salt
	Through uint64 // the tables hold the rounds up to this one,
	Needs   uint64 // except for keys that the rounds up to this one delete
	Writer  tag    // of the round Through

	// No key of these has ever pointed to a body. So a checkpoint overwrites a wallet's
	// record without reading the old one, which in a large store is in a block of its own.
	Bodiless families
}

// tables is the Pebble database. It has no log of its own, and changes only by
// taking in whole files. A write to its memtable would let Pebble stall a checkpoint until
// compactions have room, or keep one in memory after its log is gone.
type tables struct {
	db   *pebble.DB
	opts *pebble.Options
	fs   vfs.FS
	dir  string // the store's

	tableBytes int
	bodiless   families // as in the last mark that was staged
}

// orderedFS syncs a directory before Pebble puts a marker in it. A marker names the
// current manifest, and a power cut must not keep the marker but lose that file.
type orderedFS struct{ vfs.FS }

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		if err := syncDir(fs.FS, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

// baseLevelBytes keeps the first level below the checkpoints about as small as the keys of a few. Those
// overlap all of it, so every second checkpoint has it written again whole.
func baseLevelBytes(lim limits) int64 { return min(lim.baseBytes, max(int64(lim.tableBytes), 1<<20)) }

func tableOptions(fs vfs.FS, guard *pebbleguard.Guard, lim limits) *pebble.Options {
	opts := &pebble.Options{
		FS: orderedFS{fs}, Logger: guard, EventListener: guard.Listener(),
		FormatMajorVersion:         pebble.FormatValueSeparation,
		DisableWAL:                 true,
		MemTableSize:               256 << 10, // never written to
		CacheSize:                  lim.cacheBytes,
		MaxOpenFiles:               lim.openTables,
		LBaseMaxBytes:              baseLevelBytes(lim),
		MaxManifestFileSize:        4 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 1 },
	}
	opts.TargetFileSizes[0] = int64(lim.tableBytes / 2)
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	opts.Levels[0].BlockSize = 8 << 10
	// Notes are ciphertext.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// The loop's reads should not start background work.
	opts.Experimental.ReadSamplingMultiplier = -1
	// A file with both keys and bodies would span most of the bodies, and its compaction rewrite them.
	bodies := pebble.KeyRange{Start: []byte{bodyPrefix}, End: []byte{bodyPrefix + 1}}
	opts.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare, bodies, pebble.SpanPolicy{})
	opts.EnsureDefaults()
	return opts
}

func openTables(fs vfs.FS, dir string, guard *pebbleguard.Guard, lim limits, mustExist bool) (*tables, error) {
	opts := tableOptions(fs, guard, lim)
	opts.ErrorIfNotExists = mustExist
	db, err := guard.Open(fs.PathJoin(dir, tablesDir), opts)
	if err != nil {
		return nil, err
	}
	return &tables{db: db, opts: opts, fs: fs, dir: dir, tableBytes: lim.tableBytes}, nil
}

var errNoMark = damaged("the tables hold no checkpoint")

func (t *tables) readMark() (m mark, err error) {
	value, closer, err := t.db.Get([]byte(markKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return m, errNoMark
	} else if err != nil {
		return m, err
	}
	var later [8 + len(families{})]byte // formats 1 to 5 end before the writer
	_, err = binary.Decode(slices.Concat(value, later[:]), binary.BigEndian, &m)
	if err != nil {
		err = damaged("checkpoint: %w", err)
	}
	return m, errors.Join(err, closer.Close())
}
