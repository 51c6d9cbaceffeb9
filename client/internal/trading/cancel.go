package trading

import (
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/slip"
)

// An offer that is in doubt may yet be made, by another device or by a stored transition. So a cancel that finds none
// closes the id before it says so: at the teller for a wallet, and in the chain for a desk.

// An ordered is where a wallet's offer would lie. Its Treasury is zero if the id can never be ordered.
type ordered struct {
	keyed.Source
	unused bool // only a cancel has bound the id
}

func noOffer(why string) Cancelled {
	return Cancelled{Result: api.RefusalError(format.NoteID{}, fmt.Errorf("%w: %s", ErrNoOffer, why))}
}

// cancelAsWallet returns what this call has released. After a repeat that is nothing.
func cancelAsWallet(ctx context.Context, w *partition.Writer, t *trader, id string, link *offerlink.Link) Cancelled {
	at, found, err := findOrdered(ctx, w, id, link)
	if err == nil && !found {
		at, err = bindToCancel(ctx, w, id, t.treasury)
	}
	if err != nil {
		return Cancelled{Result: notBegun(err)}
	} else if at.Treasury == (format.Hash{}) {
		return noOffer(tracing.MadeNone)
	}
	done := cancelAtHome(ctx, w, w.Client.Net.Tellers[at.Treasury], at.Source)
	if done.Outcome != api.Saved || done.Released > 0 || link != nil {
		return done
	}
	sent, err := tracing.FindOrder(ctx, w.Client, w.Key, api.Sent{}, at.Source)
	made := sent.NoteID != format.NoteID{} // also if that was before a recovery
	if err != nil {
		done.Result = api.DoubtError(format.NoteID{}, err)
	} else if why := tracing.WhyNoOffer(sent.Kind, made, at.unused); why != "" {
		return noOffer(why)
	}
	return done
}

// cancelAtHome has a teller end the offer under a Ref, or refuse that for good if it has no verdict.
func cancelAtHome(
	ctx context.Context, w *partition.Writer, tellers []format.Address, source keyed.Source,
) (done Cancelled) {
	cancel := &slip.Cancel{Ref: keyed.NewSource(source.Treasury, w.Client.Now()).Ref, Offer: source.Ref}
	ended, err := askForOffers(ctx, w, slip.WalletOf(w.Key.Wallet()).Home(tellers), api.KindCancel, cancel.Ref, cancel)
	done.Outcome = api.Saved
	if err != nil {
		done.Result = api.DoubtError(format.NoteID{}, err)
	}
	for _, o := range ended {
		done.Asset, done.Released = o.Asset, o.Amount
	}
	done.Ref, done.Treasury = source.Ref, source.Treasury
	return done
}

// findOrdered reads that from a link, a drawn id or an id's record. Nothing is found of an id that is still free.
func findOrdered(
	ctx context.Context, w *partition.Writer, id string, link *offerlink.Link,
) (at ordered, found bool, err error) {
	c := w.Client
	switch {
	case link != nil:
		return ordered{Source: keyed.Source{Treasury: link.Treasury, Ref: link.Ref}}, true, nil
	case keyed.IsVoid(id), remote.IsSendID(id):
		return at, true, nil
	case keyed.NamesSource(id):
		at.Source, found = keyed.ClaimedSource(id, append([]format.Hash{{}}, c.Treasuries()...))
		if !found {
			err = api.Invalid(keyed.ErrOtherTreasury)
		}
		return at, found, err
	}
	record, err := c.FindRecord(ctx, w.Key, id)
	switch {
	case err != nil, record == nil, record.Treasury == format.Hash{}:
		return at, record != nil, err
	case wallets.IsUnlisted(c, record.Treasury):
		return at, true, wallets.ErrUnlisted(record.Treasury)
	}
	at.Source, err = record.Source(keyed.AnyTerms)
	at.unused = record.Terms == keyed.AnyTerms
	return at, true, err
}

// bindToCancel binds a free id to an account, for any terms. So whoever uses it later gets that teller's verdict.
func bindToCancel(ctx context.Context, w *partition.Writer, id string, treasury format.Hash) (ordered, error) {
	if api.IsMisspelt(id) { // which cannot be used for a first time
		return ordered{}, nil
	}
	pays := &api.Payment{Amount: 1, From: api.AccountIn(treasury)}
	source, err := w.SourceOf(ctx, id, pays, keyed.AnyTerms, time.Now())
	if err != nil || source.Treasury == (format.Hash{}) {
		return ordered{}, err
	}
	at, found, err := findOrdered(ctx, w, id, nil) // another device may have been first
	if err == nil && !found {
		err = remote.ErrRecordHidden
	}
	return at, err
}

// cancelAsMember is for a desk, which may have made the offer as a wallet before it joined.
func cancelAsMember(ctx context.Context, w *partition.Writer, t *trader, id string, link *offerlink.Link) Cancelled {
	ref := refOfOffer(w, id, link)
	if _, open := ownOffer(w, ref); open {
		return cancelAsDesk(ctx, w, t, ref)
	}
	at, _, err := findOrdered(ctx, w, id, link)
	if err != nil {
		return Cancelled{Result: notBegun(err)}
	}
	if link == nil && at.Treasury == (format.Hash{}) {
		switch closed := w.CloseID(ctx, id, keyed.AnyTerms, errCancelledFirst); closed.Outcome {
		case api.InDoubt:
			return Cancelled{Result: closed}
		case api.Refused:
			return noOffer(tracing.MadeNone)
		}
	}
	done := cancelAsDesk(ctx, w, t, ref)
	// A teller ends a member's offers by itself once it has read the roster, and heeds no order of a desk's new key.
	if !errors.Is(done.Err, ErrNoOffer) || at.Treasury != t.treasury || remote.WasRecovered(w.Key) {
		return done
	}
	if earlier := cancelAtHome(ctx, w, t.tellers, at.Source); earlier.Outcome != api.Saved || earlier.Released > 0 {
		return earlier
	}
	return done
}

var errCancelledFirst = fmt.Errorf("a cancel has closed this id%.0w", slip.Cancelled)
