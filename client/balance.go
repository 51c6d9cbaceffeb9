package client

import (
	"context"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A State is a partition's balances after transition Number.
type State struct {
	Number   uint64   `json:"number"`
	Balances Balances `json:"balances"`
}

// Balance reads key's committed state from the operators. It does not disturb a running writer.
func (c *Client) Balance(ctx context.Context, key Key) (State, error) {
	e, err := c.rebuild(ctx, key, 0, nil)
	if err != nil {
		return State{}, err
	}
	return State{e.Number, e.Balances}, nil
}

// Disclose opens the sub-root of key's leaf in root, for an auditor.
func (c *Client) Disclose(ctx context.Context, key Key, root *Root) (*Disclosure, error) {
	i := slices.IndexFunc(root.Leaves, func(leaf Leaf) bool { return leaf.Partition == key.Address() })
	if i < 0 {
		return nil, invalid(fmt.Errorf("the root has no leaf for %s", key.Address()))
	}
	if root.Leaves[i].Number == 0 {
		return &Disclosure{Partition: key.Address()}, nil
	}
	e, err := c.rebuild(ctx, key, root.Leaves[i].Number, nil)
	if err != nil {
		return nil, err
	}
	return ledger.Disclose(c.net, key, &e.Header, e.Balances), nil
}

// rebuild returns key's header and balances after a transition, or for 0 the last, from the key alone.
func (c *Client) rebuild(ctx context.Context, key Key, number uint64, progress func(done, total uint64)) (*Event, error) {
	request := wire.ReadChain{Partition: key.Address(), From: number, Changes: true}
	page, err := c.readChain(ctx, key, request, number)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return &Event{Header: Header{Partition: key.Address()}}, err
	}
	target := page.Stretch.Headers[0]
	last, err := ledger.OpenChange(c.net, key, &target, page.Changes[0])
	if err != nil {
		return nil, err
	}
	public, _, _ := format.SplitChange(page.Changes[0]) // OpenChange has read it
	e := &Event{Header: target, Hash: target.Hash(c.net), Rebuilt: true, registered: last.Registered, keep: public.Keep, custody: public.Custody, roster: public.Roster}
	pages := func(yield func(*wire.History, error) bool) { yield(page, nil) }
	request.From = max(target.Checkpoint, 1)
	if request.From < target.Number {
		pages = c.walk(ctx, key, request, target.Number)
	}
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= target.Number; i++ {
			if err := e.Balances.Apply(c.net, key, &page.Stretch.Headers[i], page.Changes[i]); err != nil {
				return nil, err
			}
		}
		if progress != nil {
			progress(min(page.Stretch.Headers[len(page.Changes)-1].Number, target.Number)-request.From+1, target.Number-request.From+1)
		}
	}
	if ledger.Disclose(c.net, key, &target, e.Balances).SubRoot(c.net) != target.SubRoot {
		return nil, fmt.Errorf("transition %d: %w: the balances do not match its sub-root", target.Number, ledger.ErrUnreadable)
	}
	return e, nil
}
