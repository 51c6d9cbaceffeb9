package front

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/transport"
)

// A token's rate pays only for the requests that are admitted, but a worker must read the others too, and answer pings.
// So each token also has an allowance for all that it sends. That is several times what its rate can pay for,
// and past it nothing is refused: the front only waits before it reads the token's next frame.
const (
	leastReadRate = 8 << 20 // bytes a second
	readPerUnit   = 4 * UnitBytes
	readCredit    = 2 * time.Second
	smallCredit   = 3 * readCredit
)

// RequestBytes is what each request counts for, besides its own.
const RequestBytes = 256

// Allows implements transport.Meter.
func (c *Conn) Allows(cost int) int {
	switch {
	case c.unproven:
		return transport.StrangerCost - c.unpaid
	case c.share.reading.delays(c.counter.Clock(), 0):
		return 0
	}
	return cost
}

// Charge implements transport.Meter.
func (c *Conn) Charge(cost int) {
	if c.unproven { // a copy of a bound token uses up nothing of its holder's
		c.unpaid += cost
		return
	}
	c.received += cost
	c.Spend(cost)
	if cost > 0 {
		c.tellProgress()
	}
	c.tally(int64(c.conn.Unsent()))
}

// Spend counts work against what the token may send, as if it were this many bytes.
func (c *Conn) Spend(bytes int) { c.share.reading.spend(c.counter.Clock(), bytes) }

// A readAllowance is one token's. Any counter may use it.
type readAllowance struct {
	perSecond float64
	paidOff   atomic.Int64 // when it will be whole again, on the counters' clock
}

func readRateOf(tokenRate uint32) float64 { return leastReadRate + float64(tokenRate)*readPerUnit }

// spend counts bytes that have been read.
func (a *readAllowance) spend(now time.Duration, bytes int) {
	cost := int64(float64(bytes) / a.perSecond * float64(time.Second))
	for before := a.paidOff.Load(); !a.paidOff.CompareAndSwap(before, max(before, int64(now))+cost); {
		before = a.paidOff.Load()
	}
}

// delays reports whether a frame must wait. Small ones have more credit, so that large ones do not silence the token's other clients.
func (a *readAllowance) delays(now time.Duration, bytes int64) bool {
	debt := time.Duration(a.paidOff.Load()) - now
	return debt > smallCredit || debt > readCredit && bytes > smallFrame
}
