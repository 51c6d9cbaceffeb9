// Package transport moves whole binary frames over TLS 1.3, between clients
// and nodes and between nodes. On the wire a frame is a binary WebSocket
// message, so that browsers can speak the same protocol.
package transport

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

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

// Conn carries frames in both directions. One goroutine may Read while another
// Writes. Serve, StepAside and Prefer are the reader's; the rest are safe from any goroutine.
type Conn struct {
	socket *socket
	peer   ed25519.PublicKey
	side   ws.State
	limit  atomic.Int64

	poller *poller // nil unless Serve accepted it

	in       peeker
	inHeader [ws.MaxHeaderSize]byte

	writing   sync.Mutex // Read writes too, when it answers a ping
	out       io.Writer
	outHeader [ws.MaxHeaderSize]byte
}

func newConn(s *socket, in io.Reader, out io.Writer, side ws.State, peer ed25519.PublicKey) *Conn {
	c := &Conn{socket: s, in: peeker{Reader: in}, out: out, side: side, peer: peer}
	c.limit.Store(DefaultReadLimit)
	return c
}

// PeerKey returns the key that the other end proved, or nil for an anonymous
// client. Anyone can make a key: the caller decides whether it means anything.
func (c *Conn) PeerKey() ed25519.PublicKey { return c.peer }

// SetReadLimit sets the size in bytes of the largest frame that Read accepts.
func (c *Conn) SetReadLimit(n int) { c.limit.Store(int64(n)) }

// Prefer makes Read look for data every few milliseconds while the connection is
// in use. A busy Go process hears of ready sockets 128 at a time and in order, so
// one that matters more would otherwise wait behind thousands. Only the reader may call it.
func (c *Conn) Prefer() { c.socket.eager = true }

// Close drops the connection without waiting for the other end, and unblocks
// Read and Write. Frames still on their way may be lost.
func (c *Conn) Close() error { return c.socket.Close() }

// Read returns the next frame, which the caller owns, or io.EOF once the other
// end has closed. After any error the caller must Close the connection.
func (c *Conn) Read() ([]byte, error) { return c.ReadWithin(func(int) error { return nil }) }

// Serve calls step, which must Read one frame, for each frame that comes. It returns once step
// returns false or the connection is closed. Step may run on a goroutine that other connections share.
func (c *Conn) Serve(step func() (more bool)) {
	if tcp, ok := c.socket.Conn.(syscall.Conn); ok && c.poller != nil {
		if raw, err := tcp.SyscallConn(); err == nil {
			c.poller.serve(c, raw, step)
		}
		return
	}
	for step() {
	}
}

// StepAside is how a step says that it is about to wait, so that it holds up no other connection.
func (c *Conn) StepAside() { c.socket.stepAside() }

// buffered reports whether a Read would find something without the socket.
func (c *Conn) buffered() bool {
	c.socket.peeking = true
	n, err := c.in.Reader.Read(c.in.first[:])
	c.socket.peeking, c.in.peeked = false, n > 0
	return n > 0 || !errors.Is(err, os.ErrDeadlineExceeded)
}

// A peeker is a stream whose next byte may have been read already.
type peeker struct {
	io.Reader
	first  [1]byte
	peeked bool
}

func (p *peeker) Read(b []byte) (int, error) {
	if !p.peeked || len(b) == 0 {
		return p.Reader.Read(b)
	}
	b[0], p.peeked = p.first[0], false
	return 1, nil
}

// ReadWithin is Read that calls room, which may block, before it buffers each part of the frame.
func (c *Conn) ReadWithin(room func(bytes int) error) ([]byte, error) {
	var frame []byte
	state := c.side
	for {
		h, err := ws.ReadHeaderBuffer(&c.in, c.inHeader[:])
		if err != nil {
			return nil, err
		}
		if err := ws.CheckHeader(h, state); err != nil {
			return nil, err
		}
		switch {
		case h.OpCode.IsControl():
			err = c.control(h)
		case h.OpCode == ws.OpText:
			err = errText
		case h.Length > c.limit.Load()-int64(len(frame)):
			err = fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, c.limit.Load())
		default:
			err = room(int(h.Length))
			if err == nil {
				frame, err = c.appendPayload(frame, h)
			}
			if err == nil && h.Fin {
				return frame, nil
			}
			state = state.Set(ws.StateFragmented) // browsers split long messages
		}
		if err != nil {
			return nil, err
		}
	}
}

// appendPayload reads the payload that h announces onto the end of frame.
func (c *Conn) appendPayload(frame []byte, h ws.Header) ([]byte, error) {
	start := len(frame)
	if start == 0 {
		frame = make([]byte, h.Length)
	} else {
		frame = append(frame, make([]byte, h.Length)...)
	}
	if _, err := io.ReadFull(&c.in, frame[start:]); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	if h.Mask != [4]byte{} {
		ws.Cipher(frame[start:], h.Mask, 0)
	}
	return frame, nil
}

// control answers a ping or a close.
func (c *Conn) control(h ws.Header) error {
	c.StepAside()
	payload, err := c.appendPayload(nil, h)
	if err != nil {
		return err
	}
	switch h.OpCode {
	case ws.OpPing:
		return c.write(ws.OpPong, payload)
	case ws.OpClose:
		_ = c.write(ws.OpClose, nil) // a courtesy: the other end may be gone
		return io.EOF
	}
	return nil
}

// Write sends one frame and does not keep it. It blocks while the other end is
// not reading. A frame of up to about 240 KiB costs one system call.
func (c *Conn) Write(frame []byte) error { return c.write(ws.OpBinary, frame) }

func (c *Conn) write(op ws.OpCode, payload []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	first := records.Get().(*bytes.Buffer)
	defer records.Put(first)
	first.Reset()

	// Masking shields plaintext proxies from scripts. Inside pinned TLS there
	// are none, so the dialer's mask is zero, which leaves the bytes alone.
	h := ws.Header{Fin: true, OpCode: op, Masked: c.side.ClientSide(), Length: int64(len(payload))}
	if err := ws.WriteHeaderBuffer(first, h, c.outHeader[:]); err != nil {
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
