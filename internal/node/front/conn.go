package front

import (
	"bytes"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// lastWords is how long a connection stays open once it has been told why it ends.
const lastWords = time.Second

// A Session answers one client. Nothing else does once it has begun, since only it
// knows which requests were taken. Its methods run on the counter's goroutine, and must not wait.
type Session interface {
	// HasRoom reports whether the client's next frame may be read.
	HasRoom() bool
	// Take is given each frame, and must not keep it. If the token is bound, the first one has shown the holder's key.
	Take(frame []byte)
	// Expel has it tell the client why the connection ends.
	Expel(why *wire.Problem)
	// End comes last.
	End()
}

// A Conn is the connection of a client whose token is signed. It is a transport.Handler, and only its counter may use it.
type Conn struct {
	*Caller
	front    *Front
	counter  *Counter
	conn     *transport.Conn
	held     *Held[share]
	share    *share // in that
	open     func(*Conn) Session
	session  Session
	greeting *door.Greeting // of a sealed visit, until it is sent

	unproven bool // its token is bound, and it has yet to show the key
	unpaid   int  // what it has cost meanwhile
	received int  // and since
	written  int  // to it
	answered bool // by its session
	saidAll  bool // its last frame was empty, so it ends once it has its answers
	draining bool // those are made, and it is still reading them
	deaf     bool // it takes no more frames
	finished bool // and has been sent its last
	ended    bool
	unread   int64 // bytes of its replies, as last tallied

	place    place         // in the room for large frames
	told     time.Duration // when it was given that, or last heard that its frame comes in
	deadline *time.Timer   // for its holder's key, for the large frame that it sends, or for reading its replies
}

// Adopt has the counter call open, and pass the client's frames to that session until the connection ends. It reports whether it will.
func (k *Counter) Adopt(conn *transport.Conn, caller *Caller, open func(*Conn) Session) bool {
	return k.Worker.Adopt(conn, k.newConn(conn, caller, open)) == nil
}

func (k *Counter) newConn(conn *transport.Conn, caller *Caller, open func(*Conn) Session) *Conn {
	c := &Conn{Caller: caller, front: k.front, counter: k, conn: conn, open: open}
	conn.LendFrames()
	conn.SetMeter(c)
	return c
}

// Begin implements transport.Handler.
func (c *Conn) Begin() {
	c.held = c.front.shares.Hold(c.Token)
	c.share = &c.held.Share
	c.place = place{tenant: &c.share.tenant, evict: c.Close}
	c.unproven = !c.HoldsToken()
	if c.unproven {
		c.setDeadline()
	} else {
		c.conn.SetReadLimit(wire.MaxFrame)
	}
	c.session = c.open(c)
}

// End implements transport.Handler.
func (c *Conn) End() {
	c.ended = true
	c.tally(0)
	c.releaseRoom()
	c.session.End()
	c.held.Release()
}

// Drained implements transport.Handler.
func (c *Conn) Drained() {
	c.tally(0)
	if c.draining {
		c.Finish()
	}
}

// Refuse implements transport.Handler.
func (c *Conn) Refuse(tooLarge error) { c.expel(wire.Problemf(wire.Invalid, "%v", tooLarge)) }

func (c *Conn) expel(why *wire.Problem) {
	c.session.Expel(why)
	c.stopReading()
}

// Take implements transport.Handler.
func (c *Conn) Take(frame []byte) {
	c.releaseRoom()
	if c.unproven { // so a copy of a bound token uses up nothing of its holder's
		if !c.showsHolder(frame) {
			c.expel(wire.Problemf(wire.Denied, "the access token works only with the key of %v", c.Token.Holder))
			return
		}
		if !c.conn.Seat(c.Token.Delegated()) {
			c.expel(noPlace())
			return
		}
		c.unproven = false
		c.conn.SetReadLimit(wire.MaxFrame)
	}
	c.saidAll = bytes.Equal(frame, emptyFrame)
	c.session.Take(frame)
}

func (c *Conn) showsHolder(frame []byte) bool {
	var first wire.Requests
	if codec.Decode(frame, &first) != nil || len(first) == 0 {
		return false
	}
	key := first[0].Key
	return key != nil && key.Address == c.Token.Holder && c.Holds(c.front.network, key)
}

// Write sends a frame of replies, and does not keep it. It reports whether the connection takes more.
func (c *Conn) Write(frame []byte) bool {
	if c.ended {
		return false
	}
	c.answered, c.written = true, c.written+len(frame)
	if c.conn.Unsent() > transport.MaxUnsent || c.send(frame) != nil {
		c.ended = true
		c.Close()
	}
	c.tally(int64(c.conn.Unsent()))
	return !c.ended
}

// Finish follows the session's last frame, and closes the connection once the client has had time to read that.
func (c *Conn) Finish() {
	c.draining = c.saidAll && !c.deaf && !c.ended && c.conn.Unsent() > 0
	if c.draining {
		c.awaitProgress(c.conn.Unsent())
		return
	}
	c.stopReading()
	if !c.finished && !c.ended {
		c.finished = true
		c.deadline.Reset(lastWords)
	}
	c.conn.SaidAll()
}

// stopReading takes no more frames. It waits for the session to say why, which at a gateway takes a node's answer.
func (c *Conn) stopReading() {
	if c.deaf || c.ended {
		return
	}
	c.deaf = true
	c.conn.Skip()
	c.conn.Unseat()
	c.releaseRoom()
	c.setDeadline()
}

// Close ends the connection at once. Any goroutine may call it.
func (c *Conn) Close() { _ = c.conn.Close() }
