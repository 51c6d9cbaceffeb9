package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pebbleguard"
)

const (
	tablesDir  = "tables"
	stagingDir = "staging" // table files that Pebble has not taken over yet

	// In Pebble, the map's keys follow dataPrefix, and the mark sorts before them.
	markKey    = "c"
	dataPrefix = 'k'
)

func dataKey(buf, key []byte) []byte { return append(append(buf[:0], dataPrefix), key...) }

// familyOf returns the first byte of the map's key in a Pebble key.
func familyOf(key []byte) byte { return key[min(1, len(key)-1)] }

// A mark says where the tables end and the log takes over.
type mark struct {
	Salt    salt
	Through uint64 // the tables hold the rounds up to this one,
	Needs   uint64 // except for keys that the rounds up to this one delete
}

// tables is the Pebble database. It has no log of its own, and changes only by
// taking in a whole layer at once.
type tables struct {
	db   *pebble.DB
	opts *pebble.Options
	fs   vfs.FS
	dir  string // the store's

	tableBytes int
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

func tableOptions(fs vfs.FS, guard *pebbleguard.Guard, lim limits) *pebble.Options {
	opts := &pebble.Options{
		FS: orderedFS{fs}, Logger: guard, EventListener: guard.Listener(),
		FormatMajorVersion:         pebble.FormatValueSeparation,
		DisableWAL:                 true,
		MemTableSize:               256 << 10, // never written to
		CacheSize:                  lim.cacheBytes,
		MaxOpenFiles:               lim.openTables,
		LBaseMaxBytes:              lim.baseBytes,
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
	_, err = binary.Decode(value, binary.BigEndian, &m)
	if err != nil {
		err = damaged("checkpoint: %w", err)
	}
	return m, errors.Join(err, closer.Close())
}

// absorb adds a layer and its mark, atomically and durably.
func (t *tables) absorb(l *layer, m mark) error {
	dir := t.fs.PathJoin(t.dir, stagingDir)
	if err := errors.Join(t.fs.RemoveAll(dir), t.fs.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	stored, err := t.db.NewIter(nil)
	if err != nil {
		return err
	}
	w := stager{tables: t, dir: dir, stored: stored}
	value, err := binary.Append(nil, binary.BigEndian, m)
	if err == nil {
		err = w.add([]byte(markKey), value)
	}
	var key []byte
	var c cursor
	for c.seek(l, nil, nil); c.valid && err == nil; c.next() {
		key = dataKey(key, c.key)
		err = w.add(key, c.value)
	}
	if err := errors.Join(err, w.finish(), stored.Close()); err != nil {
		return err
	}
	return t.db.Ingest(context.Background(), w.paths)
}

// A stager writes ascending keys into table files.
type stager struct {
	tables *tables
	dir    string
	paths  []string
	stored *pebble.Iterator // over the tables as they are
	out    *sstable.Writer
	family byte
	size   int
}

// add writes a key, or its deletion if value is nil. Keys that differ in their first
// byte go to different files, so that each family is compacted at its own pace.
func (w *stager) add(key, value []byte) error {
	family := familyOf(key)
	if w.out == nil || w.size >= w.tables.tableBytes || family != w.family && w.size >= w.tables.tableBytes/32 {
		if err := w.start(); err != nil {
			return err
		}
	}
	w.family, w.size = family, w.size+len(key)+len(value)
	if value == nil {
		return w.delete(key)
	}
	return w.out.Set(key, value)
}

// delete writes a deletion that says how many bytes it frees. Without that, Pebble guesses from
// the average size of a value, and large notes among small keys would stay on the disk.
func (w *stager) delete(key []byte) error {
	freed := len(key)
	if w.stored.SeekGE(key) && bytes.Equal(w.stored.Key(), key) {
		value := w.stored.LazyValue()
		freed += value.Len()
	}
	if err := w.stored.Error(); err != nil {
		return err
	}
	deletion := pebble.MakeInternalKey(key, 0, pebble.InternalKeyKindDeleteSized)
	return w.out.Raw().Add(deletion, binary.AppendUvarint(nil, uint64(freed)), false)
}

func (w *stager) start() error {
	if err := w.finish(); err != nil {
		return err
	}
	t := w.tables
	path := t.fs.PathJoin(w.dir, fmt.Sprintf("%d.sst", len(w.paths)))
	f, err := t.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writing out in small steps keeps the log's syncs from queueing behind a whole file.
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: t.opts.BytesPerSync})
	w.out = sstable.NewWriter(objstorageprovider.NewFileWritable(f), t.opts.MakeWriterOptions(0, t.db.TableFormat()))
	w.paths, w.size = append(w.paths, path), 0
	return nil
}

func (w *stager) finish() error {
	out := w.out
	w.out = nil
	if out == nil {
		return nil
	}
	return out.Close()
}
