package link

import (
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// learnHandovers adopts those in a frame, which come ahead of the replies that need them.
func (c *conn) learnHandovers(replies wire.Replies) error {
	for _, reply := range replies {
		if handovers, ok := reply.Body.(*format.Handovers); ok {
			if err := c.pool.Network.Adopt(*handovers...); err != nil {
				return fmt.Errorf("it sent a handover that does not hold: %w", err)
			}
		}
	}
	return nil
}
