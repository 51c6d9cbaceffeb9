package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"slices"

	"github.com/gobwas/ws"

	"noterelay.example/noterelay/internal/format/door"
)

const (
	// lengthBytes come before each frame of a sealed visit, in place of a WebSocket header.
	lengthBytes = 4
	// firstBuffer holds all of most visits' requests. It doubles for the others.
	firstBuffer = 2 << 10
)

// A visitEnd is a door.Guest, or a door.Host with its clock.
type visitEnd interface {
	Open(data []byte) (plain []byte, used int, err error)
	Seal(out, plain []byte) []byte
}

// sealedStream is to a sealed visit what TLS is to other connections. After errNoData it can go on.
type sealedStream struct {
	socket *socket
	end    visitEnd

	buffer     []byte
	raw, plain []byte // what of it is yet to be opened, and to be read

	ahead []byte // frames that wait to share the next chunk
}

func newSealedConn(s *socket, end visitEnd, side ws.State) *Conn {
	stream := &sealedStream{socket: s, end: end}
	c := newConn(s, stream, stream, side, nil)
	c.sealed = true
	return c
}

// Knock returns a wallet's end of a sealed visit over raw. Its first Write carries the knock.
func Knock(raw net.Conn, guest *door.Guest) *Conn {
	c := newSealedConn(newSocket(raw), guest, ws.StateClientSide)
	c.binding = new(guest.Challenge())[:]
	return c
}

// AskCard has the door at the other end of raw show a card: the known one, if that still holds.
// The visit can then begin on the same connection.
func AskCard(raw net.Conn, known door.ID) (*door.Shown, error) {
	if _, err := raw.Write(door.AskFor(known)); err != nil {
		return nil, err
	}
	for answer := make([]byte, 0, 512); ; {
		n, err := raw.Read(answer[len(answer):cap(answer)]) // ReadShown fails before that is full
		answer = answer[:len(answer)+n]
		if shown, malformed := door.ReadShown(answer); shown != nil || malformed != nil {
			return shown, malformed
		}
		if err != nil {
			return nil, errors.Join(door.ErrMalformed, err)
		}
	}
}

func (s *sealedStream) Read(p []byte) (int, error) {
	for len(s.plain) == 0 {
		plain, used, err := s.end.Open(s.raw)
		if err == nil && used == 0 {
			err = s.fill()
		}
		if err != nil {
			return 0, err
		}
		if used > 0 {
			s.plain, s.raw = plain, s.raw[used:]
			s.socket.cost += pieceCost
		}
	}
	n := copy(p, s.plain)
	s.plain = s.plain[n:]
	return n, nil
}

// fill reads more behind the piece that has begun.
func (s *sealedStream) fill() error {
	if wasFull := len(s.raw) == cap(s.raw); wasFull && len(s.buffer) < door.MaxPiece {
		s.buffer = make([]byte, max(2*len(s.buffer), firstBuffer))
	}
	kept := copy(s.buffer, s.raw)
	n, err := s.socket.Read(s.buffer[kept:])
	s.raw = s.buffer[:kept+n]
	if n > 0 {
		return nil
	}
	return err
}

// WriteAhead is Write for frames that may wait for the next Write or Flush. In a sealed visit they then share a chunk.
func (c *Conn) WriteAhead(frames ...[]byte) (err error) {
	for _, frame := range frames {
		if s, sealed := c.out.(*sealedStream); sealed {
			s.ahead = append(binary.BigEndian.AppendUint32(s.ahead, uint32(len(frame))), frame...)
		} else {
			err = errors.Join(err, c.Write(frame))
		}
	}
	return err
}

// Flush sends what was written ahead.
func (c *Conn) Flush() (err error) {
	if c.sealed {
		_, err = c.out.Write(nil)
	}
	return err
}

func (s *sealedStream) Write(p []byte) (int, error) {
	written := len(p)
	if s.ahead != nil {
		p, s.ahead = append(s.ahead, p...), nil
	}
	spare := records.Get().(*bytes.Buffer)
	defer records.Put(spare)
	spare.Reset()
	for part := range slices.Chunk(p, door.MaxChunk) {
		spare.Grow(len(part) + firstBuffer) // with room for a knock
		if _, err := s.socket.Write(s.end.Seal(spare.AvailableBuffer(), part)); err != nil {
			return 0, err
		}
	}
	return written, nil
}
