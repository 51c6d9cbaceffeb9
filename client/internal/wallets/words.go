package wallets

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/format/words"
)

// A wallet's words give only its recovery key. That has a side chain, whose every value is the seed of the wallet's
// first key. Protecting writes the first, and each recovery another. So the chain's length counts the generations.

// ErrUnknownWords is the ErrInvalid of words that are well spelt, and protect no wallet.
var ErrUnknownWords = errors.New("no wallet on this network has these words: check each word, and their order")

func vaultOf(c *remote.Conn, recovery format.Key) format.Key {
	return keyed.SideKey(c.Net, recovery, "wallet")
}

type seed [32]byte

func (s *seed) Code(c *codec.Coder) { c.Fixed(s[:]) }

// IsProtected asks a wallet's tellers whether any has recovery words for it.
func IsProtected(ctx context.Context, c *remote.Conn, key format.Key) (protected bool, _ error) {
	if err := checkIsWallet(ctx, c, key); err != nil {
		return false, err
	}
	if !key.IsRecoveredWallet() {
		key = format.KeyFromSeed(key.Seed()) // which names no recovery key, and so has none recorded
	}
	reasons, err := checkHomes(ctx, c, key)
	for _, reason := range reasons {
		protected = protected || reason != slip.None && reason != slip.NoWords
	}
	return protected, err
}

// Protect gives a wallet its recovery words, for good. It returns the key as one that names them to any later teller
// too. It is ErrRefused if a teller has other words or has frozen the wallet. After ErrInDoubt, repeat it with the same
// words.
func Protect(ctx context.Context, c *remote.Conn, key format.Key, w words.Words) (format.Key, error) {
	if err := checkIsWallet(ctx, c, key); err != nil {
		return key, err
	}
	recovery := w.Key(c.Net)
	if key.IsRecoveredWallet() && key.WalletCustody().Recovery != recovery.Address() {
		return key, api.RefusalError(format.NoteID{}, slip.OtherWords).Err
	}
	if err := deposit(ctx, c, vaultOf(c, recovery), key.First().Seed()); err != nil {
		return key, err
	}
	if !key.IsRecoveredWallet() {
		key = key.ProtectedBy(recovery.Address())
	}
	reasons, err := checkHomes(ctx, c, key)
	for _, reason := range reasons {
		if reason != slip.WordsSet && reason != slip.None {
			return key, api.RefusalError(format.NoteID{}, reason).Err
		}
	}
	return key, inDoubt(err)
}

func inDoubt(err error) error {
	if err == nil {
		return nil
	}
	return api.DoubtError(format.NoteID{}, err).Err
}

// deposit begins a vault. It comes before any teller hears of the words, or those might recover nothing.
func deposit(ctx context.Context, c *remote.Conn, vault format.Key, first seed) error {
	won, err := c.AppendControl(ctx, vault, new(format.Header), &first)
	held := first
	if err == nil && won == nil {
		_, err = c.ReadSide(ctx, vault, &held)
	}
	if err == nil && held != first {
		return api.Invalid(errors.New("these words protect another wallet: each needs its own"))
	}
	return inDoubt(err)
}

var errNoTellers = api.Invalid(errors.New("words protect the money at tellers, and the network file lists none"))

func checkIsWallet(ctx context.Context, c *remote.Conn, key format.Key) error {
	if len(c.Treasuries()) == 0 {
		return errNoTellers
	}
	standing, err := c.Standing(ctx, key.Address(), true)
	if key.ForDesk() || err == nil && standing.Account != (format.Hash{}) {
		return api.Invalid(errors.New("this is a desk's or a teller's key, which has a recovery key in a file, and no words"))
	}
	return err
}

