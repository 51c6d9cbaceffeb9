// Package transport moves whole binary frames over TLS 1.3, between clients
// and nodes and between nodes. On the wire a frame is a binary WebSocket
// message, so that browsers can speak the same protocol. A wallet's frames may
// come in a sealed visit instead, on the same port: see package door.
//
// The side that dials builds everywhere. The side that serves needs Linux.
package transport

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/gobwas/ws"
)

// DefaultReadLimit is the largest frame that a new Conn reads.
const DefaultReadLimit = 4 << 10

// recordSize is the most plaintext that one TLS record carries.
const recordSize = 16 << 10

// ErrTooLarge reports an incoming frame past the read limit.
var ErrTooLarge = errors.New("frame is too large")

var errText = errors.New("text frames are not supported")

// records lends write buffers, so that an idle connection holds none.
var records = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, recordSize)) }}

// Conn carries frames in both directions. One goroutine may Read while another Writes, until
// a Worker serves it. From then on only that worker's goroutine may Write. Close is always safe.
type Conn struct {
	socket  *socket
	peer    ed25519.PublicKey
	binding []byte // nil unless it is direct
	side    ws.State
	limit   atomic.Int64

	sealed bool // it is a sealed visit

	users       atomic.Int32 // the server's call of its handler, and a worker
	leave       func()       // gives up its place in a server, once both are done; or nil
	hall        *hall        // nil unless an anonymous client has dialled it
	moreSockets int          // that it takes places for, besides its own
	placed      bool         // it has been seated, or unseated

	in       io.Reader
	meter    Meter // or nil
	incoming incoming
	lends    bool
	lent     *[]byte // the buffer of the frame that is being read, if it goes back to a pool

	writing   sync.Mutex // Read writes too, when it answers a ping
	out       io.Writer
	outHeader [ws.MaxHeaderSize]byte
}

func newConn(s *socket, in io.Reader, out io.Writer, side ws.State, peer ed25519.PublicKey) *Conn {
	c := &Conn{socket: s, in: in, out: out, side: side, peer: peer}
	c.limit.Store(DefaultReadLimit)
	return c
}

// hand has a server's handler use the connection, and then closes it unless a worker has adopted it.
func (c *Conn) hand(handle func(*Conn)) {
	c.users.Add(1)
	defer c.letGo()
	handle(c)
}

func (c *Conn) letGo() {
	if c.users.Add(-1) == 0 && c.leave != nil {
		c.leave()
		_ = c.socket.Conn.Close()
	}
}

// PeerKey returns the key that the other end proved, or nil for an anonymous
// client. Anyone can make a key: the caller decides whether it means anything.
func (c *Conn) PeerKey() ed25519.PublicKey { return c.peer }

// SetReadLimit sets the size in bytes of the largest frame that Read accepts.
func (c *Conn) SetReadLimit(n int) { c.limit.Store(int64(n)) }

// Close drops the connection without waiting for the other end, and unblocks
// Read and Write. Frames still on their way may be lost.
func (c *Conn) Close() error { return c.socket.Close() }

// Gather sends the frames that fill writes in as few system calls as it can.
func (c *Conn) Gather(fill func() error) error { return c.socket.gather(fill) }

// Write sends one frame and does not keep it. It blocks while the other end is not reading,
// unless a Worker serves the connection. A frame of up to about 240 KiB costs one system call.
func (c *Conn) Write(frame []byte) error { return c.write(ws.OpBinary, frame) }

func (c *Conn) write(op ws.OpCode, payload []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	first := records.Get().(*bytes.Buffer)
	defer records.Put(first)
	first.Reset()

	if err := c.writeHeader(first, op, len(payload)); err != nil {
		return err
	}
	n := min(len(payload), recordSize-first.Len())
	first.Write(payload[:n])
	if n == len(payload) {
		_, err := c.out.Write(first.Bytes())
		return err
	}
	return c.socket.gather(func() error {
		if _, err := c.out.Write(first.Bytes()); err != nil {
			return err
		}
		_, err := c.out.Write(payload[n:])
		return err
	})
}

func (c *Conn) writeHeader(to *bytes.Buffer, op ws.OpCode, length int) error {
	if c.sealed {
		_, err := to.Write(binary.BigEndian.AppendUint32(c.outHeader[:0], uint32(length)))
		return err
	}
	// Masking shields plaintext proxies from scripts. Inside pinned TLS there
	// are none, so the dialer's mask is zero, which leaves the bytes alone.
	h := ws.Header{Fin: true, OpCode: op, Masked: c.side.ClientSide(), Length: int64(length)}
	return ws.WriteHeaderBuffer(to, h, c.outHeader[:])
}
