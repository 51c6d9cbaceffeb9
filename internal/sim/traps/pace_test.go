package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// A counter is a teller, and the wallets that send it orders through three operators in turn.
type counter struct {
	*scene.Scene
	teller  *sim.Writer
	wallets *sim.Client
	turn    int
}

const ordersInARun = 20

func newCounter(t *testing.T) *counter {
	s := scene.New(t, sim.Config{})
	c := &counter{Scene: s, teller: s.Writer(), wallets: s.NewClient(s.NewKey())}
	s.Claim(s.N[0], c.teller)
	s.Commit(s.N[0], c.teller, c.teller.Next(nil))
	return c
}

// offer sends some runs of notes, and counts those that were declined since the teller is behind.
func (c *counter) offer(runs int, awaited bool) (declined int) {
	for range runs {
		send := &wire.Send{Awaited: awaited}
		for range ordersInARun {
			send.Notes = append(send.Notes, c.NewNote(c.teller.Address, 0))
		}
		c.turn++
		call := c.wallets.Call(c.N[c.turn%3], send)
		if _, saved := c.Await(call).(*wire.Receipts); !saved {
			_ = c.Fails(call, wire.Behind)
			declined++
		}
	}
	return declined
}

// finish consumes up to so many runs, and returns how many are left.
func (c *counter) finish(runs int) (left int) {
	waiting := c.Fetch(c.N[0], c.teller.Client)
	runs = min(runs, len(waiting))
	c.Commit(c.N[0], c.teller, c.teller.Next(waiting[:runs]))
	return len(waiting) - runs
}

// stayAway commits nothing. The chain is read meanwhile, as by waiting wallets, or else it would be unloaded with its pace.
func (c *counter) stayAway(d time.Duration) {
	const step = 100 * time.Millisecond
	for range d / step {
		for _, n := range c.N[:3] {
			c.Await(c.teller.Call(n, &wire.ReadChain{Partition: c.teller.Address}))
		}
		c.Run(step)
	}
}

// fallBehind has twice as much offered as the teller finishes, for some seconds.
func (c *counter) fallBehind() (declined, left int) {
	for range 60 {
		declined += c.offer(2, true)
		c.Run(100 * time.Millisecond)
		left = c.finish(1)
	}
	return declined, left
}

func TestOrdersAreTakenOnlyAsFastAsARunningTellerFinishesThem(t *testing.T) {
	c := newCounter(t)
	if declined, left := c.fallBehind(); declined < 40 || left < 2 || left > 15 {
		t.Errorf("%d runs of 120 were declined, and %d wait", declined, left)
	}
	if declined := c.offer(20, false); declined > 0 {
		t.Errorf("%d runs that nobody awaits were declined", declined)
	}
	c.finish(1000)
	c.Run(100 * time.Millisecond)
	if declined := c.offer(6, true); declined > 0 {
		t.Errorf("%d runs were declined once it had caught up", declined)
	}
}

func TestATellerThatIsOfflineCausesNoRefusal(t *testing.T) {
	for _, wasBehind := range []bool{false, true} {
		c := newCounter(t)
		if wasBehind {
			c.fallBehind()
			c.stayAway(2 * time.Second) // which a wallet waits out
		} else {
			c.offer(3, true)
			c.finish(3)
		}
		for range 30 {
			if declined := c.offer(3, true); declined > 0 {
				t.Fatalf("%d runs were declined", declined)
			}
			c.stayAway(100 * time.Millisecond)
		}
	}
}

func TestWhatCameWhileATellerWasAwayCausesNoRefusal(t *testing.T) {
	for _, awaited := range []bool{false, true} { // a stranger's notes, or orders
		c := newCounter(t)
		c.offer(3, true)
		c.finish(3)
		for range 30 {
			c.offer(3, awaited)
			c.stayAway(100 * time.Millisecond)
		}
		for c.finish(10) > 0 {
			c.Run(100 * time.Millisecond)
			if declined := c.offer(1, true); declined > 0 {
				t.Fatal("an order was declined, though the teller finishes ten for each that comes")
			}
		}
	}
}

func TestNotesThatATellerLeavesWaitingAreNoBacklog(t *testing.T) {
	c := newCounter(t)
	const junk = 30
	c.offer(junk, true)
	for range 30 {
		if declined := c.offer(1, true); declined > 0 {
			t.Fatal("an order was declined")
		}
		c.Run(100 * time.Millisecond)
		c.Commit(c.N[0], c.teller, c.teller.Next(c.Fetch(c.N[0], c.teller.Client)[junk:]))
	}
}
