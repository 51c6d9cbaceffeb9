package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
)

// lockName is in the network's folder, and in each node's. The nodes' locks are taken first.
const lockName = ".lock"

// change runs one start or stop of these nodes at a time, and then updates nodes.json.
// Other nodes do not wait for it: on a crowded machine a process takes seconds to start or to end.
func (n *Net) change(ctx context.Context, nodes []Node, do func() error) error {
	inOrder := slices.SortedFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(a.Dir, b.Dir) })
	for _, node := range slices.Compact(inOrder) {
		unlock, err := lock(ctx, filepath.Join(node.Dir, lockName))
		if err != nil {
			return err
		}
		defer unlock()
	}
	err := do()
	return errors.Join(err, n.alone(context.WithoutCancel(ctx), n.writeListing))
}

// alone runs a step that concerns the whole folder.
func (n *Net) alone(ctx context.Context, do func() error) error {
	unlock, err := lock(ctx, n.path(lockName))
	if err != nil {
		return err
	}
	defer unlock()
	return do()
}

func lock(ctx context.Context, path string) (unlock func(), err error) {
	file := flock.New(path)
	if _, err := file.TryLockContext(ctx, pollEvery); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return func() { _ = file.Unlock() }, nil
}
