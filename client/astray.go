package client

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Operators that resume from old disks can lose committed transitions, and others then take their numbers. A folder that
// has a lost one is astray: its ids and its debts are not the chain's, and reading on from its number would not mend them.

// reachKey holds the furthest transition that the register has read towards. A standby's is past its head.
const reachKey = "j"

// Lacks reports whether key's chain lacks a transition that was committed, given its number and hash. Only operators
// that resumed from old disks lose one. A state folder that has such a transition is then no guide to what was paid.
func (c *Client) Lacks(ctx context.Context, key Key, committed Leaf) (bool, error) {
	return c.lacks(ctx, key, committed, 0)
}

// lacks is Lacks for a chain that is known to reach a number.
func (c *Client) lacks(ctx context.Context, key Key, committed Leaf, known uint64) (bool, error) {
	if committed.Number == 0 {
		return false, nil
	}
	page, err := c.readChain(ctx, key, wire.ReadChain{Partition: key.Address(), From: committed.Number}, known)
	if err != nil {
		return false, err
	}
	return len(page.Stretch.Headers) == 0 || page.Stretch.Headers[0].Hash(c.net) != committed.Hash, nil
}

// IsAstray is Lacks for the last transition that the writer knows. A claim finds that out too, but a repeat that the folder can answer makes none.
func (w *Writer) IsAstray(ctx context.Context) (bool, error) {
	return w.client.Lacks(ctx, w.key, w.book.furthest())
}

// checkNotAstray must pass before the folder takes in more of a chain, which is known to reach number head.
func (w *Writer) checkNotAstray(ctx context.Context, head uint64) error {
	furthest := w.book.furthest()
	lacks, err := w.client.lacks(ctx, w.key, furthest, head)
	if lacks {
		return errAstray(furthest.Number)
	}
	return err
}

// stopIfAhead stops a writer whose register has more than the chain that it has just claimed.
func (w *Writer) stopIfAhead() {
	if known := w.book.register.Known(); w.core.Confirmed() && known > w.State().Number {
		w.core.Stop(errAstray(known))
	}
}

func errAstray(number uint64) error {
	return fmt.Errorf("the state folder has transition %d, which the network's chain does not: was the network restored from an old copy? Then use a new folder", number)
}

// furthest returns the last transition of which the store may hold anything. All the others lead up to it.
func (b *book) furthest() Leaf {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.reach.Number > b.last.Number {
		return b.reach
	}
	return Leaf{Number: b.last.Number, Hash: b.last.Hash}
}

// reachFor names the transition that the register is about to read up to.
func (b *book) reachFor(net *Network, h *Header) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if h.Number > b.reach.Number {
		b.reach = Leaf{Number: h.Number, Hash: h.Hash(net)}
	}
}

// putReach returns the edit that must be stored no later than anything that was read.
func (b *book) putReach() statestore.Edit {
	b.mu.Lock()
	defer b.mu.Unlock()
	return put(reachKey, b.codeReach)
}

func (b *book) codeReach(c *codec.Coder) {
	codec.Uint(c, &b.reach.Number)
	b.reach.Hash.Code(c)
}
