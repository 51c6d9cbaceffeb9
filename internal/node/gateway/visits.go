package gateway

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/transport"
)

// Receptions has each worker take sealed visits, and pass them to its own links.
func (g *Gateway) Receptions() (all []transport.Reception) {
	for _, k := range g.front.Counters {
		// A card or a greeting is a sign of life, and a wallet that has one stays. So it must get none while no node answers.
		waits := func() bool { return g.pickAt(k) == nil && g.linked() }
		reception := k.Reception(front.Visits{Door: g.Door, Holds: waits, Place: func() (func(*front.Conn) front.Session, *wire.Problem) {
			l := g.pickAt(k)
			if l == nil || g.stopping.Load() {
				g.counts.turnedAway.Add(1)
				return nil, wire.Problemf(wire.NotReady, "%v", g.whyNot())
			}
			return func(c *front.Conn) front.Session {
				g.counts.opened.Add(1)
				l.clients.Add(1)
				return l.open(c)
			}, nil
		}})
		reception.Waits = waits
		all = append(all, reception)
	}
	return all
}

func (g *Gateway) whyNot() error {
	if g.stopping.Load() {
		return errStopping
	}
	return errNoNode
}
