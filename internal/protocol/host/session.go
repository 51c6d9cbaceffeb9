package host

import "noterelay.example/noterelay/internal/format/wire"

// SessionOf names the process of a node that was last heard from. It is 0 if none was.
func (h *Host) SessionOf(id wire.NodeID) uint64 { return h.peer(id).session }
