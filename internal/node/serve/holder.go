package serve

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Lapsed returns why a token that was verified no longer gives access, or nil.
func (s *Server) Lapsed(token *format.Token) *wire.Problem {
	switch {
	case s.Revoked.Bars(token):
		return RevokedProblem()
	case token.Expires.Passed(time.Now()):
		return expiredProblem()
	}
	return nil
}

func expiredProblem() *wire.Problem { return &wire.Problem{Reason: wire.Denied, Detail: wire.Expired} }

// meetHolder welcomes a client whose token is bound to an address, and returns its first frame.
// The connection counts as the token's only once that frame has shown the key, so that
// a copy of the token uses up neither its holder's rate nor its connections.
func (c *client) meetHolder() (first wire.Requests, problem *wire.Problem) {
	if problem := c.server.mayAdd(c); problem != nil {
		return nil, problem
	}
	deadline := time.AfterFunc(patience, func() { _ = c.conn.Close() })
	defer deadline.Stop()
	_ = c.conn.Write(codec.Encode(&wire.Replies{c.welcome()})) // if that fails, so does the read
	frame, err := c.conn.Read()
	if err == nil && codec.Decode(frame, &first) == nil && len(first) > 0 {
		key := first[0].Key
		if key != nil && key.Address == c.token.Holder && c.holds(key) {
			return first, nil
		}
	}
	return nil, wire.Problemf(wire.Denied, "the access token works only with the key of %v", c.token.Holder)
}
