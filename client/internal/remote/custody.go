package remote

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// LastPublic returns the last header of key's chain, and the public part of its change.
func (c *Conn) LastPublic(ctx context.Context, key format.Key) (head format.Header, public format.Public, err error) {
	page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address(), Changes: true}, 0)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return head, public, err
	}
	head = page.Stretch.Headers[0]
	if format.ChangeHash(c.Net, page.Changes[0]) != head.ChangeHash {
		return head, public, fmt.Errorf("transition %d has no state change that matches its header", head.Number)
	}
	public, _, err = format.SplitChange(page.Changes[0])
	return head, public, err
}

func WasRecovered(key format.Key) bool { return key.Custody().Generation > 0 }
