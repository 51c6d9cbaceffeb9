package serve

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A client that does not read its replies is dropped once they pass these sizes.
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

// queue needs the client's lock.
func (c *client) queue(r wire.Reply) {
	bytes := int64(wire.SizeOf(r.Body))
	if c.bytes > maxUnread || c.bytes > littleUnread && c.server.unread.Load() > min(maxAllUnread, c.server.QueueBytes) {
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
		bytes += int64(wire.SizeOf(c.replies[count].Body))
	}
	frame, c.replies = c.replies[:count], c.replies[count:]
	if count == 0 {
		frame, c.replies, c.writing = nil, nil, false
	}
	return frame, bytes
}
