package chain

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"noterelay.example/noterelay/internal/format"
)

// Anyone can list any chain in any number of accounts, and each asks whether the chain is its own.
// To read the answer copies a whole transition, so it is remembered.
const maxBindings = 1 << 14

type bindings = simplelru.LRU[boundAt, format.Hash]

type boundAt struct {
	name   format.Address
	number uint64
}

func newBindings() *bindings {
	known, _ := simplelru.NewLRU[boundAt, format.Hash](maxBindings, nil) // fails only for a size below 1
	return known
}

// BoundTo returns the id of the account that a chain's last committed transition names, given its number.
func (cs *Chains) BoundTo(name format.Address, head uint64) format.Hash {
	if c := cs.loaded[name]; c != nil {
		return c.committedHead().account
	}
	id, known := cs.bindings.Get(boundAt{name, head})
	if !known {
		id = cs.header(name, head).Account
		cs.bindings.Add(boundAt{name, head}, id)
	}
	return id
}
