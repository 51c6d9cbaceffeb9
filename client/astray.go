package client

import (
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// Operators that resume from old disks can lose committed transitions, and others then take their numbers. A folder that
// has a lost one is astray: its ids and its debts are not the chain's, and reading on from its number would not mend them.

// Lacks reports whether key's chain lacks a transition that was committed, given its number and hash. Only operators
// that resumed from old disks lose one. A state folder that has such a transition is then no guide to what was paid.
func (c *Client) Lacks(ctx context.Context, key Key, committed Leaf) (bool, error) {
	return c.lacks(ctx, key, committed, 0)
}

// lacks is Lacks for a chain that is known to reach a number.
func (c *Client) lacks(ctx context.Context, key Key, committed Leaf, known uint64) (bool, error) {
	committed.Partition = key.Address()
	return c.chainLacks(ctx, key, committed, known)
}

// chainLacks is lacks for any chain whose headers key may read.
func (c *Client) chainLacks(ctx context.Context, key Key, committed Leaf, known uint64) (bool, error) {
	if committed.Number == 0 {
		return false, nil
	}
	page, err := c.readChain(ctx, key, wire.ReadChain{Partition: committed.Partition, From: committed.Number}, known)
	if err != nil {
		return false, err
	}
	return len(page.Stretch.Headers) == 0 || page.Stretch.Headers[0].Hash(c.net) != committed.Hash, nil
}

// checkNotAstray must pass before the folder answers a repeat, or takes in more of a chain. That is known to reach number head.
func (w *Writer) checkNotAstray(ctx context.Context, head uint64) error {
	if err := w.findReach(ctx); err != nil {
		return err
	}
	return w.client.checkFurthest(ctx, w.key, w.book, head)
}

func (c *Client) checkFurthest(ctx context.Context, key Key, b *book, head uint64) error {
	furthest := b.furthest()
	lacks, err := c.lacks(ctx, key, furthest, head)
	if lacks {
		return writer.Astray(furthest.Number)
	}
	return err
}

// findReach finds the hash that an earlier release did not store of what it read past the folder's head.
// A chain loses its end, so one that has the last payment and the last refusal of that part has them all.
func (w *Writer) findReach(ctx context.Context) error {
	known := w.recheck.end
	if known <= w.book.furthest().Number {
		return nil
	}
	if err := w.client.checkFurthest(ctx, w.key, w.book, 0); err != nil {
		return err
	}
	for _, payout := range w.recheck.last {
		if err := w.checkListed(ctx, &payout); err != nil {
			return err
		}
	}
	header, _, err := w.readCommitted(ctx, known)
	if err == nil {
		w.book.reachFor(w.client.net, header)
	}
	return err
}

// lastUnhashed returns the last payment and the last refusal that were inherited past the furthest transition, if any.
func (b *book) lastUnhashed() ([]ledger.PastPayout, error) {
	hashed := b.furthest().Number
	if b.register.Known() <= hashed {
		return nil, nil
	}
	last := map[bool]ledger.PastPayout{} // by whether it refuses
	err := layout.Scan(b.store, layout.PayoutPrefix, func(_ string, value []byte) error {
		var payout ledger.PastPayout
		err := layout.Decode(value, payout.Code)
		if payout.Number > max(hashed, last[payout.Refuses()].Number) {
			last[payout.Refuses()] = payout
		}
		return err
	})
	return slices.Collect(maps.Values(last)), err
}

// checkListed fails unless a payout is in the transition that it names.
func (w *Writer) checkListed(ctx context.Context, payout *ledger.PastPayout) error {
	header, sealed, err := w.readCommitted(ctx, payout.Number)
	if err != nil {
		return err
	}
	change, err := ledger.OpenChange(w.client.net, w.key, header, sealed)
	if err != nil && !spoiled(w.key, err) {
		return err
	}
	listed := slices.ContainsFunc(change.Payouts, func(p ledger.Payout) bool { return p.Key == payout.Key && p.Note == payout.Note })
	// The first release listed none, and only a wallet's snapshot tells of those.
	unlisted := !change.Registered && len(change.Payouts) == 0 && header.PaidHash != format.PaidHash(w.client.net, nil)
	if listed || unlisted && header.Account == (Hash{}) {
		return nil
	}
	return writer.Astray(payout.Number)
}

// readCommitted reads the transition with a number that the folder has seen committed.
func (w *Writer) readCommitted(ctx context.Context, number uint64) (header *Header, change []byte, err error) {
	page, err := w.client.readChain(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: number, Changes: true}, 0)
	switch {
	case err != nil:
		return nil, nil, err
	case len(page.Stretch.Headers) == 0:
		return nil, nil, writer.Astray(number)
	}
	return &page.Stretch.Headers[0], page.Changes[0], nil
}

// stopIfAhead keeps a writer from writing if its register has more than the chain that it has just claimed.
// Prepare may have read a newer writer's transitions since the claim. Only a second claim tells that from a loss.
func (w *Writer) stopIfAhead() {
	switch known := w.book.register.Known(); {
	case !w.core.Confirmed() || known <= w.State().Number:
	case w.wasAhead:
		w.core.Stop(writer.Astray(known))
	default:
		w.wasAhead = true
		w.core.ClaimAgain()
	}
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
	return layout.Put(layout.ReachKey, b.codeReach)
}

func (b *book) codeReach(c *codec.Coder) {
	codec.Uint(c, &b.reach.Number)
	b.reach.Hash.Code(c)
}
