package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// minGarbage is the least disk space that is worth a compaction of its own.
const minGarbage = 256 << 10

// reclaim compacts the key ranges that are at least a quarter deleted. Pebble
// compacts only under the pressure of new writes, so a store that went quiet
// would keep the end of a drained backlog for good.
func (t *tables) reclaim(ctx context.Context) error {
	for ctx.Err() == nil {
		from, to, err := t.findGarbage()
		if err != nil {
			return err
		} else if to == nil {
			return t.mergeBodies(ctx)
		}
		if err := t.compact(ctx, from, to); err != nil {
			return err
		}
	}
	return nil
}

func (t *tables) compact(ctx context.Context, from, to []byte) error {
	if err := t.db.Compact(ctx, from, to, false); err != nil && ctx.Err() == nil {
		return err
	}
	return nil
}

// mergeRun is how many small files of bodies in a row are worth merging.
const mergeRun = 16

// mergeBodies joins the small files that a quiet store's checkpoints leave in the bottom level.
// Pebble never does, and each file costs memory for as long as it lasts.
func (t *tables) mergeBodies(ctx context.Context) error {
	levels, err := t.db.SSTables()
	if err != nil {
		return err
	}
	files := levels[len(levels)-1]
	for len(files) > 0 && err == nil && ctx.Err() == nil {
		run, bytes := 0, 0
		for ; run < len(files) && bytes < t.tableBytes && t.smallBodies(&files[run]); run++ {
			bytes += int(files[run].Size)
		}
		if run >= mergeRun {
			err = t.rewrite(ctx, files[0].Smallest.UserKey, files[run-1].Largest.UserKey)
		}
		files = files[max(run, 1):]
	}
	return err
}

func (t *tables) smallBodies(file *pebble.SSTableInfo) bool {
	return file.Smallest.UserKey[0] == bodyPrefix && file.Size < uint64(t.tableBytes/8)
}

// rewrite has Pebble merge the bottom level's files from one body to another. It rewrites those only
// under something newer, so this deletes two keys that no body can have, just outside the two.
func (t *tables) rewrite(ctx context.Context, first, last []byte) error {
	from, to := first[:bodyKeySize-1], append(slices.Clone(last), 0)
	ends := stager{tables: t, dir: t.fs.PathJoin(t.dir, mergingDir), name: "ends", fileBytes: t.tableBytes}
	if err := errors.Join(t.fs.RemoveAll(ends.dir), t.fs.MkdirAll(ends.dir, 0o700)); err != nil {
		return err
	}
	if err := errors.Join(ends.delete(from, 0), ends.delete(to, 0), ends.finish()); err != nil {
		return err
	}
	held := t.db.NewSnapshot() // or the deletions, which delete nothing, would be dropped on their way down
	err := t.ingest(staged{paths: ends.paths})
	if err == nil {
		err = t.compact(ctx, from, append(to, 0))
	}
	return errors.Join(err, held.Close())
}

// findGarbage returns a range worth compacting, if there is one.
func (t *tables) findGarbage() (from, to []byte, err error) {
	levels, err := t.db.SSTables()
	if err != nil {
		return nil, nil, err
	}
	for _, table := range slices.Concat(levels[:len(levels)-1]...) {
		garbage := table.TableStats.PointDeletionsBytesEstimate
		if garbage < minGarbage {
			continue
		}
		from, to = table.Smallest.UserKey, append(slices.Clone(table.Largest.UserKey), 0)
		if size, err := t.db.EstimateDiskUsage(from, to); err != nil || size <= 4*garbage {
			return from, to, err
		}
	}
	return nil, nil, nil
}
