package remote

import (
	"context"
	"errors"
)

// VerifySaved runs verify, which checks a proof from an earlier run against Network. A key that is newer
// than the network file may have signed that, so if it fails, it runs again after a Refresh.
func (c *Conn) VerifySaved(ctx context.Context, verify func() error) error {
	if verify() == nil {
		return nil
	}
	unreachable := c.Refresh(ctx)
	if err := verify(); err != nil {
		return errors.Join(err, unreachable)
	}
	return nil
}
