package serve

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// A client that does not read its replies is dropped once they pass these sizes. Well before that, the
// node stops taking its requests: see awaitReader.
const (
	maxUnread    = 32 << 20  // its own
	maxAllUnread = 192 << 20 // everyone's, if it has more than a little
	littleUnread = 64 << 10

	frameRoom  = 8 * wire.MaxFrame // for the large frames being read
	replyFrame = 256 << 10         // where a frame of replies is cut
	maxTokens  = 1 << 17           // whose shares are tracked
)

// Answer queues replies for the connections that are still there. It never blocks on one.
func (s *Server) Answer(answers []wire.Answer) {
	if len(answers) == 0 {
		return
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, a := range answers {
		if c := s.byID[a.Conn]; c != nil {
			c.reply(a.Reply)
			continue
		}
		select {
		case s.local[a.Conn] <- a.Body:
		default:
		}
	}
}

func (c *client) reply(r wire.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.following && c.told < c.server.Network.Generation() {
		c.tellHandovers()
	}
	c.queue(r)
}

// weightOf is about how much memory a queued reply holds.
func weightOf(body codec.Value) int64 {
	if problem, declined := body.(*wire.Problem); declined { // a burst gets one for each note, so a safe guess would soon add up
		return int64(256 + 32*len(problem.Notes))
	}
	return int64(wire.SizeOf(body))
}

// fills reports whether the unread replies take more than one such part of their room. It needs the client's lock.
func (c *client) fills(parts int64) bool {
	allRoom := min(maxAllUnread, c.server.QueueBytes)
	return c.bytes > maxUnread/parts || c.bytes > littleUnread && c.server.unread.Load() > allRoom/parts
}

// awaitReader holds back the next requests of a client that is behind with its replies, and reports whether it caught up.
// A client in a burst writes faster than it reads. To drop it would leave all its open notes in doubt, even
// those that were declined. The rest of the room is for the replies to the requests that were taken already.
func (c *client) awaitReader(ctx context.Context) bool {
	behind := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.fills(3)
	}
	if !behind() {
		return true
	}
	c.conn.StepAside()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for behind() {
		if !pause.For(ctx, 5*time.Millisecond) {
			return false
		}
	}
	return true
}

// queue needs the client's lock.
func (c *client) queue(r wire.Reply) {
	bytes := weightOf(r.Body)
	if c.fills(1) {
		_ = c.conn.Close()
		return
	}
	c.settle(&r)
	c.server.unread.Add(bytes)
	c.replies, c.bytes = append(c.replies, r), c.bytes+bytes
	if !c.writing { // an idle connection has no writer
		c.writing = true
		if c.bytes > littleUnread {
			go c.write()
		} else {
			c.server.replyWriters[c.id%uint64(len(c.server.replyWriters))].add(c.write)
		}
	}
}

func (c *client) write() {
	for frame, bytes := c.nextFrame(0); frame != nil; frame, bytes = c.nextFrame(bytes) {
		codec.Borrow(frame.Code, func(b []byte) {
			if c.conn.Write(b) != nil {
				_ = c.conn.Close()
			}
		})
	}
}

// nextFrame accounts for the bytes just written, and takes the next replies, or nil.
func (c *client) nextFrame(written int64) (frame wire.Replies, bytes int64) {
	c.server.unread.Add(-written)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes -= written
	count := 0
	for ; count < len(c.replies) && bytes < replyFrame; count++ {
		bytes += weightOf(c.replies[count].Body)
	}
	frame, c.replies = c.replies[:count], c.replies[count:]
	if count == 0 {
		frame, c.replies, c.writing = nil, nil, false
	}
	return frame, bytes
}
