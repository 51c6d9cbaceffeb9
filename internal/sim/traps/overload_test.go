package traps

import (
	"io"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
	"noterelay.example/noterelay/internal/testnet/try"
)

// These machines save about a thousand notes a second. The notes are large, so that few of them fill a node's window.
var machine = sim.Hardware{Message: 30 * time.Microsecond, Note: 700 * time.Microsecond}

const noteSize = 8 << 10

// A crowd is clients that send notes and poll at a given rate, whatever became of their earlier calls.
type crowd struct {
	stage
	nodes   []*sim.Node
	clients []*sim.Client
	to      []format.Address
	traffic *traffic
}

// traffic is what became of the calls of one span of time.
type traffic struct {
	sent, saved int // saved counts the receipts that came within the span, for any call
	slowest     time.Duration
	declined    map[wire.Reason]int
}

func newCrowd(t *testing.T, machineOf func(operator int) sim.Hardware) *crowd {
	c := &crowd{stage: stage{scene.New(t, sim.Config{Shards: 8, Trace: io.Discard}), t}}
	c.Trace, c.Weather.Sealed, c.Weather.Gather, c.Ahead = nil, false, 5*time.Millisecond, 2*time.Millisecond
	c.nodes = c.N
	for operator, n := range c.N {
		n.SetHardware(machineOf(operator))
	}
	for range 50 {
		c.clients, c.to = append(c.clients, c.Writer().Client), append(c.to, c.Writer().Address)
	}
	return c
}

// offer sends notes for a while, and as many polls of empty mailboxes.
func (c *crowd) offer(perSecond int, span time.Duration) *traffic {
	t := &traffic{declined: map[wire.Reason]int{}}
	c.traffic = t
	for end := c.Now + span; c.Now < end; c.Run(c.Within(2 * time.Second / time.Duration(perSecond))) {
		client, n, began := c.clients[c.Rand.IntN(len(c.clients))], c.nodes[c.Rand.IntN(len(c.nodes))], c.Now
		hear := func(reply codec.Value) {
			switch reply := reply.(type) {
			case *wire.Problem:
				t.declined[reply.Reason]++
			case *wire.Receipts:
				c.traffic.saved++
				t.slowest = max(t.slowest, c.Now-began)
			}
		}
		t.sent++
		client.Call(n, &wire.Send{Notes: []format.Note{c.NewNote(c.to[c.Rand.IntN(len(c.to))], noteSize)}}).OnReply = hear
		client.Call(n, &wire.Fetch{}).OnReply = hear
		if c.Err() != nil {
			c.t.FailNow()
		}
	}
	return t
}

// onlyBusy fails the test if a call of these spans was declined for any other reason.
func (c *crowd) onlyBusy(spans ...*traffic) {
	c.t.Helper()
	for _, t := range spans {
		c.t.Logf("%+v", *t)
		for reason, count := range t.declined {
			if reason != wire.Overloaded {
				c.t.Errorf("%d calls got reason %d, and not Busy", count, reason)
			}
		}
	}
}

// overloadAndEase offers half of what the machines can save, then five times as much as they can, and then half again.
func overloadAndEase(t *testing.T, capacity int, machineOf func(operator int) sim.Hardware) {
	c := newCrowd(t, machineOf)
	c.offer(capacity/2, time.Second)
	before := c.offer(capacity/2, time.Second)
	over := []*traffic{c.offer(5*capacity, time.Second), c.offer(5*capacity, time.Second), c.offer(5*capacity, time.Second)}
	easing, after := c.offer(capacity/2, time.Second), c.offer(capacity/2, time.Second)
	c.Run(wire.DoubtAfter + time.Second)
	c.onlyBusy(before, over[0], over[1], over[2], easing, after)
	for _, span := range over {
		if span.saved < capacity*8/10 || span.slowest > time.Second {
			t.Errorf("a collapse: %d notes saved in a second, one after %v", span.saved, span.slowest)
		}
	}
	if len(after.declined) > 0 || after.slowest > 2*before.slowest {
		t.Errorf("no recovery: a note took %v, against %v before, and declines are %v", after.slowest, before.slowest, after.declined)
	}
}

func TestAnOverloadOfTheCPUsIsRefusedAndPasses(t *testing.T) {
	try.Long(t)
	overloadAndEase(t, 1000, func(int) sim.Hardware { return machine })
}

func TestAnOverloadOfTheLinksIsRefusedAndPasses(t *testing.T) {
	try.Long(t)
	overloadAndEase(t, 500, func(int) sim.Hardware { return sim.Hardware{Uplink: 100 * (noteSize + 1000)} })
}

func TestAnOverloadOfFarOperatorsIsRefusedAndPasses(t *testing.T) {
	try.Long(t)
	overloadAndEase(t, 1000, func(operator int) sim.Hardware {
		far := machine
		far.Place = time.Duration(operator) * 20 * time.Millisecond
		return far
	})
}

