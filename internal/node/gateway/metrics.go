package gateway

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Register adds the gateway's metrics to a registry.
func (g *Gateway) Register(registry prometheus.Registerer, mostConnections int) {
	add := promauto.With(prometheus.WrapRegistererWithPrefix("noterelay_gateway_", registry))
	gauge := func(name, help string, value func() int) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	counter := func(name, help string, count *atomic.Uint64) {
		add.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(count.Load()) })
	}
	gauge("ready", "Whether /readyz passes.", func() int {
		if g.Ready() != nil {
			return 0
		}
		return 1
	})
	gauge("nodes", "The nodes that it should be linked to.", func() int { return len(g.Nodes) })
	gauge("nodes_answering", "Those that answer on some link.", func() int {
		answering := map[string]bool{}
		for l := range g.links {
			if l.answers() {
				answering[l.address] = true
			}
		}
		return len(answering)
	})
	gauge("connections", "Open client connections.", func() int { return int(g.connections()) })
	gauge("connections_limit", "The most client connections on each port.", func() int { return mostConnections })
	counter("sessions_total", "Connections passed on to a node.", &g.counts.opened)
	counter("turned_away_total", "Connections that came while it was not ready.", &g.counts.turnedAway)
	counter("links_lost_total", "Links that ended, and took their connections with them.", &g.counts.linksLost)
}
