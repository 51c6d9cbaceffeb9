package traps

import (
	"io"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/desk"
	"noterelay.example/noterelay/internal/sim/scene"
)

const wageSize = 4 << 10

// linked returns five operators, with so many bytes a second from each to each.
func linked(t *testing.T, rate int) stage {
	s := stage{scene.New(t, sim.Config{Shards: 8, Trace: io.Discard}), t}
	s.Trace, s.Weather.Sealed = nil, false
	for _, n := range s.N {
		n.SetHardware(sim.Hardware{Uplink: rate})
	}
	return s
}

// teller starts a writer that has written once.
func (s stage) teller(operators ...int) *desk.Desk {
	d := s.desk(s.NewKey(), desk.Config{Timeout: 5 * time.Second, NoteSize: wageSize}, operators...)
	s.paid(d, "first")
	return d
}

// owe gives a writer a backlog.
func owe(d *desk.Desk, wages int) {
	d.Do(func() { d.Owed = slices.Repeat([]format.Address{d.Key.Address()}, wages) })
}

func paidAll(d *desk.Desk) bool {
	_, storing := d.Core.Storing()
	return len(d.Owed)+len(d.Core.Pipeline()) == 0 && !storing
}

func TestTellersWithABacklogLeaveNarrowLinksToOthers(t *testing.T) {
	s := linked(t, 1<<20)
	var tellers []*desk.Desk
	for i := range 10 {
		tellers = append(tellers, s.teller(i%5, (i+1)%5, (i+2)%5))
	}
	for _, d := range tellers {
		owe(d, 1000)
	}
	for range 20 {
		s.Run(250 * time.Millisecond)
		began := s.Now
		saved := s.post(s.process(s.NewKey(), 5*time.Second)).Err == nil
		s.want(saved && s.Now-began < 2*time.Second, "a stranger's note is saved in 2 s")
	}
	for _, d := range tellers {
		s.Until("the backlog is paid", func() bool { return paidAll(d) })
	}
}

// largest returns the most outputs in one of a writer's transitions.
func (s stage) largest(d *desk.Desk) (outputs int) {
	for number := range d.Head().Number {
		outputs = max(outputs, len(s.Oracle.Committed(d.Key.Address(), number+1).Outputs))
	}
	return outputs
}

func TestABacklogOnAFastLineSoonGoesInLargeTransitions(t *testing.T) {
	s := linked(t, 1<<30)
	d := s.teller()
	owe(d, 8000)
	s.Run(time.Millisecond)
	s.Until("the backlog is paid", func() bool { return paidAll(d) })
	s.want(s.largest(d)*wageSize >= 2<<20 && d.Head().Number < 60, "few transitions hold it, and some have megabytes")
}

func TestABacklogGoesOnWhileEachCommitIsSlow(t *testing.T) {
	s := linked(t, 1<<30)
	s.Weather.Link = sim.Delay{Least: 250 * time.Millisecond}
	d := s.teller()
	owe(d, 4000)
	s.Run(time.Millisecond)
	s.want(s.RunUntil(16*time.Second, func() bool { return paidAll(d) }), "16 MB are paid in 16 s")
}

// signed returns the bytes of a writer's pipeline.
func signed(d *desk.Desk) (bytes int) {
	for _, t := range d.Core.Pipeline() {
		bytes += t.Signed.Size()
	}
	return bytes
}

func TestWhatWasSignedForAFastLineCrossesASlowOneOnce(t *testing.T) {
	s := linked(t, 1<<30)
	d := s.teller()
	owe(d, 8000)
	s.Until("the transitions are large", func() bool { return s.largest(d)*wageSize >= 1<<20 })
	d.Uplink.Rate = 256 << 10
	s.Until("the line is full", func() bool { return d.Uplink.Carried > 256<<10 })
	d.Owed = nil
	left := signed(d)
	s.want(left > 1<<20, "seconds of upload are signed")
	for paid := false; !paid; paid = s.RunUntil(time.Second, func() bool { return paidAll(d) }) {
		s.want(d.Uplink.Carried <= left*11/10, "no copy is sent")
		s.want(d.Clock().Sub(d.Core.Progress()) < time.Second, "the writer knows that it advances")
	}
}
