package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Route says which loops an envelope between two nodes is from, and for.
type Route struct {
	From uint8  // the sender's place in its node
	To   uint32 // the number of the loop that it wants
}

// A Stream is one end of a connection between nodes. After the hello, each frame is a Route, the count of outputs that
// are now forgotten, and an envelope. That is coded in a format.Memory, so every frame must be read, once and in order.
// The zero Stream is that of a new connection.
type Stream struct {
	memory    format.Memory
	forgotten uint64
	aged      uint64 // outputs, at the last call of Age
}

func (s *Stream) codeHead(c *codec.Coder, r *Route) {
	codec.Uint(c, &r.From)
	codec.Uint(c, &r.To)
	codec.Uint(c, &s.forgotten)
	if r.From >= MaxLoops {
		c.Fail(errors.New("a frame is from no loop"))
	}
	s.memory.Forget(s.forgotten)
	c.Context = &s.memory
}

// Age has both ends forget the outputs that crossed before its last call. Only the writer calls it.
func (s *Stream) Age() { s.forgotten, s.aged = s.aged, s.memory.Kept() }

// Frame is Envelope.Frame for the next frame of the stream.
func (s *Stream) Frame(buf []byte, r Route, e *Envelope, size int) (frame []byte, rest []Message) {
	frame = codec.Write(buf, func(c *codec.Coder) {
		s.codeHead(c, &r)
		rest = e.codeUpTo(c, size)
	})
	return frame, rest
}

// Read decodes the next frame. After an error the stream is of no use.
func (s *Stream) Read(frame []byte) (Route, *Envelope, error) {
	f := &streamFrame{stream: s}
	err := codec.Decode(frame, f)
	f.stream = nil // which the envelope would keep alive
	return f.route, &f.envelope, err
}

type streamFrame struct {
	stream   *Stream
	route    Route
	envelope Envelope
}

func (f *streamFrame) Code(c *codec.Coder) {
	f.stream.codeHead(c, &f.route)
	f.envelope.Code(c)
}
