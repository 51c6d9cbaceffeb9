package members

import (
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

const deliveryPoll = 100 * time.Millisecond

// ErrStranded reports a desk whose leaving could lose money for good. Nothing has changed.
var ErrStranded = errors.New("money could be lost for good")

// Leavers returns the desks that a proposal removes.
func Leavers(p *format.Proposal) []format.Address { return p.Leavers() }

// CheckLeavers returns an ErrInvalid if a proposal removes a desk that has not bound its chain to the account.
// Such a chain could not be closed, and the desk could still bind it afterwards.
func CheckLeavers(ctx context.Context, c *remote.Conn, key format.Key, p *format.Proposal) error {
	for _, desk := range Leavers(p) {
		head, err := c.Head(ctx, key, desk)
		if err != nil && !remote.Denied(err) {
			return err
		}
		if head.Account != p.Account.ID(c.Net) {
			return api.Invalid(fmt.Errorf("%v cannot leave: it has never joined, or this key is not a member's", desk))
		}
	}
	return nil
}

func Stranded(why string) error { return fmt.Errorf("%w: %s", ErrStranded, why) }

// CannotGoBack reports a note that the closing of a leaving desk's mailbox would lose: a bounce,
// the payment of a desk that has left, or a direct note, whose sender the operators cannot see.
//
// Operators pass a bounce on to the heir. So the desk leaves it those that take a record which it has handed over:
// the debt to another account's desk, or the key of an earlier leaver.
func CannotGoBack(net *format.Network, account *format.Account, leaving *format.Leaving, stamp *format.Stamp) bool {
	if stamp.IsBounce() {
		forHeir := leaving.Heir != nil && (stamp.Inherited() || stamp.Account != account.ID(net))
		return !forHeir
	}
	return stamp == nil || account.HasLeft(stamp.Partition)
}

// AwaitEarlierLeavers waits until nothing is on its way between a desk and those that left before it. What they
// paid it or sent back is then in its mailbox. Amendments come in one order, so of any two desks the later one does this.
func AwaitEarlierLeavers(ctx context.Context, c *remote.Conn, desk format.Address, account *format.Account) error {
	if account == nil {
		return nil
	}
	for _, earlier := range account.Roster().Left {
		if _, err := awaitDelivery(ctx, c, desk, earlier); err != nil {
			return err
		}
		standing, err := awaitDelivery(ctx, c, earlier, desk) // second, since what reached it comes back
		if err != nil {
			return err
		}
		if !standing.Closed {
			return Stranded(fmt.Sprintf("%v has left, and its chain is not closed yet. Apply that change again", earlier))
		}
	}
	return nil
}

// awaitDelivery waits until a chain that is leaving or closed has nothing on its way to a mailbox.
func awaitDelivery(ctx context.Context, c *remote.Conn, from, to format.Address) (*wire.Standing, error) {
	for began := time.Now(); ; pause.For(ctx, deliveryPoll) {
		call := link.Call{Body: &wire.AskStanding{Mailbox: from, Towards: &to}}
		standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, call, nil)
		if err != nil || !standing.Sending {
			return standing, err
		}
		if time.Since(began) > c.Pool.Timeout {
			return nil, Stranded(fmt.Sprintf("notes are still on their way from %v to %v. Try again later", from, to))
		}
	}
}
