package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

// A wallet cannot read an account's amendments. So before it pays through a desk, it asks whether
// that has left, and who took over its debts. A wrong guess costs only time, since the payment then bounces.

// departures is what a wallet's writer has asked about its desks and its payees.
type departures struct {
	asked    map[Address]time.Time // when each was last found open; zero while a question is out
	heirs    map[Address]*Address  // of those that have left; nil if nobody took over
	accounts map[Address]Hash      // of those that are desks
	waiting  int                   // questions that are out

	successors map[Address]*Address // a desk's answers from successorOf
	cleared    clearances
	keyless    sync.Map // the closed desks that named this one, and left it no key. Any goroutine may use it.
}

// standing asks what anyone may know of a chain. Unless it is fresh, that of an open chain may be stale.
func (c *Client) standing(ctx context.Context, chain Address, fresh bool) (*wire.Standing, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: &wire.AskStanding{Mailbox: chain, Fresh: fresh}}, nil)
	return standing, err
}

// HasLeft reports whether an address is that of a desk which has left its account, so that its chain is closed.
func (c *Client) HasLeft(ctx context.Context, desk Address) (bool, error) {
	standing, err := c.standing(ctx, desk, true)
	return err == nil && standing.Closed, err
}

// IsLeaving reports whether a desk has handed over, so that it consumes direct notes and little else.
func (c *Client) IsLeaving(ctx context.Context, desk Address) (bool, error) {
	standing, err := c.standing(ctx, desk, true)
	return err == nil && standing.Leaving != nil, err
}

func heirOf(standing *wire.Standing) *Address {
	if standing.Leaving == nil {
		return nil
	}
	return standing.Leaving.Heir
}

// desksAreOpen reports whether a payment's desks were lately found open, and otherwise asks about them.
func (w *Writer) desksAreOpen(d *draft, p Payment) bool {
	if w.departures.waiting > 0 {
		return false
	}
	d.followHeirs(p.Asset, w.departures.heirs)
	if !w.knowsDebtors(d, p) || !w.knowsPayee(d, p) {
		return false
	}
	open := true
	for _, part := range d.split(p) {
		open = w.heardOf(part.Via) && open
	}
	return open
}

// knowsDebtors has a wallet find out whose desks owe it money, if that can change its choice. Its records are not enough:
// release b39d9fb kept none, and 07626a5 could record a guess for an heir.
func (w *Writer) knowsDebtors(d *draft, p Payment) bool {
	if d.account != nil || d.opaque || p.Amount == 0 {
		return true
	}
	backing := d.backing(p.Asset)
	var unconfirmed []Address
	for _, share := range backing {
		if account, told := w.departures.accounts[share.Desk]; told {
			d.correctAccount(share.Desk, account)
		} else {
			unconfirmed = append(unconfirmed, share.Desk)
		}
	}
	if !d.mayBeMixed(backing) {
		return true
	}
	known := true
	for _, desk := range unconfirmed {
		known = w.heardOf(desk) && known
	}
	return known
}

// knowsPayee has a wallet with several treasuries' money find out whether the payee is a desk, and whose.
func (w *Writer) knowsPayee(d *draft, p Payment) bool {
	if !d.needsAccountOf(p) {
		return true
	}
	if account, isDesk := w.departures.accounts[p.To]; isDesk {
		d.meet(p.To, account)
		return true
	}
	return w.heardOf(p.To)
}

// heardOf reports whether a chain was lately asked about, and otherwise asks.
func (w *Writer) heardOf(chain Address) bool {
	when, asked := w.departures.asked[chain]
	if !asked || !when.IsZero() && w.core.Now.Sub(when) > rosterEvery {
		when = time.Time{}
		w.departures.asked[chain] = when
		w.departures.waiting++
		go w.askAbout(chain)
	}
	return !when.IsZero()
}

// askAbout runs outside the loop. With no answer the desk counts as open, and an outage is for the payment to report.
func (w *Writer) askAbout(desk Address) {
	ctx, cancel := context.WithTimeout(w.life, min(rosterPatience, w.client.pool.Timeout/4))
	defer cancel()
	standing, err := w.client.standing(ctx, desk, false)
	w.post(func() {
		w.departures.asked[desk] = w.core.Now
		w.departures.waiting--
		w.core.Unblocked()
		if err == nil && standing.Account != (Hash{}) {
			w.departures.accounts[desk] = standing.Account
		}
		if err == nil && standing.Closed {
			w.departures.heirs[desk] = heirOf(standing)
		}
	})
}

// followHeirs moves what the desks that have left owed this wallet to their heirs. With no heir, nobody owes it.
func (d *draft) followHeirs(asset string, heirs map[Address]*Address) {
	if len(heirs) == 0 {
		return
	}
	for _, moved := range d.backing(asset) {
		if _, left := heirs[moved.Desk]; !left {
			continue
		}
		d.setBacking(asset, slices.DeleteFunc(d.backing(asset), func(s share) bool { return s.Desk == moved.Desk }))
		if heir := lastKnownHeir(moved.Desk, heirs); heir != nil {
			if account, recorded := d.accountOf(moved.Desk); recorded {
				d.meet(*heir, account)
			}
			d.addShare(*heir, asset, moved.Amount)
		}
	}
}

// lastKnownHeir follows a desk's heirs to one that is not known to have left. It returns nil if they end, or lead round in a circle.
func lastKnownHeir(desk Address, heirs map[Address]*Address) *Address {
	for range len(heirs) + 1 {
		heir, left := heirs[desk]
		if !left {
			return &desk
		}
		if heir == nil {
			break
		}
		desk = *heir
	}
	return nil
}
