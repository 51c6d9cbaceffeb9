package link

import (
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

const (
	frameBytes     = 1 << 20 // a frame takes no further request past this
	maxCredentials = 1024

	// A node that stops answers first, so a write may fail while receipts wait to be read.
	// The reader then comes to the end by itself.
	lastReplies = time.Second
)

// A conn matches one connection's replies to its requests.
type conn struct {
	socket      *transport.Conn
	challenge   format.Challenge
	credentials map[format.Address]*format.Credential // the writing goroutine's
	queued      chan struct{}
	redirect    func(address string)

	mu    sync.Mutex
	queue []outgoing
	open  map[uint64]expected
	calls int // the open requests that count against wire.MaxOpen
}

type outgoing struct {
	id   uint64
	key  *format.Key
	body codec.Value
}

type expected struct {
	hear  func(codec.Value)
	notes int // of a Send, still unanswered
}

func newConn(socket *transport.Conn) *conn {
	return &conn{socket: socket, queued: make(chan struct{}, 1), open: map[uint64]expected{}}
}

func (c *conn) close() { _ = c.socket.Close() }

func (c *conn) idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.open) == 0
}

// enqueue must not be called once the conn's peer has let go of it.
func (c *conn) enqueue(id uint64, key *format.Key, body codec.Value, hear func(codec.Value)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	want := expected{hear: hear}
	if send, ok := body.(*wire.Send); ok {
		want.notes = len(send.Notes)
	} else if _, ping := body.(*wire.Ping); ping || c.calls < wire.MaxOpen-8 { // the rest is room for pings
		c.calls++
	} else {
		return false
	}
	c.open[id], c.queue = want, append(c.queue, outgoing{id, key, body})
	select {
	case c.queued <- struct{}{}:
	default:
	}
	return true
}

// write sends all that queued up during the last write in as few frames as it can.
func (c *conn) write(net *format.Network) {
	var batch []outgoing
	var frame wire.Requests
	failed := false
	for range c.queued {
		c.mu.Lock()
		batch, c.queue = c.queue, batch[:0]
		c.mu.Unlock()
		size := 0
		for i, out := range batch {
			frame = append(frame, wire.Request{ID: out.id, Key: c.credential(net, out.key), Body: out.body})
			size += sizeOf(out.body)
			if size < frameBytes && len(frame) < wire.MaxPerFrame && i < len(batch)-1 {
				continue
			}
			codec.Borrow(frame.Code, func(encoded []byte) {
				if !failed && c.socket.Write(encoded) != nil {
					failed = true
					time.AfterFunc(lastReplies, c.close)
				}
			})
			clear(frame)
			frame, size = frame[:0], 0
		}
		clear(batch)
	}
}

func sizeOf(body codec.Value) int {
	switch body := body.(type) {
	case *wire.Send:
		return format.SizeOf(body.Notes)
	case *wire.Submit:
		return body.Transition.Size() + 10*len(body.Transition.Marks)
	case *wire.ReadRoot:
		return 32 * (len(body.Account.Partitions) + format.MaxAuditors)
	}
	return 256
}

func (c *conn) credential(net *format.Network, key *format.Key) *format.Credential {
	if key == nil {
		return nil
	}
	credential := c.credentials[key.Address()]
	if credential == nil {
		if c.credentials == nil || len(c.credentials) == maxCredentials {
			c.credentials = map[format.Address]*format.Credential{}
		}
		credential = c.challenge.Answer(net, *key)
		c.credentials[key.Address()] = credential
	}
	return credential
}

func readReplies(socket *transport.Conn) (replies wire.Replies, err error) {
	frame, err := socket.Read()
	if err == nil {
		err = codec.Decode(frame, &replies)
	}
	return replies, err
}

// read hands out replies until the connection fails.
func (c *conn) read(heard func()) error {
	for {
		replies, err := readReplies(c.socket)
		if err != nil {
			return err
		}
		heard()
		for _, reply := range replies {
			if problem, ok := reply.Body.(*wire.Problem); ok && reply.ID == 0 {
				return problem
			}
			if to, ok := reply.Body.(*wire.Redirect); ok {
				c.redirect(to.Address)
			} else if hear := c.match(reply); hear != nil {
				hear(reply.Body)
			}
		}
	}
}

func (c *conn) match(reply wire.Reply) func(codec.Value) {
	c.mu.Lock()
	defer c.mu.Unlock()
	want, found := c.open[reply.ID]
	if found && want.notes == 0 {
		c.calls--
	}
	if n := notesIn(reply.Body); n > 0 && n < want.notes {
		c.open[reply.ID] = expected{want.hear, want.notes - n}
	} else {
		delete(c.open, reply.ID)
	}
	return want.hear
}

// notesIn counts the notes that a reply to a Send answers. With 0 it answers all the rest.
func notesIn(reply codec.Value) int {
	switch reply := reply.(type) {
	case *wire.Receipts:
		return len(reply.Notes)
	case *wire.Problem:
		return len(reply.Notes)
	}
	return 0
}

// abandon tells the open requests that no reply will come.
func (c *conn) abandon() {
	c.mu.Lock()
	open := c.open
	c.open = nil
	close(c.queued)
	c.mu.Unlock()
	for _, want := range open {
		want.hear(nil)
	}
}
