package client

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A removal that ends in doubt leaves its desk leaving, since it may still commit. Once another amendment has its version,
// it cannot. The desk may then take its word back, unless a later removal or a hand-over relies on that too.

// staySuperseded returns the error of a superseded proposal, once it has undone what an earlier try with this key left behind.
func (c *Client) staySuperseded(ctx context.Context, key Key, p *Proposal) error {
	for _, desk := range Leavers(p) {
		standing, err := c.standing(ctx, desk, true)
		leaving := err == nil && standing.Leaving != nil && !standing.Closed
		if leaving && desk == key.Address() {
			err = c.withScratchWriter(ctx, key, func(w *Writer) error {
				stays, err := w.stay(ctx)
				leaving = !stays
				return err
			})
		}
		switch {
		case err != nil:
			return fmt.Errorf("%w: another change came first, but %v may still be leaving, so apply this one again: %s", ErrInDoubt, desk, err.Error())
		case leaving && desk == key.Address():
			return fmt.Errorf("%w, and this desk is still leaving, so it takes no payments", ErrSuperseded)
		case leaving:
			return fmt.Errorf("%w, and %v is still leaving (unless it has handed over, it stays if it repeats this with its own key)", ErrSuperseded, desk)
		}
	}
	return ErrSuperseded
}

// stay takes back the desk's word that it is leaving, and reports whether it could. It fences nobody in vain.
func (w *Writer) stay(ctx context.Context) (bool, error) {
	if _, err := w.readRegister(ctx); err != nil {
		return false, err
	}
	if may, err := w.mayStay(ctx); !may {
		return false, err
	}
	if err := w.Claim(ctx); err != nil {
		return false, err
	}
	if may, err := w.mayStay(ctx); !may { // another removal may have begun before the claim
		return false, err
	}
	return true, w.stateLeaving(ctx, nil)
}

func (w *Writer) mayStay(ctx context.Context) (bool, error) {
	if heir, err := w.lastHandedTo(); err != nil || heir != nil {
		return false, err
	}
	version, err := w.leavesFor(ctx)
	if err != nil || version == 0 {
		return false, err
	}
	account, err := w.client.joinedAccount(ctx, w.key)
	return err == nil && account != nil && account.Version() >= version && !account.HasLeft(w.key.Address()), err
}

// leavesFor returns the last version of the account whose amendment may rely on the desk's word, or 0 if any may.
func (w *Writer) leavesFor(ctx context.Context) (uint64, error) {
	var removal ledger.Removal
	value := w.readRecord(ledger.RemovalKey(w.key))
	if known := value != nil && codec.Decode(value, &removal) == nil; !known {
		return 0, nil
	}
	since := wire.ReadChain{Partition: w.key.Address(), From: removal.Number, Changes: true}
	for page, err := range w.client.walk(ctx, w.key, since, w.book.register.Known()) {
		if err != nil {
			return 0, err
		}
		for i, sealed := range page.Changes {
			header := &page.Stretch.Headers[i]
			change, err := ledger.OpenChange(w.client.net, w.key, header, sealed)
			if _, again := editsOf(change)[ledger.LeavingKey(w.key)]; again && header.Number > removal.Number {
				return 0, nil
			} else if err != nil && !spoiled(w.key, err) {
				return 0, err
			}
		}
	}
	return removal.Version, nil
}

// setRemoval records what the word that a draft gives is for.
func (d *draft) setRemoval(version uint64) {
	if key := ledger.RemovalKey(d.key); version > 0 {
		d.set(key, codec.Encode(&ledger.Removal{Version: version, Number: d.number}))
	} else if d.get(key) != nil {
		d.set(key, nil)
	}
}
