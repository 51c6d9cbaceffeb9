package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"noterelay.example/noterelay/internal/files"
)

const retiringFile = "retiring"

// retire has the siblings take this node's shards. It holds across restarts.
func (c *cluster) retire() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, m := range c.members {
		if index != c.Index && !m.Retiring {
			err := files.Replace(filepath.Join(c.Data, retiringFile), nil, 0o600)
			c.retiring = c.retiring || err == nil
			signal(c.changed)
			return err
		}
	}
	return errors.New("the operator has no other node to take this one's shards; add one first")
}

func (n *node) wasRetiring() bool {
	_, err := os.Stat(filepath.Join(n.Data, retiringFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// holding returns how many shards are still on this node, and whether it has retired.
func (c *cluster) holding() (shards int, safeToStop bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.replicas, 0), c.retiring && c.replicas == 0
}
