package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/testnet/try"
)

func free(int) sim.Hardware { return sim.Hardware{} }

func TestPagesWaitForTheAskersCredit(t *testing.T) {
	const notes = 2000
	c := newCrowd(t, free)
	c.nodes = c.N[:4]
	c.N[4].Crash()
	c.offer(notes, time.Second)
	fetched := c.countFetched(c.N[4])
	c.N[4].Start()
	c.Until("the first page is sent", func() bool { return *fetched > 0 })
	c.N[4].StallDisk()
	c.Run(500 * time.Millisecond)
	if *fetched > notes/10 {
		t.Errorf("a stalled disk was sent %d runs", *fetched)
	}
	c.N[4].ResumeDisk()
	c.Until("it is level", c.N[4].Core.Voting)
}

func TestASlowPeerIsSentLess(t *testing.T) {
	try.Long(t)
	c := newCrowd(t, free)
	c.nodes = c.N[:4]
	c.N[4].SetHardware(sim.Hardware{Note: 10 * time.Millisecond})
	c.offer(600, 2*time.Second)
	notes := 0
	c.watch(func(p sim.Packet) {
		if m, ok := p.Body.(*wire.Append); ok && p.To == c.N[4] {
			notes += len(m.Runs)
		}
	})
	if span := c.offer(600, 4*time.Second); notes > span.sent/2 || len(span.declined) > 0 {
		t.Errorf("it was sent %d of %d notes, and declines are %v", notes, span.sent, span.declined)
	}
}

// Each answer waits for two or three fsyncs, and two seldom come together.
func TestPeersThatAreAllSlowAreSentEverything(t *testing.T) {
	c := newCrowd(t, free)
	c.offer(100, time.Second)
	c.Weather.Fsync = sim.Delay{Least: 200 * time.Millisecond, Spread: 200 * time.Millisecond}
	c.offer(100, 2*time.Second)
	pages := c.Counts["Runs"]
	span := c.offer(100, 5*time.Second)
	c.Run(wire.DoubtAfter + time.Second)
	c.onlyBusy(span)
	pages = c.Counts["Runs"] - pages
	if pages > 0 || span.saved < span.sent/2 || span.slowest > time.Second {
		t.Errorf("a collapse: %d of %d notes were saved, one after %v, and %d pages fetched", span.saved, span.sent, span.slowest, pages)
	}
}

func TestCreditComesBackAfterALostAnswer(t *testing.T) {
	s, n := five(t)
	for _, node := range n {
		node.SetHardware(sim.Hardware{})
	}
	to := s.Writer().Address
	s.Save(n[0], to)
	s.Run(ages + 200*time.Millisecond) // just after the gossip, which would ask too
	s.Save(n[0], to)
	var notes []format.Note
	for range 50 {
		notes = append(notes, s.NewNote(to, noteSize))
	}
	s.Offer(n[0], notes...)
	s.Until("it is out of credit", n[0].Core.Busy)
	s.Weather.Loss = 1
	s.Run(moment / 4)
	s.Weather.Loss = 0
	s.Run(250 * time.Millisecond)
	s.want(n[0].Core.InFlight().Window == 0, "the credit is back")
}

func TestPeersThatAnswerAndDoNotSignAreNotSentNotesWithoutEnd(t *testing.T) {
	c := newCrowd(t, free)
	c.nodes = c.N[:1]
	c.Hold(sim.Is[*wire.Held])
	span := c.offer(400, 2*time.Second)
	if unanswered := c.N[0].Core.InFlight().Notes; unanswered > span.sent*noteSize/2 {
		t.Errorf("%d bytes of %d notes are unanswered", unanswered, span.sent)
	}
}

func TestALongerWayIsNotTakenForAQueueForEver(t *testing.T) {
	c := newCrowd(t, free)
	c.nodes = c.N[:1]
	c.offer(200, time.Second)
	c.Weather.Link.Least = 20 * time.Millisecond
	c.offer(200, 4*time.Second)
	if backlog := c.N[0].Core.Backlog(); backlog > 10*time.Millisecond {
		t.Errorf("the backlog is still %v", backlog)
	}
}
