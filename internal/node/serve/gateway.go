package serve

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/node/parcel"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/transport"
)

const (
	// certificateLife is how long a revoked gateway can still pass for the operator, and how fast a client's clock may be.
	certificateLife = 72 * time.Hour
	certifyEvery    = time.Hour
)

var errGatewayRevoked = wire.Problemf(wire.Denied, "this gateway is revoked; make another with 'noterelay gateway new'")

// A gateway is this node's end of one link from a gateway. It is a transport.Handler, and only its station touches it.
//
// Its clients' sessions are like any others. So a token has the same rate at this node, and ends as soon, whichever way it comes.
type gateway struct {
	*parcel.Line
	station *station
	key     format.Address
	silence *time.Timer

	guests    map[uint64]*guest // by the gateway's numbers
	waiting   []*guest          // whose replies the link has no room for, in turn
	held      int               // bytes of those
	leaving   bool
	certified time.Time
	told      int // handovers
}

// checkAppointment returns why a connection is not that of one of this operator's gateways, or nil.
func (s *Server) checkAppointment(conn *transport.Conn, a *format.Appointment) *wire.Problem {
	if !conn.PeerKey().Equal(ed25519.PublicKey(a.Gateway[:])) || a.Operator != s.Self.Operator {
		return wire.Problemf(wire.Denied, "a gateway must hold the key that this node's operator has appointed")
	}
	if err := a.Verify(s.Network); err != nil {
		return wire.Problemf(wire.Denied, "%v", err)
	}
	if s.gatewayRevoked(a.Gateway) {
		return errGatewayRevoked
	}
	return nil
}

func (s *Server) gatewayRevoked(key format.Address) bool {
	return s.Loops.Revokes(access.Name{Operator: s.Self.Operator, ID: format.GatewayID(key)})
}

func (s *Server) serveGateway(conn *transport.Conn) {
	g := &gateway{station: s.stationOf(s.gatewaysMet.Add(1)), key: format.Address(conn.PeerKey()), guests: map[uint64]*guest{}}
	g.Line = parcel.NewLine(conn, g.take)
	g.silence = time.AfterFunc(parcel.DeadAfter, func() { _ = conn.Close() })
	defer g.silence.Stop()
	s.links.Add(1)
	defer s.links.Add(-1)
	err := g.station.Serve(conn, g)
	s.Log.Debug("a gateway's link has ended", "gateway", g.key, "error", cmp.Or(g.Err(), err))
}

// GatewayLinks counts the links from gateways.
func (s *Server) GatewayLinks() int { return int(s.links.Load()) }

// Begin implements transport.Handler.
func (g *gateway) Begin() {
	g.station.gateways = append(g.station.gateways, g)
	g.Accept()
}

// End implements transport.Handler.
func (g *gateway) End() {
	g.Fail(net.ErrClosed)
	g.station.gateways = slices.DeleteFunc(g.station.gateways, func(other *gateway) bool { return other == g })
	for _, v := range g.guests {
		v.end()
	}
}

// Take implements transport.Handler.
func (g *gateway) Take(frame []byte) {
	g.dropIfRevoked()
	g.Line.Take(frame)
}

func (g *gateway) dropIfRevoked() {
	if g.station.server.gatewayRevoked(g.key) {
		g.Fail(errGatewayRevoked)
	}
}

func (g *gateway) take(p parcel.Parcel) error {
	switch v := g.guests[p.Session]; {
	case p.Kind == parcel.Open && v == nil:
		return g.open(p)
	case p.Kind == parcel.Beat:
		return g.pulse(p.Data)
	case p.Kind == parcel.Leave:
		g.leaving = true
	case p.Kind == parcel.Page:
		go g.servePage(p.Session, slices.Clone(p.Data))
	case v == nil: // this end has ended it
	case p.Kind == parcel.Frame, p.Kind == parcel.Vouched:
		v.client.takeFrame(p.Data, p.Kind == parcel.Vouched)
	case p.Kind == parcel.End:
		v.end()
	case p.Kind == parcel.Expel:
		why := new(wire.Problem)
		if err := new(codec.Coder).DecodeCopy(p.Data, why); err != nil {
			return err
		}
		v.client.Expel(why)
	default:
		return fmt.Errorf("a parcel of kind %d is out of place", p.Kind)
	}
	return nil
}

func (g *gateway) open(p parcel.Parcel) error {
	s, o := g.station.server, new(parcel.Opening)
	if err := codec.Decode(p.Data, o); err != nil {
		return err
	}
	issuer, err := s.issuerOf(o)
	if err != nil {
		g.Put(parcel.Frame, p.Session, wire.Dismissal(wire.Problemf(wire.Denied, "%v", err), s.Network.Handovers()))
		g.Put(parcel.Finish, p.Session, nil)
		return nil
	}
	v := &guest{gateway: g, number: p.Session}
	g.guests[v.number] = v
	v.client = g.station.open(&front.Caller{Token: &o.Token, Issuer: issuer, Holder: o.Holder, Challenge: format.Challenge{Operator: s.Self.Operator, Nonce: o.Nonce}}, v, g)
	return nil
}

// issuerOf takes the gateway's word for a token, unless one of the two has missed a handover.
func (s *Server) issuerOf(o *parcel.Opening) (*format.Tenure, error) {
	if seat := int(o.Token.Operator); seat < len(s.Network.Operators) {
		if issuer := s.Network.Tenure(seat); issuer.Since == o.Issuer {
			return issuer, nil
		}
	}
	return s.front.Verify(&o.Token)
}

// pulse answers a beat, after whatever else the gateway needs.
func (g *gateway) pulse(doorKey []byte) error {
	s, now := g.station.server, g.station.Now
	g.silence.Reset(parcel.DeadAfter)
	if known := s.Network.Handovers(); len(known) > g.told {
		g.told = len(known)
		g.Put(parcel.Handovers, 0, codec.Encode(&known))
	}
	sure := s.Unsure() == nil // first, since the last list may revoke the gateway
	g.dropIfRevoked()
	if sure && now.Sub(g.certified) > certifyEvery {
		certificate, err := transport.Certify(s.TLSKey, g.key[:], now.Add(certificateLife))
		if err != nil {
			return err
		}
		g.certified = now
		g.Put(parcel.Certificate, 0, certificate)
	}
	if sure && len(doorKey) == len(door.Card{}.Key) {
		g.Put(parcel.Card, 0, codec.Encode(new(s.signCard([32]byte(doorKey)))))
	}
	state := parcel.State{Welcoming: sure && !s.Stopping() && !s.Cluster.Retiring() && s.Loops.Voting(), Settled: g.leaving && !g.owesAnswers()}
	g.Put(parcel.Pulse, 0, codec.Encode(&state))
	return nil
}

func (g *gateway) owesAnswers() bool {
	for _, v := range g.guests {
		if v.client.owesAnswers() {
			return true
		}
	}
	return g.held > 0
}
