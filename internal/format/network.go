package format

import (
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// An Operator is one organisation's public card.
type Operator struct {
	Name  string
	Key   Address
	Seeds []string // host:port of some of its nodes; not part of the network's identity
	Web   []string // ws:// or wss:// URLs for browsers; nor are these
}

// A Network is a fixed number of seats, each held by one operator. It is safe for concurrent
// use. It learns of handovers and remembers verified signatures, so a process should share one.
type Network struct {
	ID     Hash // of the name, the shard count and the founders' keys
	Name   string
	Shards int
	// Operators lists the founders, by seat. Seat and Seats return who holds the seats now.
	Operators []Operator
	// Trusted lists the ids of the accounts whose desks' payments wallets credit. It is not part of the network's identity.
	Trusted []Hash
	// Tellers lists those accounts' tellers, in order, since a wallet may not read a roster.
	Tellers map[Hash][]Address
	// Gateways lists the host:ports that clients try before the seeds, by the operator's key, with which they lapse.
	Gateways map[Address][]string
	Scheme

	seats  *seats
	rounds *lateCache[roundCache]
}

// NewNetwork checks a network's description and derives its id.
func NewNetwork(name string, shards int, operators []Operator) (*Network, error) {
	if len(operators) < 1 || len(operators) > MaxOperators {
		return nil, fmt.Errorf("a network has 1 to %d operators, not %d", MaxOperators, len(operators))
	}
	if shards < 1 || shards > MaxShards {
		return nil, fmt.Errorf("a network has 1 to %d shards, not %d", MaxShards, shards)
	}
	var keys []Address
	for i, op := range operators {
		if first := slices.Index(keys, op.Key); first >= 0 {
			return nil, fmt.Errorf("operators %d and %d have the same key", first, i)
		}
		keys = append(keys, op.Key)
	}
	n := &Network{Name: name, Shards: shards, Operators: operators, Gateways: map[Address][]string{}, Scheme: newZIP215(), seats: foundSeats(operators), rounds: new(lateCache[roundCache])}
	count := uint32(shards)
	n.ID = n.Digest("network", func(c *codec.Coder) {
		c.Text(&name, len(name))
		codec.Uint(c, &count)
		codec.List(c, &keys, MaxOperators)
	})
	return n, nil
}

// Majority is how many operators make a quorum.
func (n *Network) Majority() int { return len(n.Operators)/2 + 1 }

var errNoSuchOperator = errors.New("signed by an operator that is not in this network")
