package members

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// NewRecoveryKey returns a random recovery key for a desk. Save it, and then have the chain name it with WriterOptions.Recovery.
func NewRecoveryKey(desk format.Key) format.RecoveryKey {
	return format.RecoveryKey{Desk: api.KeyFromSeed(desk.Seed()), Secret: api.GenerateKey()}
}

// LoadRecoveryKey reads a recovery key's file.
func LoadRecoveryKey(path string) (format.RecoveryKey, error) { return files.ReadRecoveryKey(path) }

// SaveRecoveryKey creates a file that only its owner can read. It never overwrites one.
func SaveRecoveryKey(path string, key format.RecoveryKey) error {
	return files.WriteRecoveryKey(path, key)
}

// EnsureRecoveryKey returns a desk's recovery key from a file, which it creates if that is missing.
func EnsureRecoveryKey(path string, desk format.Key) (format.RecoveryKey, error) {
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
func RecoveryOf(ctx context.Context, c *remote.Conn, key format.Key) (format.Address, error) {
	_, public, err := c.LastPublic(ctx, key)
	return public.Custody.Recovery, err
}

// Recover stops every earlier key of a desk for good, and returns its new key, which has the same address.
// What those keys have committed stands. The chain forgets whom it credits, since a thief may have changed that.
// After an error, call it again.
func Recover(ctx context.Context, c *remote.Conn, recovery format.RecoveryKey) (format.Key, error) {
	// The highest generation may read whichever is in force.
	_, public, err := c.LastPublic(ctx, recovery.Replacement(c.Net, format.MaxGeneration))
	if err != nil {
		return format.Key{}, err
	} else if public.Custody.Recovery != recovery.Secret.Address() {
		return format.Key{}, api.Invalid(errors.New("the desk's chain does not name this recovery key"))
	}
	key, claim, err := claimAsNewKey(ctx, c, recovery, public.Custody.Generation)
	if err != nil {
		return format.Key{}, err
	}
	replaced := recovery.Desk
	if public.Custody.Generation > 0 {
		replaced = recovery.Replacement(c.Net, public.Custody.Generation)
	}
	if err := c.InheritIDs(ctx, replaced, key); err != nil {
		return format.Key{}, err
	}
	if err := (history.Shelf{Client: c, Key: key}).BorrowFrom(ctx, replaced); err != nil {
		return format.Key{}, err
	}
	if err := stateCustody(ctx, c, key, claim); err != nil {
		return format.Key{}, err
	}
	return key, nil
}

// lostGenerations is how many replacements of one key a recovery of the network is taken to have lost, at most.
// Each generation has only one key, and a lost one may have been stolen too.
const lostGenerations = 7

// claimAsNewKey shuts out every generation that the chain states, that has claimed it, or that it may have lost.
func claimAsNewKey(
	ctx context.Context, c *remote.Conn, recovery format.RecoveryKey, last uint16,
) (format.Key, format.Claim, error) {
	if mark, err := c.LastRecovery(ctx, recovery.Desk.Address()); err != nil {
		return format.Key{}, format.Claim{}, err
	} else if mark > 0 && last+lostGenerations < format.MaxGeneration {
		last += lostGenerations
	}
	for last < format.MaxGeneration {
		key := recovery.Replacement(c.Net, last+1)
		custody := key.Custody()
		claim := format.Claim{Counter: custody.FirstCounter()}
		c.Wrote.Store(true) // the claim alone shuts the earlier keys out
		_, _, err := link.Do[*wire.Claimed](ctx, c.Pool, link.Call{Body: &wire.Claim{Claim: claim}, Key: &key}, nil)
		rival, declined := errors.AsType[*wire.Problem](err)
		if !declined || rival.Reason != wire.Fenced || rival.Claim.Generation() <= last || rival.Claim == format.Closing {
			return key, claim, err
		}
		last = rival.Claim.Generation()
	}
	tooMany := fmt.Errorf("a desk's key can be replaced at most %d times", format.MaxGeneration)
	return format.Key{}, format.Claim{}, api.Invalid(tooMany)
}

// RestateKey has a chain state a key's custody again, if a recovery of the network has lost that. It reports whether
// it has. Like Recover, it makes the chain forget whom it credits.
func RestateKey(ctx context.Context, c *remote.Conn, key format.Key) (restated bool, _ error) {
	if !remote.WasRecovered(key) {
		return false, nil
	}
	if lost, err := lacksCustody(ctx, c, key); !lost {
		return false, err
	}
	c.Wrote.Store(true)
	claim, err := c.Outbid(ctx, key)
	if err != nil {
		return false, err
	}
	if lost, err := lacksCustody(ctx, c, key); !lost { // another of its writers was quicker
		return false, err
	}
	err = stateCustody(ctx, c, key, claim)
	if rival, declined := errors.AsType[*wire.Problem](err); declined && rival.Reason == wire.Fenced {
		err = writer.ErrFenced
	}
	return err == nil, err
}

func lacksCustody(ctx context.Context, c *remote.Conn, key format.Key) (bool, error) {
	_, public, err := c.LastPublic(ctx, key)
	stated, own := public.Custody, key.Custody()
	return err == nil && stated.Recovery == own.Recovery && stated.Generation < own.Generation, err
}

// stateCustody commits the first transition of a key that has claimed its chain.
func stateCustody(ctx context.Context, c *remote.Conn, key format.Key, claim format.Claim) error {
	t, err := firstTransitionOf(ctx, c, key)
	if err != nil {
		return err
	}
	committed, err := c.SubmitControl(ctx, link.Call{Key: &key}, claim, t)
	if err == nil && committed.Headers[0].Hash(c.Net) != t.Hash(c.Net) {
		err = errors.New("another recovery of this desk was under way")
	}
	return err
}

// firstTransitionOf returns the transition by which a new key takes a chain that it has claimed.
// It holds the whole state, so that later writers need nothing that a thief wrote.
func firstTransitionOf(ctx context.Context, c *remote.Conn, key format.Key) (*format.Transition, error) {
	head, public, err := c.LastPublic(ctx, key)
	if err != nil {
		return nil, err
	}
	balances, err := lastReadable(ctx, c, key, head.Number)
	if err != nil {
		return nil, err
	}
	public.Custody = key.Custody()
	if public.Keep != nil { // a thief's bookmark may lie past the chain's end
		keep := *public.Keep
		keep.After, keep.Bookmark = min(keep.After, head.Number), min(keep.Bookmark, head.Number)
		public.Keep = &keep
	}
	t := &format.Transition{Change: public.Bytes()}
	t.Header = format.Header{Partition: head.Partition, Number: head.Number + 1, Previous: head.Hash(c.Net), Account: head.Account, Marks: head.Marks}
	change := ledger.Change{Balances: balances, Registered: true, Edits: []ledger.Edit{{Key: ledger.PolicyKey}}}
	ledger.Record(c.Net, key, t, nil, change, format.MaxChange)
	t.Sign(c.Net, key)
	return t, nil
}

// lastReadable returns the balances after the last transition up to number that a thief has not made unreadable.
func lastReadable(ctx context.Context, c *remote.Conn, key format.Key, number uint64) (ledger.Balances, error) {
	for ; number > 0; number-- {
		e, err := history.Rebuild(ctx, c, key, number, nil)
		if err == nil {
			return e.Balances, nil
		}
		if !history.Spoiled(key, err) {
			return nil, err
		}
	}
	return nil, nil
}
