package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"noterelay.example/noterelay/internal/format/ledger"
)

// ErrStranded reports a desk whose leaving could lose money for good. Nothing has changed.
var ErrStranded = errors.New("money could be lost for good")

// Leavers returns the desks that a proposal removes.
func Leavers(p *Proposal) []Address {
	return slices.DeleteFunc(slices.Clone(p.Roster.Left), p.Account.HasLeft)
}

// CheckLeavers returns an ErrInvalid if a proposal removes a desk that has not bound its chain to the account.
// Such a chain could not be closed, and the desk could still bind it afterwards.
func (c *Client) CheckLeavers(ctx context.Context, key Key, p *Proposal) error {
	for _, desk := range Leavers(p) {
		head, err := c.Head(ctx, key, desk)
		if err != nil && !denied(err) {
			return err
		}
		if head.Account != p.Account.ID(c.net) {
			return invalid(fmt.Errorf("%v cannot leave: it has never joined, or this key is not a member's", desk))
		}
	}
	return nil
}

// windUp returns ErrStranded unless key can show that each desk that leaves has nothing left, and then stops that desk consuming.
// Only a desk's own key can see that. Its signature does not tell, since money may have come to it after it signed.
func (c *Client) windUp(ctx context.Context, key Key, p *Proposal) error {
	for _, desk := range Leavers(p) {
		if desk != key.Address() {
			return fmt.Errorf("%w: only %v can see whether it holds any, so have that desk apply the change, and remove one desk at a time", ErrStranded, desk)
		}
	}
	return c.withScratchWriter(ctx, key, func(w *Writer) error {
		leaving, err := w.checkWoundUp(ctx)
		if err != nil || leaving {
			return err
		}
		// A running writer may have consumed something since, and is fenced only now.
		if err := w.Claim(ctx); err != nil {
			return err
		}
		if err := w.stateLeaving(ctx, nil); err != nil {
			return err
		}
		_, err = w.checkWoundUp(ctx)
		return err
	})
}

// CheckWoundUp returns ErrStranded, with what to do, unless a desk can leave without loss. It fences nobody.
func (c *Client) CheckWoundUp(ctx context.Context, key Key) error {
	return c.withScratchWriter(ctx, key, func(w *Writer) error {
		_, err := w.checkWoundUp(ctx)
		return err
	})
}

// withScratchWriter gives use a writer with a temporary folder. A running desk locks its own, and a register can outgrow memory.
func (c *Client) withScratchWriter(ctx context.Context, key Key, use func(*Writer) error) error {
	folder, err := os.MkdirTemp("", "noterelay-leave-")
	if err != nil {
		return err
	}
	w, err := c.OpenWriter(ctx, key, WriterOptions{State: folder})
	if err == nil {
		err = errors.Join(use(w), w.Close())
	}
	return errors.Join(err, os.RemoveAll(folder))
}

func stranded(why string) error { return fmt.Errorf("%w: %s", ErrStranded, why) }

// checkWoundUp looks in the order in which money moves, so it misses none that a running desk moves meanwhile.
// It also reports whether the desk has stated that it is leaving.
func (w *Writer) checkWoundUp(ctx context.Context) (leaving bool, err error) {
	standing, err := w.client.standing(ctx, w.key.Address(), true)
	if err != nil {
		return false, err
	}
	leaving = standing.Leaving != nil
	for note, err := range w.client.Inbox(ctx, w.key) {
		if err != nil {
			return leaving, err
		}
		if !leaving || note.Stamp.IsBounce() { // the closing sends back all but a bounce
			return leaving, stranded("this desk has waiting notes. Consume them and pay what they bring to a desk that stays, or hand over to one")
		}
	}
	state, err := w.client.Balance(ctx, w.key)
	if err != nil {
		return leaving, err
	}
	if slices.ContainsFunc(state.Balances, func(b Balance) bool { return !b.Amount.IsZero() }) {
		return leaving, stranded("this desk has a balance. Pay it to a desk that stays, or hand over to one")
	}
	if _, err := w.Prepare(ctx); err != nil {
		return leaving, err
	}
	return leaving, w.checkRegister(ctx)
}

func (w *Writer) checkRegister(ctx context.Context) error {
	owed, owedErr := w.book.register.NextKey(ledger.OwedPrefix, ledger.OwedEnd)
	held, heldErr := w.nextHeld(ledger.HeldPrefix)
	switch err := errors.Join(owedErr, heldErr); {
	case err != nil:
		return err
	case owed != "":
		return stranded("this desk has paid wallets money that they can spend only through it. Hand over to a desk that stays")
	case held != "":
		return stranded("this desk holds returns for full mailboxes. Keep it running until those have room")
	}
	for handed, err := range w.handed() {
		if err != nil {
			return err
		}
		consumed, err := w.client.Consumed(ctx, handed.To, handed.Note)
		if err != nil {
			return err
		}
		if !consumed {
			return stranded(fmt.Sprintf("%v has not yet consumed all that this desk handed over. Have it receive", handed.To))
		}
	}
	return nil
}
