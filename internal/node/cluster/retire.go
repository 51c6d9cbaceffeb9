package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"noterelay.example/noterelay/internal/files"
)

const (
	retiringFile = "retiring"
	retiredFile  = "retired" // it has handed over all
)

// ErrRetired ends a node that has retired. An earlier release may have given its number to another, for whose disk its empty one would pass.
var ErrRetired = errors.New("this node has retired")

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

// CheckRetired returns ErrRetired if no node may start on a data folder.
func CheckRetired(data string) error {
	path := filepath.Join(data, retiredFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: keep it stopped, and disable its service. "+
		"If it is still needed, and no other machine has been given that index, delete %s and start it again", ErrRetired, path)
}

// saveRetirement makes the end of a retirement durable. Only then may the card tell of it, since the siblings then forget the node.
func (g *siblings) saveRetirement() error {
	g.mu.Lock()
	due := g.planner.Retired && !g.final
	g.mu.Unlock()
	if !due {
		return nil
	}
	if err := files.Replace(filepath.Join(g.Data, retiredFile), nil, 0o600); err != nil {
		return fmt.Errorf("save that this node has retired: %w", err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.final = true
	return nil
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