func TestASlowOperatorHoldsNobodyBackAndCatchesUp(t *testing.T) {
	try.Long(t)
	c := newCrowd(t, func(int) sim.Hardware { return machine })
	c.nodes = c.N[:4]
	before := c.offer(600, time.Second)
	c.N[4].SetHardware(sim.Hardware{Message: 10 * machine.Message, Note: 10 * machine.Note})
	slow := c.offer(600, 4*time.Second)
	c.N[4].SetHardware(machine)
	mended := c.offer(600, 4*time.Second)
	c.Run(time.Second)
	c.onlyBusy(before, slow, mended)
	for _, span := range []*traffic{slow, mended} {
		if len(span.declined) > 0 || span.slowest > 150*time.Millisecond {
			t.Errorf("it held the others back: a note took %v, and declines are %v", span.slowest, span.declined)
		}
	}
	c.Converge()
}

// slowPeers has all but the first operator take a second for each message.
func slowPeers(t *testing.T) (stage, []*sim.Node) {
	s, n := five(t)
	s.Save(n[0], s.Writer().Address)
	s.Run(ages)
	n[0].SetHardware(sim.Hardware{})
	for _, peer := range n[1:] {
		peer.SetHardware(sim.Hardware{Message: time.Second})
	}
	return s, n
}

func TestAQuestionIsNotRepeatedToAPeerThatIsOnlySlow(t *testing.T) {
	s, n := slowPeers(t)
	before := s.Counts["Survey"]
	scene.Reply[*wire.Page](s.Scene, s.Writer().Call(n[0], &wire.Fetch{}))
	if surveys := s.Counts["Survey"] - before; surveys == 0 || surveys > len(n) {
		t.Errorf("one poll cost %d surveys", surveys)
	}
}

func TestSlowPeersAreCalledBusyAndGonePeersNoMajority(t *testing.T) {
	s, n := slowPeers(t)
	s.Offer(n[0], s.NewNote(s.Writer().Address, 0)) // which occupies them
	s.Run(2 * moment)
	s.fails(s.Offer(n[0], s.NewNote(s.Writer().Address, 0)), wire.Overloaded)
	each(crash, n[2:]...)
	s.Run(moment)
	s.fails(s.Offer(n[0], s.NewNote(s.Writer().Address, 0)), wire.NoMajority)
}

func TestAStandInThatMissedTheNewsSendsNoSecondCopy(t *testing.T) {
	s, n := five(t)
	desk, wallet := s.Writer(), s.Writer()
	news := s.Hold(sim.Is[*wire.Delivered])
	s.watch(func(p sim.Packet) { // a lane would store no second copy, so the mailbox alone does not show one
		if sim.Is[*wire.Append](p) && p.From != n[0] {
			t.Errorf("a stand-in sent the payment to %v", p.To)
		}
	})
	s.Commit(n[0], desk, desk.Next(nil, wallet.Address))
	s.Run(500 * time.Millisecond)
	news.Stop()
	s.Converge()
	if runs := s.Fetch(n[1], wallet.Client); len(runs) != 1 {
		t.Errorf("the payment came %d times", len(runs))
	}
}

func TestLosingTheNearOperatorsCostsOnlyTheLongerWay(t *testing.T) {
	try.Long(t)
	c := newCrowd(t, func(operator int) sim.Hardware {
		return sim.Hardware{Place: time.Duration(operator) * 10 * time.Millisecond}
	})
	c.nodes = c.N[:1]
	var follow func() // as desks do: such fetches are never held back, so something is always in flight
	follow = func() {
		c.clients[0].Call(c.N[0], &wire.Fetch{Cursor: wire.Cursor{Session: 1}})
		c.After(5*time.Millisecond, follow)
	}
	follow()
	c.offer(300, time.Second)
	each(crash, c.N[1], c.N[2])
	after := c.offer(300, 6*time.Second)
	c.Run(time.Second)
	c.onlyBusy(after)
	if after.saved < after.sent*9/10 {
		t.Errorf("%d of %d notes were saved", after.saved, after.sent)
	}
}

// The majority sets the pace, so the slowest two fall ever further behind. Their catching up must not take the others' time.
func TestALongOverloadOfUnequalMachinesKeepsItsRate(t *testing.T) {
	try.Long(t)
	c := newCrowd(t, func(operator int) sim.Hardware {
		unequal := machine
		unequal.Note += machine.Note * time.Duration(operator) / 8
		return unequal
	})
	best := 0
	for range 6 {
		span := c.offer(2500, time.Second)
		t.Logf("%+v", *span)
		best = max(best, span.saved)
		if span.saved < best*8/10 {
			t.Errorf("a collapse: %d notes saved in a second, after %d", span.saved, best)
		}
	}
}

func TestALongChainComesManyPagesARoundTrip(t *testing.T) {
	const transitions, roundTrip = 4000, 100 * time.Millisecond
	s, n := fiveWith(t, sim.Config{Trace: io.Discard})
	desk := s.Writer()
	for range transitions {
		s.Commit(n[0], desk, desk.Next(nil))
	}
	each(wipe, n[4])
	s.Weather.Link.Least = roundTrip / 2
	began := s.Now
	n[4].Start()
	s.untilVoting(n[4])
	// With a page of 64 for each round trip, the chain alone would take 62 of them.
	if trips := (s.Now - began) / roundTrip; trips > 30 {
		t.Errorf("the catch-up took %d round trips", trips)
	}
}
