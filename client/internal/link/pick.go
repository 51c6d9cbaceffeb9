package link

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	fresh       = 500 * time.Millisecond // an operator heard this recently needs no ping
	dialGrace   = 80 * time.Millisecond  // before dialling the next operator as well
	tidyEvery   = 700 * time.Millisecond
	surplusIdle = 5 * time.Second
	seedGrace   = 1500 * time.Millisecond // before trying the operator's next seed
	deadAfter   = 20 * time.Second        // of silence, with no other seed to try
)

// A peer is what a pool knows of one operator.
type peer struct {
	operator int
	conn     *conn // nil while down
	seed     int   // counts up; the seed to dial next
	failures int   // of dials and connections, in a row
	err      error // the last of them

	dialing time.Time // since when; zero if not
	failed  time.Time
	heard   time.Time
	asked   time.Time // when it was pinged; zero once heard
	used    time.Time
	served  time.Time // when it last saved a write
	raced   time.Time // when it was last made a rival
	shunned time.Time // until when it is only a last resort

	following bool      // a redirect
	followed  time.Time // the last one
}

// quiet reports whether a ping has gone unanswered for longer than a whole write usually takes.
func (p *Pool) quiet(peer *peer, now time.Time) bool {
	return !peer.asked.IsZero() && now.Sub(peer.asked) > p.pace.patience()*2/3
}

func (p *Pool) ready(peer *peer, now time.Time) bool {
	return peer.conn != nil && now.Sub(peer.heard) < fresh && !p.quiet(peer, now)
}

// Pick returns an operator that was just heard from, outside avoid, and prefer
// if that one is in good standing. If it returns None, it is pinging or
// dialling: ask again when it wakes w, or after half the Patience.
func (p *Pool) Pick(prefer int, avoid Set, w Waker) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.nextTidy.IsZero() { // a client that makes one call needs no spare
		p.nextTidy = now.Add(jitter(tidyEvery))
	} else if now.After(p.nextTidy) {
		p.tidy(now)
	}
	peer := p.choose(prefer, avoid, now)
	if peer != nil && p.ready(peer, now) {
		return peer.operator
	}
	p.waiting[w] = struct{}{}
	return None
}

// choose returns the peer to use, or to wait for.
func (p *Pool) choose(prefer int, avoid Set, now time.Time) *peer {
	welcome := func(peer *peer) bool { return !avoid.Has(peer.operator) && now.After(peer.shunned) }
	if prefer != None && welcome(p.peer(prefer)) && p.rouse(p.peer(prefer), now) {
		return p.peer(prefer)
	}
	for _, suits := range []func(*peer) bool{
		func(peer *peer) bool { return p.ready(peer, now) },
		func(peer *peer) bool { return peer.conn != nil && p.rouse(peer, now) },
		func(peer *peer) bool { return p.rouse(peer, now) },
	} {
		for _, peer := range p.peers {
			if welcome(peer) && suits(peer) {
				return peer
			}
		}
	}
	for _, peer := range slices.SortedFunc(slices.Values(p.peers), func(a, b *peer) int { return a.shunned.Compare(b.shunned) }) {
		if !avoid.Has(peer.operator) && p.rouse(peer, now) {
			return peer
		}
	}
	return nil
}

// rouse pings or dials as needed, and reports whether the peer is ready or worth waiting for.
func (p *Pool) rouse(peer *peer, now time.Time) bool {
	if peer.conn != nil {
		return p.probe(peer, fresh, now)
	}
	if now.Sub(peer.failed) > Backoff(peer.failures+2) {
		p.dial(peer, now)
	}
	// Each dial in progress doubles the wait, or a slow handshake would set off four more.
	grace := max(dialGrace, p.pace.patience()*2/3)
	for _, other := range p.peers {
		if other != peer && other.failures == 0 && !other.dialing.IsZero() && !other.dialing.After(peer.dialing) {
			grace *= 2
		}
	}
	return peer.failures == 0 && now.Sub(peer.dialing) < grace
}

// probe pings a connected peer that has been silent this long, and reports whether it may be alive.
func (p *Pool) probe(peer *peer, silence time.Duration, now time.Time) bool {
	if peer.asked.IsZero() && now.Sub(peer.heard) >= silence {
		peer.asked = now
		p.lastID++
		peer.conn.enqueue(p.lastID, nil, &wire.Ping{}, func(reply codec.Value) {
			if pong, ok := reply.(*wire.Pong); ok && !pong.Voting {
				p.Shun(peer.operator, time.Second)
			}
		})
	}
	if !p.quiet(peer, now) {
		return true
	}
	if now.Sub(peer.asked) > p.seedPatience(peer.operator) {
		peer.conn.close()
	}
	return false
}

// seedPatience is how long to wait for one node before dialling again.
// It grows with the pace, or an overload would have every client dial at once.
func (p *Pool) seedPatience(operator int) time.Duration {
	if len(p.Network.Operators[operator].Seeds) > 1 {
		return seedGrace + 4*p.pace.patience()
	}
	return deadAfter
}

// Alive is for a caller whose request is late. It tells a slow operator, which
// answers pings, from one that is gone. It pings after this much silence.
func (p *Pool) Alive(operator int, silence time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := p.peer(operator)
	return peer.conn != nil && p.probe(peer, silence, time.Now())
}

// Shun makes an operator a last resort for about this long.
func (p *Pool) Shun(operator int, d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peer(operator).shun(time.Now(), d)
}

func (peer *peer) shun(now time.Time, d time.Duration) {
	if until := now.Add(jitter(d)); until.After(peer.shunned) {
		peer.shunned = until
	}
}

// outrun shuns an operator that lost to a hedge, unless it has saved something since it was asked.
func (p *Pool) outrun(operator int, asked time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if peer := p.peer(operator); peer.served.Before(asked) {
		peer.shun(time.Now(), 2*time.Second)
	}
}

// favourite returns the operator that a new request would go to.
func (p *Pool) favourite() Set {
	p.mu.Lock()
	defer p.mu.Unlock()
	if peer := p.choose(None, 0, time.Now()); peer != nil && len(p.peers) > 1 {
		return 1 << peer.operator
	}
	return 0
}

// tidy keeps the two most preferred live operators connected, which is also how
// a client finds that one is back, and drops other connections once they are idle.
func (p *Pool) tidy(now time.Time) {
	p.nextTidy = now.Add(jitter(tidyEvery))
	live := 0
	for _, peer := range p.peers {
		switch {
		case p.lone:
		case live == 2:
			if peer.conn != nil && peer.conn.idle() && now.Sub(peer.used) > surplusIdle {
				peer.conn.close()
				peer.conn, peer.asked = nil, time.Time{}
			}
		case peer.conn == nil:
			if now.Sub(peer.failed) > 4*Backoff(peer.failures+4) {
				p.dial(peer, now)
			}
			if peer.failures == 0 && now.Sub(peer.dialing) < tidyEvery {
				live++
			}
		case live == 0 && now.After(peer.shunned) && !p.probe(peer, fresh, now), p.quiet(peer, now):
		default:
			live++
		}
	}
}
