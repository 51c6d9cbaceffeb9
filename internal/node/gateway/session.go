package gateway

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/node/parcel"
)

const (
	// A login is checked here before any node has charged the token's rate for it. So it counts as
	// bytes that the token has sent, and a frame with many new ones is left to the node.
	loginBytes = 2 * front.UnitBytes
	mostLogins = 16
)

// A session passes one client's frames to its link. It is a front.Session.
type session struct {
	link   *link
	number uint64
	conn   *front.Conn
}

func (l *link) open(c *front.Conn) front.Session {
	l.last++
	s := &session{l, l.last, c}
	if l.Err() != nil { // since it was picked
		c.Write(wire.Dismissal(wire.Problemf(wire.NotReady, "%v", errNoNode), nil))
		c.Finish()
		return s
	}
	l.sessions[s.number] = s
	opening := parcel.Opening{Token: *c.Token, Issuer: c.Issuer.Since, Nonce: c.Challenge.Nonce, Holder: c.Holder}
	codec.Borrow(opening.Code, func(data []byte) { l.Put(parcel.Open, s.number, data) })
	return s
}

func (s *session) HasRoom() bool { return s.link.HasRoom() }

func (s *session) Take(frame []byte) {
	kind := parcel.Frame
	if s.vouches(frame) {
		kind = parcel.Vouched
	}
	s.link.Put(kind, s.number, frame)
}

// vouches reports whether all of a frame's credentials answer the challenge. If not, the node finds out which, and says so.
func (s *session) vouches(frame []byte) bool {
	var requests wire.Requests
	if codec.Decode(frame, &requests) != nil {
		return false
	}
	s.conn.Spend(len(requests) * front.RequestBytes)
	logins := 0
	for _, r := range requests {
		if r.Key == nil || s.conn.Showed(r.Key) {
			continue
		}
		s.conn.Spend(loginBytes)
		logins++
		if logins > mostLogins || !s.conn.Holds(s.link.gateway.Network, r.Key) {
			return false
		}
	}
	return true
}

func (s *session) Expel(why *wire.Problem) { s.link.Put(parcel.Expel, s.number, codec.Encode(why)) }

func (s *session) End() {
	s.link.clients.Add(-1)
	delete(s.link.sessions, s.number)
	s.link.Put(parcel.End, s.number, nil)
}
