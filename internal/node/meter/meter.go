// Package meter counts a node's traffic, for Prometheus and for the live page.
package meter

import (
	"cmp"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// The histograms' buckets run from a quarter of a millisecond to 16 s.
const (
	firstBucket = 0.00025
	bucketRatio = math.Sqrt2
	buckets     = 33
)

var reasonLabels = map[wire.Reason]string{
	wire.InDoubt: "in_doubt", wire.NoMajority: "no_majority", wire.NotReady: "not_ready", wire.Overloaded: "overloaded",
	wire.RateLimited: "rate_limited", wire.MailboxFull: "mailbox_full", wire.DiskFull: "disk_full", wire.Invalid: "invalid",
	wire.Denied: "denied", wire.Fenced: "fenced", wire.Gap: "gap", wire.Spent: "spent", wire.UnknownNote: "unknown_note",
	wire.RecipientFull: "recipient_full", wire.Closed: "closed", wire.WrongTime: "wrong_time", wire.Behind: "behind",
}

// A Meter counts by the frame and by the reply, never by the note.
type Meter struct {
	Registry               *prometheus.Registry
	saved, paid, committed prometheus.Counter
	troubled               prometheus.Counter
	NoPlace                prometheus.Counter
	declined               map[wire.Reason]prometheus.Counter
	ack, commit, syncs     prometheus.Histogram
	waits                  prometheus.Histogram
	turns                  *prometheus.HistogramVec
	disk, peers, window    prometheus.Gauge

	mu     sync.Mutex
	totals Traffic
	read   time.Time
}

// NewRegistry returns one with the metrics of any process.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// New returns a meter with a registry of its own.
func New() *Meter {
	m := &Meter{Registry: NewRegistry(), declined: map[wire.Reason]prometheus.Counter{}, read: time.Now()}
	add := promauto.With(m.Registry)
	seconds := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBucket, bucketRatio, buckets)}
	}
	histogram := func(name, help string) prometheus.Histogram { return add.NewHistogram(seconds(name, help)) }
	m.saved = add.NewCounter(prometheus.CounterOpts{Name: "noterelay_notes_saved_total", Help: "Receipts given to this node's clients."})
	m.paid = add.NewCounter(prometheus.CounterOpts{Name: "noterelay_notes_paid_total", Help: "Notes sent by the transitions that this node's writers committed."})
	m.committed = add.NewCounter(prometheus.CounterOpts{Name: "noterelay_transitions_committed_total", Help: "Certificates given to this node's writers."})
	m.ack = histogram("noterelay_ack_seconds", "From reading a frame of notes to the first receipt for its last send.")
	m.commit = histogram("noterelay_commit_seconds", "From reading a transition to its certificate.")
	m.syncs = histogram("noterelay_sync_seconds", "Writing and syncing one round.")
	m.waits = histogram("noterelay_admission_wait_seconds", "How long the first request of each batch waited to be admitted.")
	m.turns = add.NewHistogramVec(seconds("noterelay_turn_seconds", "One turn of a loop. The rate of its sum is the share of the time that the loop is busy."), []string{"loop"})
	delays := add.NewGaugeVec(prometheus.GaugeOpts{Name: "noterelay_delay_seconds", Help: "How long admitted work waits, as clients are told."}, []string{"for"})
	m.disk, m.peers = delays.WithLabelValues("disk"), delays.WithLabelValues("peers")
	m.window = add.NewGauge(prometheus.GaugeOpts{Name: "noterelay_window_notes", Help: "The notes that each connection may have unanswered."})
	declined := add.NewCounterVec(prometheus.CounterOpts{Name: "noterelay_declined_total", Help: "Replies that decline a request."}, []string{"reason"})
	for reason, label := range reasonLabels {
		m.declined[reason] = declined.WithLabelValues(label)
	}
	m.NoPlace = NoPlaceCounter(m.Registry)
	m.troubled = add.NewCounter(prometheus.CounterOpts{Name: "noterelay_declined_in_trouble_total",
		Help: "Those with the reason in_doubt, no_majority, overloaded or mailbox_full."})
	return m
}

// Synced counts a round that took this long to write and sync.
func (m *Meter) Synced(took time.Duration) { m.syncs.Observe(took.Seconds()) }

// Admitted counts a request that waited this long for admission.
func (m *Meter) Admitted(waited time.Duration) { m.waits.Observe(waited.Seconds()) }

