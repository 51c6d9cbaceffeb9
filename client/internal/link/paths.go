package link

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Silence over UDP may mean a firewall, which TCP gets past. But it mostly means a lost operator or a full link,
// and to those TCP only adds. So a wallet turns to it slowly if UDP has worked, and on more than one loss.
const (
	// TCP is dialled beside an ask after this long. It doubles with each ask of one client. By then the pool
	// has mostly found another operator, so one that is down or frozen costs a single packet.
	firstHeadStart, longestHeadStart = 100 * time.Millisecond, 400 * time.Millisecond
	// trustedHeadStart takes its place if UDP has answered this client, or one of the last trustLasts.
	trustedHeadStart = time.Second
	trustLasts       = 2

	// blockedAfter is how many failures in a row make a wallet begin with TCP at an operator.
	blockedAfter = 2
	// silenceSpell is the time within which all silences count as one failure.
	silenceSpell = 30 * time.Second
	// probeEvery is the most visits over TCP of which only one tries UDP as well.
	probeEvery = 64
)

// paths is what a wallet knows of whether its datagrams pass.
type paths struct {
	trust uint8 // counts down with each client that asks
	seats [format.MaxOperators]path
	asks  int  // of this client
	begun bool // it has begun a visit over UDP
}

type path struct {
	failures uint32 // since UDP last carried a visit, and then also the visits that did not try it
	counted  uint64 // when the last was, in Unix seconds
}

func (k *paths) Code(c *codec.Coder) {
	codec.Uint(c, &k.trust)
	for i := range k.seats {
		codec.Uint(c, &k.seats[i].failures)
		if k.seats[i].failures > 0 {
			codec.Uint(c, &k.seats[i].counted)
		}
	}
}

// A plan is how one visit reaches its door.
type plan struct {
	headStart time.Duration // of UDP, or 0 to begin with TCP
	probe     bool          // beside TCP, to find out if UDP passes again
	full      bool          // its ask is of the largest size
	counted   bool          // as a failure
}

// plan counts the visit as a failure, until UDP has carried it.
func (k *paths) plan(operator int, now time.Time) plan {
	seat := &k.seats[operator]
	if n := seat.failures; n >= blockedAfter {
		seat.failures++
		return plan{probe: n&(n-1) == 0 || n%probeEvery == 0}
	}
	p := plan{headStart: min(firstHeadStart<<min(k.asks, 8), longestHeadStart)}
	// A client dials again because its visit has stalled. On a path that drops full datagrams, so would the next.
	p.full = k.begun
	k.asks++
	if k.asks == 1 {
		k.trust = max(k.trust, 1) - 1
	}
	if k.trust > 0 {
		p.headStart = trustedHeadStart
	}
	p.counted = now.Sub(time.Unix(int64(seat.counted), 0)).Abs() >= silenceSpell
	if p.counted {
		seat.failures, seat.counted = seat.failures+1, uint64(now.Unix())
	}
	return p
}

func (k *paths) carried(operator int) { k.trust, k.seats[operator] = trustLasts+1, path{} }

// lostToTCP follows a visit whose operator TCP has reached first. That is a failure however recent the last was.
func (k *paths) lostToTCP(operator int, p plan) {
	if !p.counted {
		k.seats[operator].failures++
	}
	if k.trust <= trustLasts { // no operator has answered this client over UDP
		k.trust = 0
	}
}
