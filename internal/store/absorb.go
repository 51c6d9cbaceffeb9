package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// A staged layer is in table files that Pebble has not taken over yet.
type staged struct {
	paths []string
	sums  *layer // the whole value of each key that the layer adds to
}

// absorb adds a layer and its mark, atomically and durably.
func (t *tables) absorb(l *layer, m mark) error {
	files, err := t.stage(l, m)
	if err != nil {
		return err
	}
	return t.ingest(files)
}

func (t *tables) ingest(files staged) error { return t.db.Ingest(context.Background(), files.paths) }

// stage writes a layer and its mark as table files.
func (t *tables) stage(l *layer, m mark) (staged, error) {
	dir := t.fs.PathJoin(t.dir, stagingDir)
	if err := errors.Join(t.fs.RemoveAll(dir), t.fs.MkdirAll(dir, 0o700)); err != nil {
		return staged{}, err
	}
	stored, err := t.db.NewIter(nil)
	if err != nil {
		return staged{}, err
	}
	t.bodiless = t.bodiless.without(l)
	m.Bodiless = t.bodiless
	w := layerWriter{
		keys:   stager{tables: t, dir: dir, name: "keys", fileBytes: t.tableBytes},
		bodies: stager{tables: t, dir: dir, name: "bodies", fileBytes: 4 * t.tableBytes},
		stored: stored, bodiless: m.Bodiless, salt: m.Salt, next: body{round: m.Through}, sums: newLayer(),
	}
	value, err := binary.Append(nil, binary.BigEndian, m)
	if err == nil {
		err = w.keys.set([]byte(markKey), value)
	}
	var c cursor
	for c.seek(l, nil, nil); c.valid && err == nil; c.next() {
		err = w.write(c.kind, c.key, c.value)
	}
	if err := errors.Join(err, w.keys.finish(), w.bodies.finish(), stored.Close()); err != nil {
		return staged{}, err
	}
	deletions := stager{tables: t, dir: dir, name: "deletions", fileBytes: t.tableBytes}
	err = deleteBodies(&deletions, w.orphans)
	return staged{slices.Concat(w.keys.paths, w.bodies.paths, deletions.paths), w.sums}, err
}

// A layerWriter turns a layer's entries, in order, into what the tables will hold.
type layerWriter struct {
	keys, bodies stager
	stored       *pebble.Iterator // over the tables as they are
	bodiless     families
	salt         salt
	next         body
	orphans      []body // whose keys are deleted or overwritten
	sums         *layer

	key, scratch []byte
}

func (w *layerWriter) write(kind byte, name, value []byte) error {
	w.key = dataKey(w.key, name)
	if kind == kindInsert && len(value) > bodyOver {
		return w.insertBody(value)
	}
	if kind == kindInsert || kind == kindPut && w.bodiless.has(familyOf(w.key)) {
		return w.keys.set(w.key, value)
	}
	old, err := stepTo(w.stored, w.key)
	if err != nil {
		return err
	}
	if b, found := bodyAt(old, w.salt); found {
		w.orphans = append(w.orphans, b)
	}
	switch {
	case kind == kindDelete && old == nil:
		return nil
	case kind == kindDelete:
		return w.keys.delete(w.key, len(old))
	case kind == kindAdd:
		w.scratch = kv.Sum(w.scratch[:0], old, value)
		value = w.scratch
		w.sums.apply(kindPut, name, value)
	}
	return w.keys.set(w.key, value)
}

func (w *layerWriter) insertBody(value []byte) error {
	b := w.next
	b.size = uint32(len(value))
	w.next.index++
	w.scratch = b.appendKey(w.scratch[:0])
	if err := w.bodies.set(w.scratch, value); err != nil {
		return err
	}
	w.scratch = b.pointer(w.scratch, w.salt)
	return w.keys.set(w.key, w.scratch)
}

// A stager writes ascending keys into table files.
type stager struct {
	tables    *tables
	dir, name string
	fileBytes int

	paths  []string
	out    *sstable.Writer
	family byte
	size   int
}

func (w *stager) set(key, value []byte) error {
	if err := w.makeRoom(key, len(value)); err != nil {
		return err
	}
	return w.out.Set(key, value)
}

// delete writes a deletion that says how many bytes it frees. Without that, Pebble guesses from
// the average size of a value, and large notes among small keys would stay on the disk.
func (w *stager) delete(key []byte, valueSize int) error {
	if err := w.makeRoom(key, 0); err != nil {
		return err
	}
	deletion := pebble.MakeInternalKey(key, 0, pebble.InternalKeyKindDeleteSized)
	return w.out.Raw().Add(deletion, binary.AppendUvarint(nil, uint64(len(key)+valueSize)), false)
}

// makeRoom starts a file if the key needs one. Keys that differ in their first
// byte go to different files, so that each family is compacted at its own pace.
func (w *stager) makeRoom(key []byte, valueSize int) error {
	family := familyOf(key)
	if w.out == nil || w.size >= w.fileBytes || family != w.family && w.size >= w.fileBytes/32 {
		if err := w.start(); err != nil {
			return err
		}
	}
	w.family, w.size = family, w.size+len(key)+valueSize
	return nil
}

func (w *stager) start() error {
	if err := w.finish(); err != nil {
		return err
	}
	t := w.tables
	path := t.fs.PathJoin(w.dir, fmt.Sprintf("%s-%d.sst", w.name, len(w.paths)))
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
