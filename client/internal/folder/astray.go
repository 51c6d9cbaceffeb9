package folder

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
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
func Lacks(ctx context.Context, c *remote.Conn, key format.Key, committed format.Leaf) (bool, error) {
	return lacks(ctx, c, key, committed, 0)
}

// lacks is Lacks for a chain that is known to reach a number.
func lacks(ctx context.Context, c *remote.Conn, key format.Key, committed format.Leaf, known uint64) (bool, error) {
	committed.Partition = key.Address()
	return ChainLacks(ctx, c, key, committed, known)
}

// ChainLacks is lacks for any chain whose headers key may read.
func ChainLacks(ctx context.Context, c *remote.Conn, key format.Key, committed format.Leaf, known uint64) (bool, error) {
	if committed.Number == 0 {
		return false, nil
	}
	page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: committed.Partition, From: committed.Number}, known)
	if err != nil {
		return false, err
	}
	return len(page.Stretch.Headers) == 0 || page.Stretch.Headers[0].Hash(c.Net) != committed.Hash, nil
}

func CheckFurthest(ctx context.Context, c *remote.Conn, key format.Key, b *Book, head uint64) error {
	furthest := b.Furthest()
	lacks, err := lacks(ctx, c, key, furthest, head)
	if lacks {
		return writer.Astray(furthest.Number)
	}
	return err
}

// SetAsideIfAstray is SetStateAside for a folder that has a lost transition. For any other, or one that is in use, it returns "".
func SetAsideIfAstray(ctx context.Context, c *remote.Conn, key format.Key, state string) (string, error) {
	if state == "" {
		return "", nil
	}
	// A waiting desk and the command that reconciles it come here at once. The folder's own lock would move with it.
	turn := flock.New(c.StorePath(state, key, "SETTING-ASIDE"))
	if _, err := turn.TryLockContext(ctx, 5*time.Millisecond); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	aside, err := setAsideIfAstray(ctx, c, key, state)
	return aside, errors.Join(err, turn.Unlock())
}

func setAsideIfAstray(ctx context.Context, c *remote.Conn, key format.Key, state string) (string, error) {
	records, err := OpenRecords(ctx, c, key, state)
	if err != nil {
		return "", err
	}
	err = errors.Join(CheckFurthest(ctx, c, key, records.Book, 0), records.Close())
	if !errors.Is(err, writer.ErrAstray) {
		return "", err
	}
	store, err := c.OpenStore(ctx, state, key, "writer") // which waits for a writer that is about to stop
	if errors.Is(err, statestore.ErrLocked) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	b, _, err := OpenBook(store, key.Address())
	if err == nil {
		err = CheckFurthest(ctx, c, key, b, 0) // a writer may have changed it meanwhile
	}
	if closeErr := store.Close(); !errors.Is(err, writer.ErrAstray) || closeErr != nil {
		return "", errors.Join(err, closeErr)
	}
	return SetStateAside(c, key, state)
}

// LastUnhashed returns the last payment and the last refusal that were inherited past the furthest transition, if any.
func (b *Book) LastUnhashed() ([]ledger.PastPayout, error) {
	hashed := b.Furthest().Number
	if b.Register.Known() <= hashed {
		return nil, nil
	}
	last := map[bool]ledger.PastPayout{} // by whether it refuses
	err := layout.Scan(b.Store, layout.PayoutPrefix, func(_ string, value []byte) error {
		var payout ledger.PastPayout
		err := layout.Decode(value, payout.Code)
		if payout.Number > max(hashed, last[payout.Refuses()].Number) {
			last[payout.Refuses()] = payout
		}
		return err
	})
	return slices.Collect(maps.Values(last)), err
}

// Furthest returns the last transition of which the store may hold anything. All the others lead up to it.
func (b *Book) Furthest() format.Leaf {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.reach.Number > b.last.Number {
		return b.reach
	}
	return format.Leaf{Number: b.last.Number, Hash: b.last.Hash}
}

// ReachFor names the transition that the register is about to read up to.
func (b *Book) ReachFor(net *format.Network, h *format.Header) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if h.Number > b.reach.Number {
		b.reach = format.Leaf{Number: h.Number, Hash: h.Hash(net)}
	}
}

// PutReach returns the edit that must be stored no later than anything that was read.
func (b *Book) PutReach() statestore.Edit {
	b.mu.Lock()
	defer b.mu.Unlock()
	return layout.Put(layout.ReachKey, b.codeReach)
}

func (b *Book) codeReach(c *codec.Coder) {
	codec.Uint(c, &b.reach.Number)
	b.reach.Hash.Code(c)
}

// WholeMark is under layout.WholeKey in a folder that is known to have all that its chain has. It rises when that check finds more.
const WholeMark = 3
