package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A RecoveryKey replaces a desk's stolen or lost key. Keep it offline: whoever holds it controls the desk.
type RecoveryKey = format.RecoveryKey

// NewRecoveryKey returns a random recovery key for a desk. Save it, and then have the chain name it with WriterOptions.Recovery.
func NewRecoveryKey(desk Key) RecoveryKey {
	return RecoveryKey{Desk: KeyFromSeed(desk.Seed()), Secret: GenerateKey()}
}

// LoadRecoveryKey reads a recovery key's file.
func LoadRecoveryKey(path string) (RecoveryKey, error) { return files.ReadRecoveryKey(path) }

// SaveRecoveryKey creates a file that only its owner can read. It never overwrites one.
func SaveRecoveryKey(path string, key RecoveryKey) error { return files.WriteRecoveryKey(path, key) }

// EnsureRecoveryKey returns a desk's recovery key from a file, which it creates if that is missing.
func EnsureRecoveryKey(path string, desk Key) (RecoveryKey, error) {
	recovery, err := LoadRecoveryKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		recovery = NewRecoveryKey(desk)
		err = SaveRecoveryKey(path, recovery)
	}
	if err == nil && recovery.Desk.Address() != desk.Address() {
		err = fmt.Errorf("%s is the recovery key of another desk", path)
	}
	return recovery, err
}

// RecoveryOf returns the address of the recovery key that key's chain names, or the zero Address.
func (c *Client) RecoveryOf(ctx context.Context, key Key) (Address, error) {
	_, public, err := c.lastPublic(ctx, key)
	return public.Custody.Recovery, err
}

// lastPublic returns the last header of key's chain, and the public part of its change.
func (c *Client) lastPublic(ctx context.Context, key Key) (head Header, public format.Public, err error) {
	page, err := c.readChain(ctx, key, wire.ReadChain{Partition: key.Address(), Changes: true}, 0)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return head, public, err
	}
	head = page.Stretch.Headers[0]
	if format.ChangeHash(c.net, page.Changes[0]) != head.ChangeHash {
		return head, public, fmt.Errorf("transition %d has no state change that matches its header", head.Number)
	}
	public, _, err = format.SplitChange(page.Changes[0])
	return head, public, err
}

// Recover stops every earlier key of a desk for good, and returns its new key, which has the same address.
// What those keys have committed stands. The chain forgets whom it credits, since a thief may have changed that.
// After an error, call it again.
func (c *Client) Recover(ctx context.Context, recovery RecoveryKey) (Key, error) {
	// The highest generation may read whichever is in force.
	_, public, err := c.lastPublic(ctx, recovery.Replacement(c.net, format.MaxGeneration))
	switch {
	case err != nil:
		return Key{}, err
	case public.Custody.Recovery != recovery.Secret.Address():
		return Key{}, invalid(errors.New("the desk's chain does not name this recovery key"))
	case public.Custody.Generation == format.MaxGeneration:
		return Key{}, invalid(fmt.Errorf("a desk's key can be replaced at most %d times", format.MaxGeneration))
	}
	key := recovery.Replacement(c.net, public.Custody.Generation+1)
	custody := key.Custody()
	claim := format.Claim{Counter: custody.FirstCounter()}
	c.wrote.Store(true) // the claim alone shuts the earlier keys out
	if _, _, err := link.Do[*wire.Claimed](ctx, c.pool, link.Call{Body: &wire.Claim{Claim: claim}, Key: &key}, nil); err != nil {
		return Key{}, err
	}
	replaced := recovery.Desk
	if public.Custody.Generation > 0 {
		replaced = recovery.Replacement(c.net, public.Custody.Generation)
	}
	if err := c.inheritIDs(ctx, replaced, key); err != nil {
		return Key{}, err
	}
	if err := (shelf{c, key}).borrowFrom(ctx, replaced); err != nil {
		return Key{}, err
	}
	t, err := c.firstTransitionOf(ctx, key)
	if err != nil {
		return Key{}, err
	}
	committed, err := c.submitControl(ctx, link.Call{Key: &key}, claim, t)
	if err == nil && committed.Headers[0].Hash(c.net) != t.Hash(c.net) {
		err = errors.New("another recovery of this desk was under way")
	}
	return key, err
}

// firstTransitionOf returns the transition by which a new key takes a chain that it has claimed.
// It holds the whole state, so that later writers need nothing that a thief wrote.
func (c *Client) firstTransitionOf(ctx context.Context, key Key) (*format.Transition, error) {
	head, public, err := c.lastPublic(ctx, key)
	if err != nil {
		return nil, err
	}
	balances, err := c.lastReadable(ctx, key, head.Number)
	if err != nil {
		return nil, err
	}
	public.Custody = key.Custody()
	if public.Keep != nil { // a thief's bookmark may lie past the chain's end
		public.Keep = &format.Keep{After: min(public.Keep.After, head.Number), Bookmark: min(public.Keep.Bookmark, head.Number)}
	}
	t := &format.Transition{Change: public.Bytes()}
	t.Header = Header{Partition: head.Partition, Number: head.Number + 1, Previous: head.Hash(c.net), Account: head.Account, Marks: head.Marks}
	change := ledger.Change{Balances: balances, Registered: true, Edits: []ledger.Edit{{Key: ledger.PolicyKey}}}
	ledger.Record(c.net, key, t, nil, change, format.MaxChange)
	t.Sign(c.net, key)
	return t, nil
}

// lastReadable returns the balances after the last transition up to number that a thief has not made unreadable.
func (c *Client) lastReadable(ctx context.Context, key Key, number uint64) (Balances, error) {
	for ; number > 0; number-- {
		e, err := c.rebuild(ctx, key, number, nil)
		if err == nil {
			return e.Balances, nil
		}
		if !spoiled(key, err) {
			return nil, err
		}
	}
	return nil, nil
}

// spoiled reports whether an error comes from a change that a thief may have written, which a recovered desk does without.
func spoiled(key Key, err error) bool {
	return wasRecovered(key) && errors.Is(err, ledger.ErrUnreadable)
}

func wasRecovered(key Key) bool { return key.Custody().Generation > 0 }

// mustNameRecovery reports whether the writer has a recovery key that the chain has yet to name.
func (w *Writer) mustNameRecovery() bool {
	return w.options.Recovery != Address{} && w.tip().custody == format.Custody{}
}

// checkRecovery stops a writer that would join without a recovery key, or whose recovery key the chain cannot take.
func (w *Writer) checkRecovery() {
	named := w.tip().custody.Recovery
	switch wanted := w.options.Recovery; {
	case wanted == Address{} && w.account.Load() != nil && w.tip().Number == 0:
		w.core.Stop(invalid(errors.New("joining an account needs WriterOptions.Recovery, or a thief of the desk's key could name the recovery key")))
	case wanted == Address{}:
	case w.account.Load() == nil:
		w.core.Stop(invalid(errors.New("only a desk's chain can have a recovery key")))
	case named != Address{} && named != wanted:
		w.core.Stop(invalid(errors.New("the desk's chain names another recovery key, and that cannot be changed")))
	}
}

// nextCustody returns the custody of the transition after the tip.
func (w *Writer) nextCustody() format.Custody {
	if w.mustNameRecovery() {
		return format.Custody{Recovery: w.options.Recovery}
	}
	return w.tip().custody
}
