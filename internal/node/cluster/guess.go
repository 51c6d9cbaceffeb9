package cluster

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/protocol"
)

// A node with no layout of an operator looks for it at node 0, which may have retired. An empty node may need an answer from
// every operator before it claims, so two of them would wait for each other. So a node offers itself for the shards
// of which it knows no holder. Like any layout, that says only whom to ask.

func (c *Cluster) offerGuess(to wire.NodeID) {
	c.mu.Lock()
	table := slices.Clone(c.planner.Table)
	c.mu.Unlock()
	guess, gaps := layout{Homes: table.Homes()}, false
	for shard, held := range table {
		if held.Epoch == 0 {
			guess.Homes[shard], gaps = c.Self.Index, true
		}
	}
	if gaps && c.Gossip != "" {
		c.peers.Notify(to, peer.TopicGuessedLayout, codec.Encode(&guess))
	}
}

// onGuessedLayout takes a guess for want of a layout. The question stays open, so the operator's other nodes are asked too.
func (c *Cluster) onGuessedLayout(from wire.NodeID, data []byte) {
	var guess layout
	if from.Operator == c.Self.Operator || codec.Decode(data, &guess) != nil || len(guess.Homes) != c.Network.Shards {
		return
	}
	c.directory.mu.Lock()
	c.directory.operators[from.Operator].noteGuess(from.Index)
	c.directory.mu.Unlock()
	c.loops.Post(func(core *protocol.Core) {
		if !c.directory.knowsBetter(from) {
			core.SetHomes(from.Operator, guess.Homes)
		}
	})
}

func (d *directory) knowsBetter(than wire.NodeID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := &d.operators[than.Operator]
	return f.homes != nil || f.informant != nil && *f.informant != than.Index
}

func (f *foreign) noteGuess(from uint32) {
	if f.unanswered > 0 {
		f.contact, f.guessed = from, true
	}
}

// turnTo replaces the contact, unless that still sends guesses. Status asks it too, and the other may be a seed that is down.
func (f *foreign) turnTo(other uint32) {
	if !f.guessed {
		f.contact = other
	}
	f.guessed = false
}
