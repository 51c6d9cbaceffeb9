package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gobwas/ws"
)

// errNoRoom means that a frame's next part must wait until there is room for it.
var errNoRoom = errors.New("no room for the frame yet")

// incoming is the frame that is being read. A worker's reads stop wherever the bytes
// that have come end, so all progress is kept here. Browsers send a long frame in parts.
type incoming struct {
	head, scratch [ws.MaxHeaderSize]byte
	parser        bytes.Reader

	filled  int       // of the head, and then of the payload
	header  ws.Header // of the part, once parsed
	parsed  bool
	payload []byte // of the part, once there is room for it; never nil then

	frame   []byte // the parts so far, and this one
	inParts bool
}

// Read returns the next frame, which the caller owns, or io.EOF once the other
// end has closed. After any error the caller must Close the connection.
// In a server it fails once far more has come than the largest frame would need.
func (c *Conn) Read() ([]byte, error) {
	if s := c.socket; c.side.ServerSide() {
		s.most = s.cost + StrangerCost + 2*int(c.limit.Load())
		defer func() { s.most = 0 }()
	}
	return c.read(func(int, bool) bool { return true })
}

// Linger throws input away until the other end closes or the time is up, since closing with input unread could lose what was last written.
func (c *Conn) Linger(longest time.Duration) {
	until := time.Now().Add(longest)
	_ = c.socket.SetReadDeadline(until) // if that fails, so does the read
	if _, err := io.CopyN(io.Discard, c.socket, StrangerCost); err == nil {
		time.Sleep(time.Until(until))
	}
}

// read is Read that asks for room before it buffers each part. After errNoRoom or errNoData it can go on.
func (c *Conn) read(room func(bytes int, whole bool) bool) ([]byte, error) {
	for in := &c.incoming; ; {
		if err := c.readHeader(); err != nil {
			return nil, err
		}
		if err := c.readPayload(room); err != nil {
			return nil, err
		}
		h, payload := in.header, in.payload
		in.parsed, in.payload, in.filled = false, nil, 0
		switch {
		case h.OpCode.IsControl():
			if err := c.control(h.OpCode, payload); err != nil {
				return nil, err
			}
		case h.Fin:
			frame := in.frame
			in.frame, in.inParts = nil, false
			return frame, nil
		default:
			in.inParts = true
		}
	}
}

// fill reads until the first len(p) bytes of p are filled.
func (c *Conn) fill(p []byte) error {
	in := &c.incoming
	if in.filled >= len(p) {
		return nil
	}
	n, err := io.ReadFull(c.in, p[in.filled:])
	in.filled += n
	if errors.Is(err, io.EOF) && (in.filled > 0 || in.parsed) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// headerSize works out a header's length from its second byte.
func headerSize(second byte) int {
	size := ws.MinHeaderSize
	if second&0x80 != 0 { // a mask
		size += 4
	}
	switch second & 0x7f {
	case 126:
		size += 2
	case 127:
		size += 8
	}
	return size
}

// parseHeader reads the header of the next part. In a sealed visit each frame is whole, and has only a length.
func (c *Conn) parseHeader() (ws.Header, error) {
	in := &c.incoming
	if c.sealed {
		err := c.fill(in.head[:lengthBytes])
		return ws.Header{Fin: true, OpCode: ws.OpBinary, Length: int64(binary.BigEndian.Uint32(in.head[:]))}, err
	}
	if err := c.fill(in.head[:ws.MinHeaderSize]); err != nil {
		return ws.Header{}, err
	}
	head := in.head[:headerSize(in.head[1])]
	if err := c.fill(head); err != nil {
		return ws.Header{}, err
	}
	state := c.side
	if in.inParts {
		state = state.Set(ws.StateFragmented)
	}
	in.parser.Reset(head)
	h, err := ws.ReadHeaderBuffer(&in.parser, in.scratch[:])
	if err == nil {
		err = ws.CheckHeader(h, state)
	}
	return h, err
}

func (c *Conn) readHeader() error {
	in := &c.incoming
	if in.parsed {
		return nil
	}
	h, err := c.parseHeader()
	switch limit := c.limit.Load(); {
	case err != nil:
		return err
	case h.OpCode == ws.OpText:
		return errText
	case !h.OpCode.IsControl() && h.Length > limit-int64(len(in.frame)):
		return fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, limit)
	}
	in.header, in.parsed, in.filled = h, true, 0
	c.socket.cost += pieceCost
	return nil
}

func (c *Conn) readPayload(room func(bytes int, whole bool) bool) error {
	in := &c.incoming
	h, start := &in.header, len(in.frame)
	switch {
	case in.payload != nil:
	case h.OpCode.IsControl():
		in.payload = make([]byte, h.Length)
	case !room(start+int(h.Length), h.Fin):
		return errNoRoom
	case start == 0:
		in.frame = c.buffer(int(h.Length))
		in.payload = in.frame
	default:
		in.frame = append(in.frame, make([]byte, h.Length)...)
		in.payload = in.frame[start:]
	}
	if err := c.fill(in.payload); err != nil {
		return err
	}
	if h.Mask != [4]byte{} {
		ws.Cipher(in.payload, h.Mask, 0)
	}
	return nil
}

// control answers a ping or a close.
func (c *Conn) control(op ws.OpCode, payload []byte) error {
	switch op {
	case ws.OpPing:
		return c.write(ws.OpPong, payload)
	case ws.OpClose:
		_ = c.write(ws.OpClose, nil) // a courtesy: the other end may be gone
		return io.EOF
	}
	return nil
}
