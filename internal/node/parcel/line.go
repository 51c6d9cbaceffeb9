package parcel

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

const (
	cutAt   = 128 << 10 // bytes of a frame
	backlog = 1 << 20   // from which a line has no room
)

// A Line is one end of a link, and half of its transport.Handler. Only its worker may use it.
type Line struct {
	conn    *transport.Conn
	take    func(Parcel) error
	broken  error
	in      run
	out     codec.Coder
	decoder codec.Coder
}

// NewLine returns a line that gives each parcel to take, which must not keep its data. An error ends the link.
func NewLine(conn *transport.Conn, take func(Parcel) error) *Line {
	conn.SetReadLimit(wire.MaxFrame + 2*cutAt)
	conn.LendFrames()
	return &Line{conn: conn, take: take}
}

// Accept is a node's answer to the hello of a gateway that it will serve.
func (l *Line) Accept() { l.Fail(l.conn.Write(codec.Encode(&wire.Replies{}))) }

// Put adds a parcel to those that leave by the next Flush.
func (l *Line) Put(kind Kind, session uint64, data []byte) {
	p := Parcel{kind, session, data}
	p.Code(&l.out)
	if len(l.out.Encoded()) >= cutAt {
		l.Flush()
	}
}

// Flush sends the parcels that have gathered.
func (l *Line) Flush() {
	frame := l.out.Encoded()
	if len(frame) > 0 && l.broken == nil {
		l.Fail(l.conn.Write(frame))
	}
	l.out.Reset()
	if cap(frame) > backlog {
		l.out = codec.Coder{}
	}
}

// HasRoom reports whether the other end keeps up.
func (l *Line) HasRoom() bool { return l.broken == nil && l.conn.Unsent() < backlog }

// Fail ends the link, unless err is nil. Nothing is sent or taken afterwards, so no session has a gap.
func (l *Line) Fail(err error) {
	if err != nil && l.broken == nil {
		l.broken = err
		_ = l.conn.Close()
	}
}

// Err returns the first failure.
func (l *Line) Err() error { return l.broken }

// Take implements transport.Handler.
func (l *Line) Take(frame []byte) {
	l.Fail(l.decoder.Decode(frame, &l.in))
	for i := 0; i < len(l.in) && l.broken == nil; i++ {
		l.Fail(l.take(l.in[i]))
	}
	clear(l.in)
}

// A run is the parcels of a frame that has come.
type run []Parcel

func (r *run) Code(c *codec.Coder) {
	for *r = (*r)[:0]; c.More(); {
		*r = append(*r, Parcel{})
		(*r)[len(*r)-1].Code(c)
	}
}

// Room implements transport.Handler. Both ends bound what they hold for each session, so one never holds the others up.
func (*Line) Room(int, bool) bool { return true }

// Refuse implements transport.Handler.
func (l *Line) Refuse(tooLarge error) { l.Fail(tooLarge) }
