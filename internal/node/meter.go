package node

import (
	"cmp"
	"math"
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

	maxTimed = 1024 // requests of one connection
)

var reasonLabels = map[wire.Reason]string{
	wire.InDoubt: "in_doubt", wire.NoMajority: "no_majority", wire.NotReady: "not_ready", wire.Overloaded: "overloaded",
	wire.RateLimited: "rate_limited", wire.MailboxFull: "mailbox_full", wire.DiskFull: "disk_full", wire.Invalid: "invalid",
	wire.Denied: "denied", wire.Fenced: "fenced", wire.Gap: "gap", wire.Spent: "spent", wire.UnknownNote: "unknown_note",
	wire.RecipientFull: "recipient_full",
}

// A meter counts by the frame and by the reply, never by the note.
type meter struct {
	registry           *prometheus.Registry
	saved, committed   prometheus.Counter
	declined           map[wire.Reason]prometheus.Counter
	ack, commit, syncs prometheus.Histogram

	mu     sync.Mutex
	totals traffic
	read   time.Time
}

func newMeter() *meter {
	m := &meter{registry: prometheus.NewRegistry(), declined: map[wire.Reason]prometheus.Counter{}, read: time.Now()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(m.registry)
	histogram := func(name, help string) prometheus.Histogram {
		return add.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBucket, bucketRatio, buckets)})
	}
	m.saved = add.NewCounter(prometheus.CounterOpts{Name: "noterelay_notes_saved_total", Help: "Receipts given to this node's clients."})
	m.committed = add.NewCounter(prometheus.CounterOpts{Name: "noterelay_transitions_committed_total", Help: "Certificates given to this node's writers."})
	m.ack = histogram("noterelay_ack_seconds", "From reading a frame of notes to the first receipt for its last send.")
	m.commit = histogram("noterelay_commit_seconds", "From reading a transition to its certificate.")
	m.syncs = histogram("noterelay_sync_seconds", "Writing and syncing one round.")
	declined := add.NewCounterVec(prometheus.CounterOpts{Name: "noterelay_declined_total", Help: "Replies that decline a request."}, []string{"reason"})
	for reason, label := range reasonLabels {
		m.declined[reason] = declined.WithLabelValues(label)
	}
	return m
}

// expect notes what a frame is owed, and starts the clock for its transitions and its last send.
func (c *client) expect(requests wire.Requests) {
	now, last := time.Now(), -1
	c.mu.Lock()
	defer c.mu.Unlock()
	start := func(id uint64) {
		if c.timed == nil || len(c.timed) >= maxTimed { // a forwarded request is lost if its node dies
			c.timed = map[uint64]time.Time{}
		}
		c.timed[id] = now
	}
	for i := range requests {
		switch m := requests[i].Body.(type) {
		case *wire.Send:
			c.owed, last = c.owed+len(m.Notes), i
		case *wire.Submit:
			start(requests[i].ID)
		}
	}
	if last >= 0 {
		start(requests[last].ID)
	}
}

// count meters a reply. The caller holds the client's lock.
func (c *client) count(r *wire.Reply) {
	var latency prometheus.Histogram
	switch m := r.Body.(type) {
	case *wire.Receipts:
		c.meter.saved.Add(float64(len(m.Notes)))
		c.owed, latency = c.owed-len(m.Notes), c.meter.ack
	case *format.Stretch:
		c.meter.committed.Inc()
		latency = c.meter.commit
	case *wire.Problem:
		if declined := c.meter.declined[m.Reason]; declined != nil {
			declined.Inc()
		}
		if _, isCall := c.open[r.ID]; !isCall {
			c.owed -= len(m.Notes)
		}
	}
	if since, timed := c.timed[r.ID]; timed {
		delete(c.timed, r.ID)
		if latency != nil {
			latency.Observe(time.Since(since).Seconds())
		}
	}
}

// traffic is a list of counts, or of their rates in thousandths a second, which add up across nodes.
type traffic [acksFrom + buckets]uint64

// The places in a traffic. The acks' buckets come last, each including those before it.
const (
	notesSaved = iota
	transitionsCommitted
	acksFrom
)

func (t *traffic) Code(c *codec.Coder) {
	for i := range t {
		codec.Uint(c, &t[i])
	}
}

func (t *traffic) add(more *traffic) {
	for i := range t {
		t[i] += more[i]
	}
}

func (t *traffic) perSecond(place int) float64 { return float64(t[place]) / 1000 }

// ackMillis estimates a quantile within its bucket, or returns nil if there were no acks.
func (t *traffic) ackMillis(quantile float64) *float64 {
	want, below := quantile*float64(t[len(t)-1]), 0.0
	for i, count := range t[acksFrom:] {
		if upTo := float64(count); upTo >= want && upTo > below {
			return new(1000 * firstBucket * math.Pow(bucketRatio, float64(i)-(upTo-want)/(upTo-below)))
		}
		below = float64(count)
	}
	return nil
}

// rates returns the traffic since the last call.
func (m *meter) rates() (rates traffic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var saved, committed, ack dto.Metric
	_ = cmp.Or(m.saved.Write(&saved), m.committed.Write(&committed), m.ack.Write(&ack)) // these kinds never fail
	totals := traffic{notesSaved: uint64(saved.Counter.GetValue()), transitionsCommitted: uint64(committed.Counter.GetValue())}
	for i, bucket := range ack.Histogram.Bucket {
		totals[acksFrom+i] = bucket.GetCumulativeCount()
	}
	totals[len(totals)-1] = ack.Histogram.GetSampleCount() // the slowest count too
	now := time.Now()
	for i := range rates {
		rates[i] = uint64(1000 * float64(totals[i]-m.totals[i]) / now.Sub(m.read).Seconds())
	}
	m.totals, m.read = totals, now
	return rates
}
