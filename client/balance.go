package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// A State is a key's balances after transition Number. Writer.State has only what the chain itself holds.
// From Balance and Collect, a wallet's Balances include its Accounts, as its last advices tell them.
type State struct {
	Number   uint64    `json:"number"`
	Balances Balances  `json:"balances"`
	Accounts []Holding `json:"accounts,omitempty"`
	Dues     []Due     `json:"-"` // on their way from desks that have yet to sweep, and not in Balances
	// MayBeOld says that advices may be missing, as when the mailbox is full, and that the teller has not confirmed the Balances.
	MayBeOld bool `json:"may_be_old,omitempty"`
	// Unlisted says that the Balances leave out money in a treasury whose tellers the network file does not list. Anyone can found one.
	Unlisted bool `json:"unlisted,omitempty"`
	// Unclaimed says that the operators could not record this use of a wallet. If it was the first, payers can still recall its money.
	Unclaimed bool `json:"unclaimed,omitempty"`
}

// A Holding is a wallet's account in one treasury.
type Holding struct {
	Treasury Hash     `json:"treasury"`
	Balances Balances `json:"balances"`
	Open     bool     `json:"open"` // until then a payer can recall its credit. It stays false only if the teller has not answered.
	Changes  uint64   `json:"-"`    // how many its Balances have. A Movement's Entry is the number of one.

	stale bool
}

// Balance reads what key has from the operators, and opens a wallet's accounts. It makes no transition, and does not disturb a running writer.
func (c *Client) Balance(ctx context.Context, key Key) (State, error) {
	e, err := c.rebuild(ctx, key, 0, nil)
	if err != nil {
		return State{}, err
	}
	unlisted := false
	if e.Account == (Hash{}) && c.mayMissAccounts(isNothing(e.Balances)) {
		unlisted, err = c.checkAccountsListed(ctx, key)
		if err != nil {
			return State{}, err
		}
	}
	if e.Account != (Hash{}) || len(c.treasuries()) == 0 {
		return State{Number: e.Number, Balances: e.Balances, Unlisted: unlisted}, nil
	}
	w := wallet{client: c, key: key, seals: lazyOpener(c.net, key), purse: newPurse()}
	state, g, err := w.survey(ctx, skimBytes, e.Number)
	if err == nil {
		state.Unclaimed = w.showUse(ctx)
	}
	for i := range g.fresh {
		if a := g.fresh[i].Advice; a != nil && (a.Event == slip.Paid || a.Event == slip.TakenBack) {
			_ = state.Balances.Credit(a.Asset, 0) // to list what was just spent, if there is room
		}
	}
	return state, err
}

// Disclose opens the sub-root of key's leaf in root, for an auditor.
func (c *Client) Disclose(ctx context.Context, key Key, root *Root) (*Disclosure, error) {
	leaf, err := leafOf(root, key)
	if err != nil {
		return nil, err
	}
	if leaf.Number == 0 {
		return &Disclosure{Partition: key.Address()}, nil
	}
	e, err := c.rebuild(ctx, key, leaf.Number, nil)
	if err != nil {
		return nil, err
	}
	return ledger.Disclose(c.net, key, &e.Header, e.Balances), nil
}

func leafOf(root *Root, key Key) (Leaf, error) {
	i := slices.IndexFunc(root.Leaves, func(leaf Leaf) bool { return leaf.Partition == key.Address() })
	if i < 0 {
		return Leaf{}, invalid(fmt.Errorf("the root has no leaf for %s", key.Address()))
	}
	return root.Leaves[i], nil
}

// rebuild returns key's header and balances after a transition, or for 0 the last, from the key alone.
func (c *Client) rebuild(ctx context.Context, key Key, number uint64, progress func(done, total uint64)) (*Event, error) {
	request := wire.ReadChain{Partition: key.Address(), From: number, Changes: true}
	page, err := c.readChain(ctx, key, request, number)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return &Event{Header: Header{Partition: key.Address()}}, err
	}
	e, err := openHead(c.net, key, &page.Stretch.Headers[0], page.Changes[0])
	if err != nil {
		return nil, err
	}
	pages := func(yield func(*wire.History, error) bool) { yield(page, nil) }
	request.From = max(e.Checkpoint, 1)
	if request.From < e.Number {
		pages = c.walk(ctx, key, request, e.Number)
	}
	if err := e.replay(c.net, key, pages, progress); err != nil {
		return nil, err
	}
	return e, nil
}

// openHead returns the event of another writer's transition, but for its balances.
func openHead(net *Network, key Key, h *Header, change []byte) (*Event, error) {
	opened, err := ledger.OpenChange(net, key, h, change)
	if err != nil {
		return nil, err
	}
	public, _, _ := format.SplitChange(change) // OpenChange has read it
	e := &Event{Header: *h, Hash: h.Hash(net), Rebuilt: true, registered: opened.Registered}
	e.keep, e.custody, e.roster, e.snapshot = public.Keep, public.Custody, public.Roster, public.Snapshot
	return e, nil
}

// replay fills in the event's balances, from pages that hold its transition and all since its checkpoint.
func (e *Event) replay(net *Network, key Key, pages iter.Seq2[*wire.History, error], progress func(done, total uint64)) error {
	from := max(e.Checkpoint, 1)
	for page, err := range pages {
		if err != nil {
			return err
		}
		for i, change := range page.Changes {
			if h := &page.Stretch.Headers[i]; from <= h.Number && h.Number <= e.Number {
				if err := e.Balances.Apply(net, key, h, change); err != nil {
					return err
				}
			}
		}
		if progress != nil {
			progress(min(page.Stretch.Headers[len(page.Changes)-1].Number, e.Number)-from+1, e.Number-from+1)
		}
	}
	if ledger.Disclose(net, key, &e.Header, e.Balances).SubRoot(net) != e.SubRoot {
		return fmt.Errorf("transition %d: %w: the balances do not match its sub-root", e.Number, ledger.ErrUnreadable)
	}
	return nil
}
