package node

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/revoke"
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

// clients is the open client connections.
type clients struct {
	frameRoom *semaphore.Weighted
	scribe    scribe
	unread    atomic.Int64

	mu     sync.RWMutex
	byID   map[uint64]*client
	local  map[uint64]chan codec.Value // the node's own calls
	last   uint64
	shares *lru.Cache[revoke.Name, *share]
}

func newClients() *clients {
	shares, _ := lru.New[revoke.Name, *share](maxTokens) // fails only for a size below 1
	// Ids start at random, so that an answer from before a restart finds nobody.
	return &clients{frameRoom: semaphore.NewWeighted(frameRoom), byID: map[uint64]*client{}, local: map[uint64]chan codec.Value{},
		last: rand.Uint64N(1 << 48), shares: shares}
}

// add admits a client, or returns why not. The limit spans the node's ports.
func (cs *clients) add(c *client) *wire.Problem {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if len(cs.byID) >= c.MaxConnections {
		return wire.Problemf(wire.Overloaded, "this node serves %d connections at once; try another", c.MaxConnections)
	}
	if c.revoked.Has(revoke.NameOf(c.token)) { // under the lock, so that expel misses nobody
		return revokedProblem()
	}
	c.share = cs.share(c.token)
	if most := connectionsFor(c.token, c.MaxConnections); c.share.connections >= most {
		return wire.Problemf(wire.Overloaded, "the access token may have %d connections to one node", most)
	}
	cs.last++
	c.share.connections++
	c.id, cs.byID[cs.last] = cs.last, c
	return nil
}

// addLocal returns a connection id for one call, and where its reply will come.
func (cs *clients) addLocal() (uint64, <-chan codec.Value) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.last++
	cs.local[cs.last] = make(chan codec.Value, 1)
	return cs.last, cs.local[cs.last]
}

func (cs *clients) remove(id uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c := cs.byID[id]; c != nil {
		c.share.connections--
	}
	delete(cs.byID, id)
	delete(cs.local, id)
}

func (cs *clients) count() int {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	return len(cs.byID)
}

// answer queues replies for the connections that are still there. It never blocks on one.
func (cs *clients) answer(answers []wire.Answer) {
	if len(answers) == 0 {
		return
	}
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	for _, a := range answers {
		if c := cs.byID[a.Conn]; c != nil {
			c.reply(a.Reply)
			continue
		}
		select {
		case cs.local[a.Conn] <- a.Body:
		default:
		}
	}
}

// weight is about the size of a reply, and never far below it.
func weight(body codec.Value) (bytes int64) {
	switch m := body.(type) {
	case *wire.Page:
		for i := range m.Runs {
			bytes += int64(m.Runs[i].Size())
		}
	case *wire.History:
		for _, change := range m.Changes {
			bytes += int64(len(change))
		}
		bytes += weight(&m.Stretch)
	case *format.Stretch:
		for i := range m.Headers {
			bytes += int64(256 + 4*len(m.Headers[i].Marks))
		}
	case *format.Root:
		bytes = int64(128 * len(m.Leaves))
	case *wire.Receipts:
		bytes = int64(448 * len(m.Notes))
	case *wire.Problem:
		bytes = int64(32 * len(m.Notes))
	}
	return bytes + 1024
}

func (c *client) reply(r wire.Reply) {
	bytes := weight(r.Body)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes > maxUnread || c.bytes > littleUnread && c.clients.unread.Load() > maxAllUnread {
		_ = c.conn.Close()
		return
	}
	c.count(&r)
	delete(c.open, r.ID)
	c.clients.unread.Add(bytes)
	c.replies, c.bytes = append(c.replies, r), c.bytes+bytes
	if !c.writing { // an idle connection has no writer
		c.writing = true
		if c.bytes > littleUnread {
			go c.write()
		} else {
			c.clients.scribe.add(c.write)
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
	c.clients.unread.Add(-written)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes -= written
	count := 0
	for ; count < len(c.replies) && bytes < replyFrame; count++ {
		bytes += weight(c.replies[count].Body)
	}
	frame, c.replies = c.replies[:count], c.replies[count:]
	if count == 0 {
		frame, c.replies, c.writing = nil, nil, false
	}
	return frame, bytes
}