// askHomes asks all of a wallet's homes at once. It returns the reason of each that has answered with a denial.
func askHomes(
	ctx context.Context, c *remote.Conn, key format.Key, question func(slip.Ref) slip.Slip,
) ([]slip.Reason, error) {
	treasuries := c.Treasuries()
	reasons, failures := make([]slip.Reason, len(treasuries)), make([]error, len(treasuries))
	var asking sync.WaitGroup
	for i, treasury := range treasuries {
		asking.Go(func() {
			ref := keyed.NewSource(treasury, c.Now()).Ref
			reply := Ask(ctx, c, &Request{
				Key: key, Teller: c.HomeOf(treasury, key.Wallet()), Kind: api.KindInquiry, Ref: ref,
				Slip:   func() slip.Slip { return question(ref) },
				IsDone: func(n *api.Incoming) bool { return n.Advice != nil || n.Kind == api.KindDenial },
			})
			failures[i] = reply.Err
			if reply.Answer != nil {
				reasons[i] = reply.Answer.Reason
			}
		})
	}
	_ = c.ClaimPayments(ctx, key) // since a check opens no account. After a failure the next use tries again.
	asking.Wait()
	return reasons, errors.Join(failures...)
}

func checkHomes(ctx context.Context, c *remote.Conn, key format.Key) ([]slip.Reason, error) {
	return askHomes(ctx, c, key, func(ref slip.Ref) slip.Slip { return &slip.Check{Ref: ref} })
}

// Recovered is what recovering a wallet has come to.
type Recovered struct {
	Key       format.Key
	Cancelled int // how many open offers were ended. Their money is in the account.
}

// Recover returns a new key for the wallet that has these words, and has its tellers shut out all earlier ones.
// The key may come with an error, if some teller has not answered or does not have the words.
func Recover(ctx context.Context, c *remote.Conn, w words.Words) (*Recovered, error) {
	if len(c.Treasuries()) == 0 {
		return nil, errNoTellers
	}
next:
	for {
		key, err := nextKey(ctx, c, w.Key(c.Net))
		if err != nil {
			return nil, err
		}
		done := &Recovered{Key: key}
		reasons, err := askHomes(ctx, c, key, func(ref slip.Ref) slip.Slip { return &slip.Inquiry{Ref: ref} })
		for _, reason := range reasons {
			if reason == slip.ReplacedKey { // the operators have lost the end of the vault, and the teller has not
				continue next
			} else if reason != slip.None {
				return done, api.RefusalError(format.NoteID{}, reason).Err
			}
		}
		if err != nil {
			return done, inDoubt(err)
		}
		for note, err := range c.Inbox(ctx, key) { // the recovery stands, even if this fails
			if a := note.Advice; err == nil && a != nil && a.Event == slip.Released && a.Reason == slip.ReplacedKey {
				done.Cancelled++
			}
		}
		return done, nil
	}
}

// nextKey counts a generation, and returns its key. If operators have lost the end of the vault, a key that was stolen
// would come again. So it passes over any that has been used.
func nextKey(ctx context.Context, c *remote.Conn, recovery format.Key) (format.Key, error) {
	vault := vaultOf(c, recovery)
	for {
		var first seed
		last, err := c.ReadSide(ctx, vault, &first)
		switch {
		case err != nil:
			return format.Key{}, err
		case last.Number == 0:
			return format.Key{}, api.Invalid(ErrUnknownWords)
		case last.Number > format.MaxGeneration:
			return format.Key{}, api.Invalid(fmt.Errorf("a wallet can be recovered at most %d times", format.MaxGeneration))
		}
		if _, err := c.AppendControl(ctx, vault, last, &first); err != nil { // a rival's value is the same
			return format.Key{}, err
		}
		key := format.RecoveryKey{Desk: format.KeyFromSeed(first), Secret: recovery}.WalletKey(c.Net, uint16(last.Number))
		if used, err := isUsed(ctx, c, key); err != nil || !used {
			return key, err
		}
	}
}

func isUsed(ctx context.Context, c *remote.Conn, key format.Key) (bool, error) {
	waits := false
	last, err := Skim(ctx, c, key, 1, func(page *wire.Page) { waits = waits || page.HasNotes() })
	if err != nil || waits {
		return waits, err
	}
	consumed, err := ConsumedBy(ctx, c, key, last)
	return consumed > 0, err
}
