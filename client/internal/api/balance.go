package api

import (
	"fmt"
	"iter"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A State is a key's balances after transition Number. Writer.State has only what the chain itself holds.
// From Balance and Collect, a wallet's Balances add up its Own and its Accounts, as its last advices tell them.
// They leave out any treasury but those listed, and one payment comes from only one source.
type State struct {
	Number   uint64          `json:"number"`
	Balances ledger.Balances `json:"balances"`
	Accounts []Holding       `json:"accounts,omitempty"`
	// Own is the key's own balance, if it has any Treasuries. Those are the ones whose tellers the network file lists.
	Own        ledger.Balances `json:"own,omitempty"`
	Treasuries []format.Hash   `json:"treasuries,omitempty"`
	Dues       []money.Due     `json:"-"` // on their way from desks that have yet to sweep, and not in Balances
	// MayBeOld says that advices may be missing, as when the mailbox is full, and that the teller has not confirmed the Balances.
	MayBeOld bool `json:"may_be_old,omitempty"`
	// Unlisted says that the network file lists no tellers for a treasury that it trusts, or for one in which
	// another of the wallet's devices has recorded money. Without this mark the wallet can still have money elsewhere.
	Unlisted bool `json:"unlisted,omitempty"`
	// Unclaimed says that the operators could not record this use of a wallet. If it was the first, payers can still recall its money.
	Unclaimed bool `json:"unclaimed,omitempty"`
}

// InAccounts returns the Balances less the key's own.
func (s *State) InAccounts() ledger.Balances {
	rest := slices.Clone(s.Balances)
	for i, b := range rest {
		rest[i].Amount = b.Amount.SubWrap(s.Own.Of(b.Asset))
	}
	return rest
}

// A Holding is a wallet's account in one treasury.
type Holding struct {
	Treasury format.Hash     `json:"treasury"`
	Balances ledger.Balances `json:"balances"`
	Open     bool            `json:"open"` // until then a payer can recall its credit. It stays false only if the teller has not answered.
	Changes  uint64          `json:"-"`    // how many its Balances have. A Movement's Entry is the number of one.

	inner Age
}

// Age is the part of Holding that only the library sees.
type Age struct {
	Stale bool
}

// AgeOf returns it.
func AgeOf(v *Holding) *Age { return &v.inner }

// WithAge returns v with that part set.
func WithAge(v Holding, inner Age) Holding {
	v.inner = inner
	return v
}

func LeafOf(root *format.Root, key format.Key) (format.Leaf, error) {
	i := slices.IndexFunc(root.Leaves, func(leaf format.Leaf) bool { return leaf.Partition == key.Address() })
	if i < 0 {
		return format.Leaf{}, Invalid(fmt.Errorf("the root has no leaf for %s", key.Address()))
	}
	return root.Leaves[i], nil
}

// OpenHead returns the event of another writer's transition, but for its balances.
func OpenHead(net *format.Network, key format.Key, h *format.Header, change []byte) (*Event, error) {
	opened, err := ledger.OpenChange(net, key, h, change)
	if err != nil {
		return nil, err
	}
	public, _, _ := format.SplitChange(change) // OpenChange has read it
	e := &Event{Header: *h, Hash: h.Hash(net), Rebuilt: true, inner: Extras{Registered: opened.Registered}}
	e.inner.Keep, e.inner.Custody, e.inner.Roster, e.inner.Snapshot = public.Keep, public.Custody, public.Roster, public.Snapshot
	return e, nil
}

// Replay fills in the event's balances, from pages that hold its transition and all since its checkpoint.
func Replay(e *Event, net *format.Network, key format.Key, pages iter.Seq2[*wire.History, error], progress func(done, total uint64)) error {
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
