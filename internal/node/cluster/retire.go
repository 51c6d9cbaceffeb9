package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"noterelay.example/noterelay/internal/files"
)

const retiringFile = "retiring"

// Retire has the siblings take this node's shards. It holds across restarts.
func (c *Cluster) Retire() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, m := range c.members {
		if index != c.Self.Index && !m.Retiring {
			err := files.Replace(filepath.Join(c.Data, retiringFile), nil, 0o600)
			c.retiring = c.retiring || err == nil
			c.changed.Raise()
			return err
		}
	}
	return errors.New("the operator has no other node to take this one's shards; add one first")
}

func (c Config) wasRetiring() bool {
	_, err := os.Stat(filepath.Join(c.Data, retiringFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// announceRetirement spreads this node's card when that changes.
// The last one goes to each sibling at once, since the node may be switched off before gossip would bring it.
func (g *siblings) announceRetirement() {
	card := *g.card()
	if !card.Retiring || card == g.announced {
		return
	}
	g.announced = card
	list := g.list.Load()
	_ = list.UpdateNode(time.Nanosecond) // it times out at once, and the news goes on spreading
	if card.Emptied {
		_, _ = list.Join(g.liveSiblings()) // one that does not answer goes on waiting for this node, which is safe
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.released = card.Emptied
}

func (g *siblings) liveSiblings() (addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for index := range g.members {
		if index != g.Self.Index {
			addresses = append(addresses, g.known[index])
		}
	}
	return addresses
}

// Holding returns how many shards are still on this node, and whether it has retired.
func (c *Cluster) Holding() (shards int, safeToStop bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.replicas, 0), c.released && c.replicas == 0
}

// Retiring reports whether the node is giving up its shards.
func (c *Cluster) Retiring() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.retiring
}
