package members

import (
	"context"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// FarewellOf returns the proof of a chain's head, if that is final under this version of its account.
func FarewellOf(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account) (*format.Farewell, error) {
	page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address(), Changes: true}, 0)
	if err != nil || len(page.Changes) == 0 {
		return nil, err
	}
	public, _, err := format.SplitChange(page.Changes[0])
	if err != nil || !public.Final || public.Roster.Version != account.Version() {
		return nil, err
	}
	return &format.Farewell{Stretch: page.Stretch, Change: page.Changes[0]}, nil
}
