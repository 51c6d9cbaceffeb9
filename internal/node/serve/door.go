package serve

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/transport"
)

// Receptions has each station take sealed visits.
func (s *Server) Receptions() (all []transport.Reception) {
	s.tendDoor()
	for _, st := range s.stations {
		open := func(c *front.Conn) front.Session { return st.open(c.Caller, c, nil) }
		place := func() (func(*front.Conn) front.Session, *wire.Problem) { return open, nil }
		reception := st.Reception(front.Visits{Door: s.Door, Holds: s.awaitsLists, Place: place})
		reception.Full = func() bool { return admit.Crowded(st.queues) }
		reception.Sheds = st.sheds
		reception.Outlook = func() transport.Outlook {
			return transport.Outlook{Usual: st.visitors.usual.get(), Unready: !s.Loops.Voting()}
		}
		all = append(all, reception)
	}
	return all
}

var errShed = wire.Busy(0, "this operator is busy")

// sheds counts what it turns away as declined, or an overload that the door keeps out would raise no alert.
func (st *station) sheds(writes bool) bool {
	shed := st.visitors.throttle(writes).Sheds(st.Clock()) || st.server.Peers.Losses.Sheds(st.Now)
	if shed {
		st.server.Meter.Replied(errShed, meter.Write{})
	}
	return shed
}

// KeepDoor renews and erases the door's keys, until ctx ends.
func (s *Server) KeepDoor(ctx context.Context) error {
	for pause.For(ctx, time.Minute) {
		s.tendDoor()
	}
	return nil
}

func (s *Server) tendDoor() {
	if public, waits := s.Door.Tend(s.Door.Now()); waits {
		s.Door.Show(s.signCard(public))
	}
}

func (s *Server) signCard(public [32]byte) door.Card {
	return door.SignCard(s.Network, format.KeyFromSeed([32]byte(s.TLSKey.Seed())), public, time.Now())
}
