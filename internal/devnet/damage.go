package devnet

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/store"
)

// Pause returns once no thread of the nodes runs. A thread that waits for the disk takes its time.
func (n *Net) Pause(ctx context.Context, nodes ...Node) error {
	pids, err := signalAll(syscall.SIGSTOP, nodes)
	if err != nil {
		return err
	}
	return awaitAll(ctx, pids, frozen)
}

// Reboot takes from a node that is down what a reboot would: its write counter.
func (n Node) Reboot() error {
	config, err := nodeconf.Load(n.ConfigFile())
	if err != nil {
		return err
	}
	if config.Runtime == "" {
		return errors.New("only a node with a runtime folder of its own can be rebooted")
	}
	return os.RemoveAll(config.Resolve(config.Runtime))
}

// Wipe empties the data folder of a node that is down.
func (n Node) Wipe() error {
	return errors.Join(os.RemoveAll(n.DataDir()), os.Mkdir(n.DataDir(), 0o700))
}

// Rollback puts a copy from CopyData in the place of the data folder of a node that is down.
func (n Node) Rollback(copied string) error {
	return errors.Join(os.RemoveAll(n.DataDir()), os.Rename(copied, n.DataDir()))
}

// CopyData copies the data folder of a node that is paused or down. It links the store's tables and segments,
// in which no byte changes, to keep the freeze short.
func (n Node) CopyData(to string) error {
	from := n.DataDir()
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch ext := filepath.Ext(name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(target, 0o700)
		case entry.Name() == store.BallastFile:
			return nil
		case ext == ".sst" || ext == ".blob" || ext == store.SegmentSuffix:
			return os.Link(source, target)
		}
		return copyFile(source, target)
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	target, err := os.Create(to)
	if err == nil {
		_, err = io.Copy(target, source)
		err = errors.Join(err, target.Close())
	}
	return errors.Join(err, source.Close())
}
