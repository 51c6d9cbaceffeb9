package peer

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// The protocol sends a peer only probes once that is far past its credit, so a link to a live peer loses nothing.
// These limits are for a peer that is down, and for the memory of a node whose peer is very slow.
const (
	maxQueued     = 48 << 20
	maxNotices    = 256
	staleWhenDown = time.Second
	staleAfter    = 5 * time.Second
)

// An outbox is what waits for a link. It is encoded only when its turn comes, by the link's worker.
type outbox struct {
	notices []queued // go first
	mail    []queued
	bytes   int // of the mail
}

type queued struct {
	route    route
	envelope *wire.Envelope
	bytes    int
	since    time.Time
}

// Send queues an envelope of this node's kth loop, which must not change afterwards. It never blocks on the peer.
func (p *Peers) Send(k int, to wire.NodeID, e *wire.Envelope) {
	item := queued{route{k, to}, e, sizeOf(e), time.Now()}
	l := p.get(item.route)
	l.working.Store(true)
	l.mu.Lock()
	if !slices.Contains(l.routes, item.route) {
		l.routes = append(l.routes, item.route)
	}
	l.dropStale(item.since)
	if int64(l.bytes) < min(maxQueued, p.cfg.QueueBytes) {
		l.mail = append(l.mail, item)
		l.bytes += item.bytes
	}
	l.mu.Unlock()
	l.stir()
}

// Notify sends a node a notice, which may be lost. It goes ahead of the protocol's envelopes.
func (p *Peers) Notify(to wire.NodeID, topic Topic, data []byte) {
	e := &wire.Envelope{Messages: []wire.Message{{Body: &wire.Notice{Topic: topic, Data: data}}}}
	l := p.get(route{to: to.Node()})
	l.mu.Lock()
	if len(l.notices) < maxNotices {
		l.notices = append(l.notices, queued{route: l.route, envelope: e, since: time.Now()})
	}
	l.mu.Unlock()
	l.stir()
}

// sizeOf is about the size of an envelope.
func sizeOf(e *wire.Envelope) (bytes int) {
	for i := range e.Messages {
		bytes += wire.SizeOf(e.Messages[i].Body)
	}
	return bytes
}

// dropStale needs the link's lock.
func (l *link) dropStale(now time.Time) {
	limit := staleAfter
	if l.failing {
		limit = staleWhenDown
	}
	for len(l.mail) > 0 && now.Sub(l.mail[0].since) > limit {
		l.bytes -= shift(&l.mail).bytes
	}
	for len(l.notices) > 0 && now.Sub(l.notices[0].since) > limit {
		shift(&l.notices)
	}
}

// expire drops what is stale, and reports whether anything is left.
func (l *link) expire() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropStale(time.Now())
	return len(l.mail)+len(l.notices) > 0
}

// next takes the next envelope to write, which is nil if there is none.
func (l *link) next() queued {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case len(l.notices) > 0:
		return shift(&l.notices)
	case len(l.mail) > 0:
		item := shift(&l.mail)
		l.bytes -= item.bytes
		return item
	}
	return queued{}
}

func shift(list *[]queued) (first queued) {
	first, (*list)[0] = (*list)[0], first
	*list = (*list)[1:]
	return first
}