// Granted shows what clients are being told.
func (m *Meter) Granted(grant wire.Grant) {
	m.disk.Set(grant.Disk.Duration().Seconds())
	m.peers.Set(grant.Peers.Duration().Seconds())
	m.window.Set(float64(grant.Windows[wire.NotesClass]))
}

// Turns returns what counts the seconds of each turn of the node's kth loop.
func (m *Meter) Turns(k int) prometheus.Observer { return m.turns.WithLabelValues(strconv.Itoa(k)) }

// A Write is what the meter needs to know of a request that it times.
type Write struct {
	Began   time.Time // when it was read
	Outputs int       // of a transition
}

// Replied counts the reply to a request, whose Write is zero if it was not timed.
func (m *Meter) Replied(reply codec.Value, write Write) {
	var latency prometheus.Histogram
	switch r := reply.(type) {
	case *wire.Receipts:
		m.saved.Add(float64(len(r.Notes)))
		latency = m.ack
	case *format.Stretch:
		m.committed.Inc()
		m.paid.Add(float64(write.Outputs))
		latency = m.commit
	case *wire.Problem:
		if declined := m.declined[r.Reason]; declined != nil {
			declined.Inc()
		}
		if r.Reason == wire.InDoubt || r.Reason == wire.NoMajority || r.Reason == wire.Overloaded || r.Reason == wire.MailboxFull {
			m.troubled.Inc()
		}
	}
	if latency != nil && !write.Began.IsZero() {
		latency.Observe(time.Since(write.Began).Seconds())
	}
}

// Traffic is a list of counts, or of their rates in thousandths a second, which add up across nodes.
type Traffic [acksFrom + buckets]uint64

// The places in a Traffic. The acks' buckets come last, each including those before it.
// A certificate counts as an ack, since it is all that a payment from a balance gets.
const (
	notesSaved = iota
	notesPaid
	transitionsCommitted
	acksFrom
)

// Code implements codec.Value.
func (t *Traffic) Code(c *codec.Coder) {
	for i := range t {
		codec.Uint(c, &t[i])
	}
}

// Add adds another node's traffic.
func (t *Traffic) Add(more *Traffic) {
	for i := range t {
		t[i] += more[i]
	}
}

// Saved returns the notes saved a second.
func (t *Traffic) Saved() float64 { return float64(t[notesSaved]) / 1000 }

// Paid returns the notes that committed transitions send a second.
func (t *Traffic) Paid() float64 { return float64(t[notesPaid]) / 1000 }

// Committed returns the transitions committed a second.
func (t *Traffic) Committed() float64 { return float64(t[transitionsCommitted]) / 1000 }

// AckMillis estimates a quantile within its bucket, or returns nil if there were no acks.
func (t *Traffic) AckMillis(quantile float64) *float64 {
	want, below := quantile*float64(t[len(t)-1]), 0.0
	for i, count := range t[acksFrom:] {
		if upTo := float64(count); upTo >= want && upTo > below {
			return new(1000 * firstBucket * math.Pow(bucketRatio, float64(i)-(upTo-want)/(upTo-below)))
		}
		below = float64(count)
	}
	return nil
}

// Rates returns the traffic since the last call.
func (m *Meter) Rates() (rates Traffic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var saved, paid, committed, ack, commit dto.Metric
	_ = cmp.Or(m.saved.Write(&saved), m.paid.Write(&paid), m.committed.Write(&committed), m.ack.Write(&ack), m.commit.Write(&commit)) // these kinds never fail
	totals := Traffic{
		notesSaved:           uint64(saved.Counter.GetValue()),
		notesPaid:            uint64(paid.Counter.GetValue()),
		transitionsCommitted: uint64(committed.Counter.GetValue()),
	}
	for i, bucket := range ack.Histogram.Bucket {
		totals[acksFrom+i] = bucket.GetCumulativeCount() + commit.Histogram.Bucket[i].GetCumulativeCount()
	}
	totals[len(totals)-1] = ack.Histogram.GetSampleCount() + commit.Histogram.GetSampleCount() // the slowest count too
	now := time.Now()
	for i := range rates {
		rates[i] = uint64(1000 * float64(totals[i]-m.totals[i]) / now.Sub(m.read).Seconds())
	}
	m.totals, m.read = totals, now
	return rates
}

// NoPlaceCounter adds the count that nodes and gateways share.
func NoPlaceCounter(registry prometheus.Registerer) prometheus.Counter {
	return promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "noterelay_no_place_total", Help: "Times that a client found all the places taken that it may have.",
	})
}
