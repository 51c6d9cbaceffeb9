package statestore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagedFolder holds the tables that are not yet the database's. Each opening empties it.
const stagedFolder = "staged"

// Stage writes the edits as a table, which then joins the database without passing through its log or its memory.
func (f *folder) Stage(sorted []Edit) (apply func() error, err error) {
	name := filepath.Join(f.dir, stagedFolder, fmt.Sprint(f.staged.Add(1)))
	// The tally's term has a table of its own. The edits' table would otherwise overlap all that sorts before them.
	edits, terms, term := name+".sst", name+"-term.sst", rand.Uint64()
	err = f.use(func(db *pebble.DB) error {
		return f.guard.Fail(errors.Join(
			f.writeTable(edits, db.TableFormat(), func(table *sstable.Writer) error { return addEdits(table, sorted) }),
			f.writeTable(terms, db.TableFormat(), func(table *sstable.Writer) error { return table.Merge([]byte(tableTermsKey), encodeTerm(term)) })))
	})
	ingest := func() error {
		return f.use(func(db *pebble.DB) error {
			return f.guarded(func() error { return db.Ingest(context.Background(), []string{terms, edits}) })
		})
	}
	return func() error { return f.tallyTable(term, ingest) }, err
}

func (f *folder) Merge() error {
	return f.use(func(db *pebble.DB) error {
		return f.guarded(func() error { return db.Compact(context.Background(), []byte{}, []byte{0xff}, false) })
	})
}

func (f *folder) writeTable(path string, format sstable.TableFormat, fill func(*sstable.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	options := f.options(f.fs)
	options.EnsureDefaults()
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, format))
	return errors.Join(fill(table), table.Close())
}

func addEdits(table *sstable.Writer, sorted []Edit) (err error) {
	for i := 0; i < len(sorted) && err == nil; i++ {
		if e := &sorted[i]; e.Value != nil {
			err = table.Set([]byte(e.Key), e.Value)
		} else {
			err = table.Delete([]byte(e.Key))
		}
	}
	return err
}
