package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

const deliveryPoll = 100 * time.Millisecond

// ErrStranded reports a desk whose leaving could lose money for good. Nothing has changed.
var ErrStranded = errors.New("money could be lost for good")

// Leavers returns the desks that a proposal removes.
func Leavers(p *Proposal) []Address { return p.Leavers() }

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

// CheckWoundUp returns ErrStranded, with what to do, unless a desk can leave without loss. It fences nobody.
func (c *Client) CheckWoundUp(ctx context.Context, key Key) error {
	return c.withScratchWriter(ctx, key, func(w *Writer) error {
		return w.checkWoundUp(ctx)
	})
}

// withScratchWriter gives use a writer with a temporary folder. A running desk locks its own, and a register can outgrow memory.
func (c *Client) withScratchWriter(ctx context.Context, key Key, use func(*Writer) error) error {
	folder, _ := os.MkdirTemp("", "noterelay-leave-") // where there can be none, as in many containers, "" is memory
	w, err := c.OpenWriter(ctx, key, WriterOptions{State: folder})
	if err == nil {
		err = errors.Join(use(w), w.Close())
	}
	return errors.Join(err, os.RemoveAll(folder))
}

func stranded(why string) error { return fmt.Errorf("%w: %s", ErrStranded, why) }

// checkWoundUp looks in the order in which money moves, so it misses none that a running desk moves meanwhile.
func (w *Writer) checkWoundUp(ctx context.Context) error {
	standing, err := w.client.standing(ctx, w.key.Address(), true)
	if err != nil {
		return err
	}
	leaving := standing.Leaving != nil
	account, err := w.client.joinedAccount(ctx, w.key)
	if err != nil {
		return err
	}
	if err := w.client.awaitEarlierLeavers(ctx, w.key.Address(), account); err != nil {
		return err
	}
	for note, err := range w.client.Inbox(ctx, w.key) {
		if err != nil {
			return err
		}
		if leaving && note.Direct() {
			return errDirectNoteWaits
		}
		if leaving && cannotGoBack(w.client.net, account, standing.Leaving, note.Stamp) {
			return stranded("a desk that has left paid this one, or did not take its payment. Hand over again, with this desk's own state folder")
		}
		if !leaving {
			return stranded("this desk has waiting notes. Consume them and pay what they bring to a desk that stays, or hand over to one")
		}
	}
	state, err := w.client.Balance(ctx, w.key)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(state.Balances, func(b Balance) bool { return !b.Amount.IsZero() }) {
		return stranded("this desk has a balance. Pay it to a desk that stays, or hand over to one")
	}
	if _, err := w.Prepare(ctx); err != nil {
		return err
	}
	return w.checkRegister(ctx, heirOf(standing))
}

// cannotGoBack reports a note that the closing of a leaving desk's mailbox would lose: a bounce,
// the payment of a desk that has left, or a direct note, whose sender the operators cannot see.
//
// Operators pass a bounce on to the heir. So the desk leaves it those that take a record which it has handed over:
// the debt to another account's desk, or the key of an earlier leaver.
func cannotGoBack(net *Network, account *Account, leaving *format.Leaving, stamp *Stamp) bool {
	if stamp.IsBounce() {
		forHeir := leaving.Heir != nil && (stamp.Inherited() || stamp.Account != account.ID(net))
		return !forHeir
	}
	return stamp == nil || account.HasLeft(stamp.Partition)
}

// AccountOf returns the account that a key's chain is bound to, with all its amendments, or nil for a key that has joined none.
func (c *Client) AccountOf(ctx context.Context, key Key) (*Account, error) {
	return c.joinedAccount(ctx, key)
}

func (c *Client) joinedAccount(ctx context.Context, key Key) (*Account, error) {
	page, err := c.readChain(ctx, key, wire.ReadChain{Partition: key.Address()}, 0)
	if err != nil || page.Account == nil {
		return nil, err
	}
	return c.Latest(ctx, key, page.Account)
}

// awaitEarlierLeavers waits until nothing is on its way between a desk and those that left before it. What they
// paid it or sent back is then in its mailbox. Amendments come in one order, so of any two desks the later one does this.
func (c *Client) awaitEarlierLeavers(ctx context.Context, desk Address, account *Account) error {
	if account == nil {
		return nil
	}
	for _, earlier := range account.Roster().Left {
		if _, err := c.awaitDelivery(ctx, desk, earlier); err != nil {
			return err
		}
		standing, err := c.awaitDelivery(ctx, earlier, desk) // second, since what reached it comes back
		if err != nil {
			return err
		}
		if !standing.Closed {
			return stranded(fmt.Sprintf("%v has left, and its chain is not closed yet. Apply that change again", earlier))
		}
	}
	return nil
}

// awaitDelivery waits until a chain that is leaving or closed has nothing on its way to a mailbox.
func (c *Client) awaitDelivery(ctx context.Context, from, to Address) (*wire.Standing, error) {
	for began := time.Now(); ; pause.For(ctx, deliveryPoll) {
		call := link.Call{Body: &wire.AskStanding{Mailbox: from, Towards: &to}}
		standing, _, err := link.Do[*wire.Standing](ctx, c.pool, call, nil)
		if err != nil || !standing.Sending {
			return standing, err
		}
		if time.Since(began) > c.pool.Timeout {
			return nil, stranded(fmt.Sprintf("notes are still on their way from %v to %v. Try again later", from, to))
		}
	}
}

func (w *Writer) checkNoneHeld() error {
	if held, err := w.HoldsReturns(); err != nil || !held {
		return err
	}
	return stranded("this desk holds returns that it could not send yet. Keep it running, or hand over again once their payers' mailboxes have room")
}

func (w *Writer) checkRegister(ctx context.Context, heir *Address) error {
	switch owed, err := w.hasDebts(ctx); {
	case err != nil:
		return err
	case owed:
		return stranded("this desk owes wallets money that it has not swept to their tellers. Have it receive, or hand over to a desk that stays")
	}
	if err := w.checkNoneHeld(); err != nil {
		return err
	}
	if err := w.checkNoSuspense(); err != nil {
		return err
	}
	if err := w.checkConverted(ctx); err != nil {
		return err
	}
	if _, _, err := w.planBequest(ctx, heir); err != nil {
		return err
	}
	for handed, err := range w.handed() {
		if err != nil {
			return err
		}
		if heir == nil {
			return stranded(fmt.Sprintf("this desk has handed over to %v, and its chain does not name that heir. Hand over again", handed.To))
		}
		consumed, err := w.client.Consumed(ctx, handed.To, handed.Note)
		if err != nil {
			return err
		}
		if !consumed {
			return stranded(fmt.Sprintf("%v has not yet consumed all that this desk handed over. Have it receive, and make room if that says so", handed.To))
		}
	}
	return nil
}
