package members

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// Unjoined returns the listed desks to which nothing was on its way at a root, since they have not joined even now.
// Such a key is paid at a teller. The root alone cannot tell that: it may hold a payment, and lack its payee's join.
func Unjoined(ctx context.Context, c *remote.Conn, account *format.Account, root *format.Root) (desks []format.Address, _ error) {
	for _, leaf := range root.Leaves {
		if leaf.Number > 0 || account.Index(leaf.Partition) < 0 || account.IsTeller(leaf.Partition) {
			continue
		}
		if standing, err := c.Standing(ctx, leaf.Partition, true); err != nil {
			return nil, err
		} else if standing.Account != root.Account {
			desks = append(desks, leaf.Partition)
		}
	}
	if desks == nil {
		return nil, nil
	}
	newcomers, _, err := Newcomers(ctx, c, account)
	if err != nil || len(newcomers) == len(account.Partitions) {
		return desks, err
	}
	// A release before tellers did pay such keys straight, and may have left no record of that.
	return slices.DeleteFunc(desks, func(desk format.Address) bool {
		return !slices.ContainsFunc(account.Partitions[:account.Index(desk)], account.IsTeller)
	}), nil
}

// Newcomers returns the keys that an account lists and that are not its elders, and those of them that have joined it.
func Newcomers(ctx context.Context, c *remote.Conn, account *format.Account) (all, joined []format.Address, _ error) {
	for _, member := range account.Partitions {
		standing, err := c.StandingWithStart(ctx, member)
		switch {
		case err != nil:
			return nil, nil, err
		case standing.Account != account.ID(c.Net):
			all = append(all, member)
		case standing.Young:
			all, joined = append(all, member), append(joined, member)
		}
	}
	return all, joined, nil
}
