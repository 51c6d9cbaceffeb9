package tellerd

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/localapi"
	"noterelay.example/noterelay/internal/teller"
)

// troubleAfter is how long a host counts as healthy without word from a majority, or beside a chain that stands still.
const troubleAfter = 5 * time.Second

// A monitor holds what /healthz and /metrics tell.
type monitor struct {
	admin    localapi.Admin
	hosts    []*teller.Host
	registry prometheus.Registerer
}

func newMonitor(config Config) *monitor {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m := &monitor{hosts: config.Hosts, registry: prometheus.WrapRegistererWithPrefix("noterelay_teller_", registry)}
	m.admin.Health = http.HandlerFunc(m.health)
	m.admin.Metrics = promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
	promauto.With(m.registry).NewGauge(prometheus.GaugeOpts{
		Name: "token_expiry_timestamp_seconds", Help: "When the host's access token expires, or 0 if it never does.",
	}).Set(float64(config.TokenExpires))
	promauto.With(m.registry).NewGauge(prometheus.GaugeOpts{Name: "start_timestamp_seconds", Help: "When the host started."}).SetToCurrentTime()
	return m
}

// describe says how a host does, in a word or two.
func describe(s teller.Status) (role string, healthy bool) {
	switch {
	case s.Ended:
		return "given up", false
	case s.Unreconciled:
		return "unreconciled", false
	case s.Heard.IsZero():
		return "starting", false
	case time.Since(s.Heard) > troubleAfter:
		return "cut off", false
	case s.Stalled > troubleAfter:
		return "stalled", false
	case s.Active:
		return "active", true
	}
	return "standing by", true
}

func (m *monitor) health(w http.ResponseWriter, _ *http.Request) {
	var lines strings.Builder
	status := http.StatusOK
	for _, host := range m.hosts {
		role, healthy := describe(host.Status())
		if !healthy {
			status = http.StatusServiceUnavailable
		}
		fmt.Fprintln(&lines, host.Key.Address(), role)
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(status)
	_, _ = fmt.Fprint(w, &lines)
}

// counts are one teller's, on this host.
type counts struct{ takeovers, consumed, sent prometheus.Counter }

func (m *monitor) add(host *teller.Host) *counts {
	add := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"address": host.Key.Address().String()}, m.registry))
	gauge := func(name, help string, read func(teller.Status) float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(host.Status()) })
	}
	counter := func(name, help string) prometheus.Counter {
		return add.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	number := map[bool]float64{true: 1}
	gauge("healthy", "Whether /healthz passes this teller.", func(s teller.Status) float64 { _, healthy := describe(s); return number[healthy] })
	gauge("active", "Whether this host writes the teller's chain.", func(s teller.Status) float64 { return number[s.Active] })
	gauge("transition", "The number of the chain's last transition, whichever host wrote it.", func(s teller.Status) float64 { return float64(s.Head) })
	gauge("stalled_seconds", "For how long the chain has stood still while a note waited.", func(s teller.Status) float64 { return s.Stalled.Seconds() })
	return &counts{
		takeovers: counter("takeovers_total", "Times that this host has become active."),
		consumed:  counter("notes_total", "Orders, transfers and other notes consumed."),
		sent:      counter("sent_total", "Advices, transfers and returns sent."),
	}
}

func (c *counts) commit(e *client.Event) {
	c.consumed.Add(float64(len(e.Received)))
	c.sent.Add(float64(len(e.Relayed)))
}
