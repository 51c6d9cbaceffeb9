package front

import (
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

const (
	frameRoom  = 8 * wire.MaxFrame // for the large frames being read
	smallFrame = 16 << 10          // needs no share of that

	mostRenewals = 64 // of the Patience with one transfer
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
		c.awaitProgress(c.conn.Unsent())
		return false
	case c.share.reading.delays(c.counter.Clock(), size):
		return false
	case size <= smallFrame:
		return true
	case !c.answered: // its token may be revoked
		return false
	case !whole: // to wait for more while holding some could deadlock
		return c.beginFrame(bytes, wire.MaxFrame)
	default:
		return c.beginFrame(bytes, size)
	}
}

// beginFrame takes room for a large frame, of which so many bytes are announced.
func (c *Conn) beginFrame(announced int, room int64) bool {
	if !c.front.frames.acquire(&c.place, room, c.counter.Clock()) {
		return false
	}
	c.told = c.counter.Clock()
	c.awaitProgress(announced)
	return true
}

// emptyFrame has no replies, or no requests.
var emptyFrame = codec.Encode(new(wire.Replies))

// tellProgress follows a read. A client that heard nothing during a slow upload would begin it again elsewhere.
func (c *Conn) tellProgress() {
	if c.place.bytes == 0 || c.conn.Unsent() > 0 {
		return
	}
	if now := c.counter.Clock(); now-c.told >= wire.TellProgressEvery {
		c.told = now
		c.Write(emptyFrame)
	}
}

// moved is about the bytes that have crossed the connection, either way.
func (c *Conn) moved() int { return c.received + c.written - c.conn.Unsent() }

// awaitProgress closes the connection once a transfer of so many bytes has stalled, unless it has a deadline already.
// A slow line may need minutes for one, but a trickle must not hold its room for hours.
func (c *Conn) awaitProgress(bytes int) {
	if c.deadline != nil {
		return
	}
	var timer *time.Timer
	enough := c.moved() + max(transport.LeastProgress, bytes/mostRenewals)
	timer = time.AfterFunc(Patience, func() {
		c.counter.Post(func() {
			switch {
			case c.deadline != timer:
			case c.moved() >= enough:
				c.deadline = nil
				c.awaitProgress(bytes)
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
