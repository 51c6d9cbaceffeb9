package front

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

const (
	frameRoom  = 8 * wire.MaxFrame // for the large frames being read
	smallFrame = 16 << 10          // needs no share of that
)

// Room implements transport.Handler. It buffers a large frame only within the token's and the front's room for them, and only for a while.
//
// It also holds back a client that is behind with its replies. A client in a burst writes faster than it reads. To drop it would leave
// all its open notes in doubt, even those that were declined. The rest of the room is for the replies to the requests that were taken already.
func (c *Conn) Room(bytes int, whole bool) bool {
	switch size := int64(bytes); {
	case size <= c.place.bytes && c.place.bytes > 0:
		return true
	case c.unproven: // its read limit is small
		return true
	case !c.session.HasRoom():
		return false
	case c.behind():
		c.setDeadline()
		return false
	case c.share.reading.delays(c.counter.Clock(), size):
		return false
	case size <= smallFrame:
		return true
	case !c.answered: // its token may be revoked
		return false
	case !whole: // to wait for more while holding some could deadlock
		return c.acquireRoom(wire.MaxFrame)
	default:
		return c.acquireRoom(size)
	}
}

func (c *Conn) acquireRoom(bytes int64) bool {
	if !c.front.frames.acquire(&c.place, bytes, c.counter.Clock()) {
		return false
	}
	if c.deadline == nil {
		c.awaitProgress()
	}
	return true
}

// awaitProgress closes the connection once its large frame has stalled. A slow line may need minutes for one.
func (c *Conn) awaitProgress() {
	var timer *time.Timer
	before := c.received
	timer = time.AfterFunc(Patience, func() {
		c.counter.Post(func() {
			switch {
			case c.deadline != timer:
			case c.received-before >= transport.LeastProgress:
				c.awaitProgress()
			default:
				c.Close()
			}
		})
	})
	c.deadline = timer
}

// setDeadline closes the connection, unless it has sent a whole frame in time.
func (c *Conn) setDeadline() {
	if c.deadline == nil {
		c.deadline = time.AfterFunc(Patience, c.Close)
	}
}

func (c *Conn) releaseRoom() {
	if c.deadline != nil {
		c.deadline.Stop()
		c.deadline = nil
	}
	if c.place.bytes > 0 {
		c.front.frames.release(&c.place, c.counter.Clock())
	}
}
