package members

import (
	"context"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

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
