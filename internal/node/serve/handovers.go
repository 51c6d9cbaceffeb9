package serve

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/transport"
)

// seatOfPeer checks that a connection holds the key of the seat that its hello names, and returns that tenure.
func (s *Server) seatOfPeer(conn *transport.Conn, hello *front.Hello) (*format.Tenure, *wire.Problem) {
	denied := wire.Problemf(wire.Denied, "a peer must hold its operator's key, and be another node")
	if int(hello.Peer.Operator) >= len(s.Network.Operators) || hello.Peer.Node() == s.Self || conn.PeerKey() == nil {
		return nil, denied
	}
	if h := hello.Handover; h != nil && int(h.Generation) > s.Network.Generation()+1 {
		s.Peers.AdoptFirstFrame(conn, front.Patience) // it rests on handovers that this node has missed, or lost with its disk
	} else if h != nil {
		_ = s.Peers.Adopt(*h) // if it does not hold, then neither does the key below
	}
	tenure := s.Network.Tenure(int(hello.Peer.Operator))
	if tenure.Key != format.Address(conn.PeerKey()) {
		return nil, denied
	}
	return tenure, nil
}

// follow starts telling the client of handovers, and of better nodes if it wants that.
func (c *client) follow(id uint64, request *wire.Follow) {
	if id == wire.FollowGrants && c.granted == nil {
		c.granted = new(wire.Grant)
	}
	c.affinity.steerable.Store(request.Redirects)
	if !c.following {
		c.following = true
		c.tellHandovers()
	}
}

func (c *client) tellHandovers() {
	known := c.server.Network.Handovers()
	c.told = len(known)
	c.queue(wire.Reply{Body: &known})
}
