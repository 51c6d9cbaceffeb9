package remote

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// AwaitOwnAnswers returns once a fetch will find the answers that this client has just had for a key, so that it reads its own writes.
func (c *Conn) AwaitOwnAnswers(ctx context.Context, to format.Address) {
	list := c.Answers.Of(to)
	for _, a := range list {
		for wait := time.Millisecond; time.Since(a.At) < wire.DoubtAfter; wait *= 2 {
			if fate, err := c.Search(ctx, to, a.ID, api.Payer{}); fate != api.Unknown || err != nil || !pause.For(ctx, wait) {
				break // the fetch will meet an error too
			}
		}
	}
	c.Answers.Forget(list...)
}
