package client

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Submit commits a transition that no Writer made, and fences the key's writers.
func (c *Client) Submit(ctx context.Context, key Key, t *format.Transition) error {
	claim := format.Claim{Counter: uint64(time.Now().UnixMicro())}
	_, _, err := link.Do[*Stretch](ctx, c.pool, link.Call{Body: &wire.Submit{Claim: claim, Transition: t}, Key: &key}, nil)
	return err
}
