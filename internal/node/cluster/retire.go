package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/protocol"
)

const (
	retiringFile = "retiring"
	retiredFile  = "retired" // it has handed over all

	// retiringText tells this release's file from the empty one of the earlier releases.
	retiringText = "The file 'retired' will say when this node has handed over all.\n"
)

// ErrRetired ends a node that has retired. An earlier release may have given its number to another, for whose disk its empty one would pass.
var ErrRetired = errors.New("this node has retired")

// Retire has the siblings take this node's shards. It holds across restarts.
func (c *Cluster) Retire() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, m := range c.members {
		if !c.isOwn(index) && !m.Retiring {
			err := c.saveRetiring()
			c.retiring = c.retiring || err == nil
			c.changed.Raise()
			return err
		}
	}
	return errors.New("the operator has no other node to take this one's shards; add one first")
}

func (c Config) saveRetiring() error {
	return files.Replace(filepath.Join(c.Data, retiringFile), []byte(retiringText), 0o600)
}

// resumeRetirement takes over a retirement that an earlier release began. Those did not record its end, and gave the number
// to the next node. So a disk that they have emptied has retired: only it can tell that it is not that node's disk.
func (c *Cluster) resumeRetirement(ctx context.Context) error {
	switch text, err := os.ReadFile(filepath.Join(c.Data, retiringFile)); {
	case errors.Is(err, fs.ErrNotExist), len(text) > 0:
		return nil
	case err != nil:
		return err
	}
	var replicas int
	if !c.loops[0].Do(ctx, func(core *protocol.Core) { replicas = len(slices.Collect(core.Shards)) }) {
		return ctx.Err()
	}
	if replicas > 0 {
		return c.saveRetiring()
	}
	if err := files.Replace(filepath.Join(c.Data, retiredFile), nil, 0o600); err != nil {
		return err
	}
	return errors.Join(c.saveRetiring(), CheckRetired(c.Data))
}

func (c Config) wasRetiring() bool {
	_, err := os.Stat(filepath.Join(c.Data, retiringFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// CheckRetired returns ErrRetired if no node may start on a data folder.
func CheckRetired(data string) error {
	path := filepath.Join(data, retiredFile)
	return ifMarked(path, fmt.Errorf("%w: keep it stopped, and disable its service. "+
		"If it is still needed, and no other machine has been given that index, delete %s and %s, and start it again",
		ErrRetired, path, filepath.Join(data, retiringFile)))
}

// ifMarked returns why if a file exists.
func ifMarked(path string, why error) error {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, why)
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
	for _, index := range g.liveNodes() {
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
