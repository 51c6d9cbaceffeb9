package remote

import (
	"context"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// LastRecovery returns when the operators last recovered from lost disks, or 0. It asks a majority of those with a key's shard.
func (c *Conn) LastRecovery(ctx context.Context, key format.Address) (slip.Time, error) {
	standing, err := c.Standing(ctx, key, true)
	if err != nil {
		return 0, err
	}
	return slip.Time(standing.Recovered), nil
}
