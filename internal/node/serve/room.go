package serve

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

const (
	frameRoom  = 8 * wire.MaxFrame // for the large frames being read
	smallFrame = 16 << 10          // needs no share of that

	// A client that does not read its replies is dropped once they pass transport.MaxUnsent, or
	// everyone's pass maxAllUnread and it has more than a little. Well before that, it is read no further.
	maxAllUnread = 192 << 20
	littleUnread = 64 << 10
)

// Room implements transport.Handler. It buffers a large frame only within the token's and the node's room for them, and only for a while.
//
// It also holds back a client that is behind with its replies. A client in a burst writes faster than it reads. To drop it would leave
// all its open notes in doubt, even those that were declined. The rest of the room is for the replies to the requests that were taken already.
func (c *client) Room(bytes int, whole bool) bool {
	switch size := int64(bytes); {
	case size <= c.frameRoom && c.frameRoom > 0:
		return true
	case c.fills(3):
		c.setDeadline()
		return false
	case size <= smallFrame:
		return true
	case !whole: // to wait for more while holding some could deadlock
		return c.acquireRoom(wire.MaxFrame)
	default:
		return c.acquireRoom(size)
	}
}

// acquireRoom takes the token's room first, so that a token that has used its own up is in nobody's way.
func (c *client) acquireRoom(bytes int64) bool {
	if !c.share.frameRoom.TryAcquire(bytes) {
		return false
	}
	if !c.server.frameRoom.TryAcquire(bytes) {
		c.share.frameRoom.Release(bytes)
		return false
	}
	c.frameRoom = bytes
	c.setDeadline()
	return true
}

// setDeadline closes the connection, unless it has sent a whole frame in time.
func (c *client) setDeadline() {
	if c.deadline == nil {
		c.deadline = time.AfterFunc(patience, func() { _ = c.conn.Close() })
	}
}

func (c *client) releaseRoom() {
	if c.deadline != nil {
		c.deadline.Stop()
		c.deadline = nil
	}
	if c.frameRoom > 0 {
		c.server.frameRoom.Release(c.frameRoom)
		c.share.frameRoom.Release(c.frameRoom)
		c.frameRoom = 0
	}
}

// fills reports whether the unread replies take more than one such part of their room.
func (c *client) fills(parts int64) bool {
	unread := int64(c.conn.Unsent())
	if unread <= littleUnread {
		return false
	}
	all := int64(0)
	for _, st := range c.server.stations {
		all += st.Unsent()
	}
	return unread > transport.MaxUnsent/parts || all > min(maxAllUnread, c.server.QueueBytes)/parts
}
