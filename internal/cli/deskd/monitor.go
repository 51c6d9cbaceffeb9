package deskd

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/localapi"
	"noterelay.example/noterelay/internal/format"
)

// cutOffAfter is how long a desk counts as healthy without word from a majority. It asks every rivalCheck.
const cutOffAfter = 5 * time.Second

// A monitor holds what /healthz and /metrics tell.
type monitor struct {
	admin     localapi.Admin
	lastHeard atomic.Pointer[time.Time]

	payments             *prometheus.CounterVec
	credited, uncredited prometheus.Counter
	// Alerts read these repeats of two counts above, since a scrape may rename a label.
	allInDoubt, allUncredited prometheus.Counter
}

// newMonitor returns the monitor of an api, whose writer must be open by the first scrape.
func newMonitor(a *api, tokenExpires format.Expiry) *monitor {
	m, registry := new(monitor), prometheus.NewRegistry()
	m.admin.Health = http.HandlerFunc(m.health)
	m.admin.Metrics = promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("noterelay_desk_", registry))
	gauge := func(name, help string, read func() uint64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	flag := func(name, help string, holds func() bool) {
		gauge(name, help, func() uint64 {
			if holds() {
				return 1
			}
			return 0
		})
	}
	flag("healthy", "Whether /healthz passes.", m.healthy)
	flag("awaits_bookmark", "Whether unhandled notes fill their room, so that further notes wait in the mailbox.", func() bool { return a.writer.Unhandled().Full })
	gauge("token_expiry_timestamp_seconds", "When the desk's access token expires, or 0 if it never does.", func() uint64 { return uint64(tokenExpires) })
	gauge("transition", "The number of the last committed transition.", func() uint64 { return a.writer.State().Number })
	gauge("suspense_entries", "Entries of the suspense list, which a person must settle.", func() uint64 {
		suspense, _ := a.writer.Suspended() // a folder that fails stops the desk
		return suspense.Entries
	})
	gauge("unhandled_notes", "Consumed notes past the bookmark that operators keep for a standby.", func() uint64 { return a.writer.Unhandled().Notes })
	gauge("unhandled_bytes", "What is past the bookmark, as it counts toward the limit.", func() uint64 { return a.writer.Unhandled().Bytes })
	gauge("unhandled_limit_bytes", "The most that operators are asked to keep.", func() uint64 { return a.writer.Unhandled().Limit })

	m.payments = add.NewCounterVec(prometheus.CounterOpts{Name: "payments_total", Help: "Requests to pay, repeated ones too."}, []string{"outcome"})
	for _, outcome := range []client.Outcome{client.Saved, client.Refused, client.InDoubt} {
		m.payments.WithLabelValues(outcome.String())
	}
	notes := add.NewCounterVec(prometheus.CounterOpts{Name: "notes_total", Help: "Notes consumed."}, []string{"credited"})
	m.credited, m.uncredited = notes.WithLabelValues("true"), notes.WithLabelValues("false")
	m.allInDoubt = add.NewCounter(prometheus.CounterOpts{Name: "payments_in_doubt_total", Help: "Requests to pay that ended in doubt."})
	m.allUncredited = add.NewCounter(prometheus.CounterOpts{Name: "uncredited_notes_total", Help: "Notes consumed, and not credited."})
	return m
}

func (m *monitor) answered(outcome client.Outcome) {
	m.payments.WithLabelValues(outcome.String()).Inc()
	if outcome == client.InDoubt {
		m.allInDoubt.Inc()
	}
}

// heard records that a majority has just answered.
func (m *monitor) heard() { m.lastHeard.Store(new(time.Now())) }

func (m *monitor) healthy() bool { return time.Since(*m.lastHeard.Load()) < cutOffAfter }

func (m *monitor) count(e *client.Event) {
	for i := range e.Received {
		if e.Received[i].Discarded == "" {
			m.credited.Inc()
		} else if isOdd(&e.Received[i]) {
			m.uncredited.Inc()
			m.allUncredited.Inc()
		}
	}
}

func (m *monitor) health(w http.ResponseWriter, _ *http.Request) {
	localapi.SetHeaders(w)
	if !m.healthy() {
		fail(w, answer{}, errCutOff)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (a *api) health(w http.ResponseWriter, r *http.Request) error {
	a.monitor.health(w, r)
	return nil
}

func (a *api) metrics(w http.ResponseWriter, r *http.Request) error {
	a.monitor.admin.Metrics.ServeHTTP(w, r)
	return nil
}
