package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// LastEcho returns when this process sent the latest envelope that a node has shown it received, and whether there is one.
func (h *Host) LastEcho(id wire.NodeID) (sent time.Duration, ever bool) {
	sent = h.peer(id).echoed
	return sent, sent != 0
}
