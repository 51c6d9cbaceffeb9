package remote

import (
	"context"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// StandingWithBank is a member's Standing, which also says whether an address is, or was, a bank of its treasury.
func (c *Conn) StandingWithBank(ctx context.Context, member, address format.Address) (*wire.Standing, error) {
	question := &wire.AskStanding{Mailbox: member, Fresh: true, Start: true, Towards: &address}
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: question}, nil)
	return standing, err
}

// IsBank reports whether an address is a bank of any treasury whose tellers the network file lists.
func (c *Conn) IsBank(ctx context.Context, address format.Address) (bool, error) {
	treasuries, _, err := c.BankOf(ctx, address)
	if treasuries != nil {
		return true, nil
	}
	return false, err
}

// BankOf returns those treasuries, and those that have removed it, as far as it has found them before any error.
func (c *Conn) BankOf(ctx context.Context, address format.Address) (now, formerly []format.Hash, _ error) {
	for _, treasury := range c.Treasuries() {
		switch standing, err := c.StandingWithBank(ctx, c.HomeOf(treasury, address), address); {
		case err != nil:
			return now, formerly, err
		case standing.Bank:
			now = append(now, treasury)
		case standing.WasBank:
			formerly = append(formerly, treasury)
		}
	}
	return now, formerly, nil
}
