package statestore

import (
	"context"
	"errors"
	"fmt"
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
	path := filepath.Join(f.dir, stagedFolder, fmt.Sprint(f.staged.Add(1), ".sst"))
	err = f.use(func(db *pebble.DB) error { return f.guard.Fail(f.writeTable(path, db.TableFormat(), sorted)) })
	return func() error {
		return f.use(func(db *pebble.DB) error {
			return f.guarded(func() error { return db.Ingest(context.Background(), []string{path}) })
		})
	}, err
}

func (f *folder) writeTable(path string, format sstable.TableFormat, sorted []Edit) error {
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
	for i := 0; i < len(sorted) && err == nil; i++ {
		if e := &sorted[i]; e.Value != nil {
			err = table.Set([]byte(e.Key), e.Value)
		} else {
			err = table.Delete([]byte(e.Key))
		}
	}
	return errors.Join(err, table.Close())
}
