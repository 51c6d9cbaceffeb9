package history

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Rebuild returns key's header and balances after a transition, or for 0 the last, from the key alone.
func Rebuild(ctx context.Context, c *remote.Conn, key format.Key, number uint64, progress func(done, total uint64)) (*api.Event, error) {
	request := wire.ReadChain{Partition: key.Address(), From: number, Changes: true}
	page, err := c.ReadChain(ctx, key, request, number)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return &api.Event{Header: format.Header{Partition: key.Address()}}, err
	}
	e, err := api.OpenHead(c.Net, key, &page.Stretch.Headers[0], page.Changes[0])
	if err != nil {
		return nil, err
	}
	pages := func(yield func(*wire.History, error) bool) { yield(page, nil) }
	request.From = max(e.Checkpoint, 1)
	if request.From < e.Number {
		pages = c.Walk(ctx, key, request, e.Number)
	}
	if err := api.Replay(e, c.Net, key, pages, progress); err != nil {
		return nil, err
	}
	return e, nil
}
