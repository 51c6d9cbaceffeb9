package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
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

func TestATellerThatIsSlowButKeepsUpCausesNoRefusal(t *testing.T) {
	c := newCounter(t)
	var fetched []format.Run
	for round := range 20 { // a run waits for one round to be fetched, and for another to be committed
		if declined := c.offer(15, true); declined > 0 {
			t.Fatalf("%d runs were declined in round %d", declined, round)
		}
		c.Run(550 * time.Millisecond)
		if len(fetched) > 0 {
			c.Commit(c.N[0], c.teller, c.teller.Next(fetched))
		}
		fetched = c.Fetch(c.N[0], c.teller.Client)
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

func TestATellerThatWritesAndCommitsNothingStaysBehind(t *testing.T) {
	c := newCounter(t)
	c.fallBehind()
	for range 8 {
		c.offer(3, true)
		c.Run(500 * time.Millisecond)
		c.Claim(c.N[0], c.teller)
	}
	if declined := c.offer(3, true); declined < 3 {
		t.Errorf("only %d runs were declined", declined)
	}
}

func TestATellerThatAnOutageHoldsUpIsPacedUntilItHasHadTimeToWrite(t *testing.T) {
	c := newCounter(t)
	c.fallBehind()
	c.offer(6, true)
	order := func() *sim.Call {
		return c.wallets.Call(c.N[0], &wire.Send{Awaited: true, Notes: []format.Note{c.NewNote(c.teller.Address, 0)}})
	}
	c.Isolate(c.N[0])
	for range 50 {
		order()
		c.Run(100 * time.Millisecond)
	}
	_ = c.Fails(order(), wire.NoMajority) // other operators may see commits that this one does not
	c.Heal()
	c.stayAway(100 * time.Millisecond)
	_ = c.Fails(order(), wire.Overloaded)
	c.stayAway(2 * time.Second)
	if declined := c.offer(3, true); declined > 0 {
		t.Errorf("%d runs were declined for a teller that is offline", declined)
	}
}

// newTellersCounter is newCounter for a teller that its treasury names as one.
func newTellersCounter(t *testing.T) *counter {
	s := scene.New(t, sim.Config{})
	s.Trace = nil
	c := &counter{Scene: s, teller: s.Desks(2)[1], wallets: s.NewClient(s.NewKey())}
	c.teller.Account.Tellers.Addresses = []format.Address{c.teller.Address}
	s.Claim(s.N[0], c.teller)
	s.Commit(s.N[0], c.teller, c.teller.Next(nil))
	return c
}

// takes reports whether one note is saved.
func (c *counter) takes(from *sim.Client, awaited bool) bool {
	c.turn++
	send := &wire.Send{Awaited: awaited, Notes: []format.Note{c.NewNote(c.teller.Address, 0)}}
	_, saved := c.Await(from.Call(c.N[c.turn%len(c.N)], send)).(*wire.Receipts)
	return saved
}

// flood offers more than the teller finishes, and calls meanwhile each time just after. It returns the runs left.
func (c *counter) flood(awaited bool, meanwhile func()) (left int) {
	for range 30 {
		c.offer(8, awaited)
		meanwhile()
		c.Run(100 * time.Millisecond)
		left = c.finish(5)
	}
	return left
}

func TestOneTokensFloodKeepsNoOtherTokensOrdersFromATeller(t *testing.T) {
	for _, claimsToWait := range []bool{false, true} {
		c := newTellersCounter(t)
		customer := c.NewClient(c.NewKey())
		order := func() {
			if !c.takes(customer, true) {
				t.Fatal("a customer's order was declined")
			}
		}
		c.flood(claimsToWait, order)
		if before, after := c.flood(claimsToWait, order), c.flood(claimsToWait, order); after > before+15 {
			t.Errorf("the backlog grew from %d runs to %d", before, after)
		}
	}
}

func TestAFreezeGetsInUnderTheTokenWhoseOrdersFloodItsTeller(t *testing.T) {
	c := newTellersCounter(t)
	for range 2 {
		c.flood(true, func() {
			if !c.takes(c.wallets, false) {
				t.Fatal("a freeze was declined")
			}
		})
	}
	if c.offer(20, true) == 0 {
		t.Error("the teller is not behind")
	}
}
