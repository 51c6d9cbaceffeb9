package traps

import (
	"io"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// flood makes a call more often than a chain's queue has places.
func flood(call func() *sim.Call) (calls []*sim.Call) {
	for range 8 * wire.MaxPipeline {
		calls = append(calls, call())
	}
	return calls
}

func TestAStrangersClosingsTakeNoPlaceInAChainsQueue(t *testing.T) {
	s, n := five(t)
	strangers, wallet := boundDesks(s.Scene, 2), s.Writer()
	s.Commit(n[0], wallet, wallet.Next(nil))
	account := amend(s.Scene, strangers[0].Account, joins(wallet), strangers...)
	account = amend(s.Scene, account, leaves(wallet), strangers...)
	closings := flood(func() *sim.Call { return strangers[0].Call(n[0], &wire.Close{Account: *account, Desk: wallet.Address}) })
	s.Commit(n[0], wallet, wallet.Next(nil))
	for _, call := range closings {
		s.fails(call, wire.Denied)
	}
}

func TestAReplicaThatMissedAChainsBindingStillClosesIt(t *testing.T) {
	s, n := five(t)
	desks := s.Desks(3)
	s.Commit(n[0], desks[0], desks[0].Next(nil))
	account := amend(s.Scene, desks[0].Account, leaves(desks[2]), desks...)
	repair := s.noRepair()
	s.Isolate(n[4])
	s.Commit(n[0], desks[2], desks[2].Next(nil))
	s.Run(moment)
	s.Heal()
	closing := desks[0].Call(n[4], &wire.Close{Account: *account, Desk: desks[2].Address})
	s.unanswered(closing, "the replica waits for the chain")
	repair.Release()
	scene.Reply[*wire.Claimed](s.Scene, closing)
}

func TestRepeatsOfAnAmendmentDoNotHoldUpTheNext(t *testing.T) {
	s, n := five(t)
	desks, stranger := boundDesks(s.Scene, 2), boundDesks(s.Scene, 1)[0]
	replaced := heir(s.Scene, stranger, protect(s.Scene, stranger), 1)
	first := desks[0].Account.Propose()
	first.Roster.Threshold = 2
	account := amend(s.Scene, desks[0].Account, func(*format.Roster) {}, desks...)
	repeat := signedBy(s.Scene, first, desks...)
	flood(func() *sim.Call { return replaced.Call(n[0], repeat) })
	amend(s.Scene, account, joins(s.Writer()), desks...)
}

// nextLarge is Next with a change of the greatest size.
func (s stage) nextLarge(w *sim.Writer) *format.Transition {
	t := w.Next(nil)
	t.Change = make([]byte, format.MaxChange)
	t.Sign(s.Net, w.Key)
	w.Last = t.Header
	return t
}

func TestATokenPaysForTheChangesThatItsCallsPassOver(t *testing.T) {
	for name, call := range map[string]func(*sim.Writer, *sim.Node, *format.Transition) *sim.Call{
		"headers": func(w *sim.Writer, n *sim.Node, _ *format.Transition) *sim.Call {
			return w.Call(n, &wire.ReadChain{Partition: w.Address, From: 1})
		},
		"repeats": (*sim.Writer).Submit,
	} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			w := s.Writer()
			first := w.Next(nil)
			s.Commit(n[0], w, first)
			for range 4 {
				s.Commit(n[0], w, s.nextLarge(w))
			}
			served := func(w *sim.Writer) bool {
				problem, declined := s.Await(call(w, n[0], first)).(*wire.Problem)
				s.want(!declined || problem.Reason == wire.Overloaded, "a call is served, or told to wait")
				return !declined
			}
			for calls := 0; served(w); calls++ {
				s.want(calls < 128, "a token cannot have half a gigabyte copied in a second")
			}
			other := s.twin(w)
			other.Token = format.TokenID{1}
			s.want(served(other), "another token is served")
			s.Run(time.Second)
			s.want(served(w), "the token is served after a wait")
		})
	}
}

// An idle desk's chain must read its last transition and its binding again, which may be large.
func TestATokenPaysForTheIdleDesksThatItWakes(t *testing.T) {
	for name, call := range map[string]func(*sim.Writer, *sim.Node) *sim.Call{
		"a write": func(w *sim.Writer, n *sim.Node) *sim.Call { return w.Submit(n, w.Next(nil)) },
		"a fetch": func(w *sim.Writer, n *sim.Node) *sim.Call { return w.Call(n, &wire.Fetch{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			desks, large := s.Desks(2), s.Writer()
			for i, desk := range desks {
				desks[i] = heir(s.Scene, desk, protect(s.Scene, desk), 1)
				s.Commit(n[0], desks[i], desks[i].Next(nil))
			}
			for range 4 {
				s.Commit(n[0], large, s.nextLarge(large))
			}
			s.Run(5 * time.Second)
			waits := func(c *sim.Call) bool {
				problem, declined := s.Await(c).(*wire.Problem)
				return declined && problem.Reason == wire.Overloaded
			}
			desks[0].Token, desks[1].Token = large.Token, format.TokenID{1}
			for calls := 0; !waits(large.Call(n[0], &wire.ReadChain{Partition: large.Address, From: 1})); calls++ {
				s.want(calls < 128, "the token uses up its allowance")
			}
			s.want(waits(call(desks[0], n[0])), "that token wakes no desk")
			s.want(!waits(call(desks[1], n[0])), "another token does")
			s.want(!waits(call(large, n[0])), "a wallet's chain costs nothing")
		})
	}
}

// To refuse a note for an idle desk that is leaving, a replica reads that desk's last transitions.
func TestATokenPaysForTheLeavingDesksThatItsNotesWake(t *testing.T) {
	s, n := five(t)
	desks, large := s.Desks(2), s.Writer()
	desks[0].Heir = &desks[1].Address
	for _, desk := range desks {
		s.Commit(n[0], desk, desk.Next(nil))
	}
	for range 4 {
		s.Commit(n[0], large, s.nextLarge(large))
	}
	s.Run(5 * time.Second)
	declined := func(c *sim.Call, reason wire.Reason) bool {
		problem, declined := s.Await(c).(*wire.Problem)
		return declined && problem.Reason == reason
	}
	send := func(from, to *sim.Writer) *sim.Call {
		return from.Call(n[0], &wire.Send{Notes: []format.Note{s.NewNote(to.Address, 0)}})
	}
	desks[1].Token = format.TokenID{1}
	for calls := 0; !declined(large.Call(n[0], &wire.ReadChain{Partition: large.Address, From: 1}), wire.Overloaded); calls++ {
		s.want(calls < 128, "the token uses up its allowance")
	}
	s.want(declined(send(large, desks[0]), wire.Overloaded), "that token wakes no leaving desk")
	s.want(declined(send(desks[1], desks[0]), wire.Closed), "another token does")
	s.want(declined(send(large, desks[0]), wire.Closed), "a desk that is awake costs nothing")
	s.want(!declined(send(large, desks[1]), wire.Overloaded), "nor does one that stays")
}

// heirsInTurn has a desk pay itself, and then closes it and so many more, each with the heir at the index that next gives.
// It returns how many notes the nodes make of each payment in ten seconds.
func heirsInTurn(t *testing.T, closed, payments, size int, next func(int) int) int {
	s, n := five(t)
	desks := boundDesks(s.Scene, closed+2)
	account, payer := desks[0].Account, desks[0]
	for i := closed - 1; i > 0; i-- {
		account = succeed(s.Scene, account, desks[i], desks[next(i)], append(desks[closed:], desks[:i+1]...)...)
	}
	payer.NoteSize = size
	for range payments {
		pay(s.Scene, n[0], payer, payer.Address)
	}
	s.Converge()
	made := map[format.NoteID]bool{}
	s.Hold(func(p sim.Packet) bool {
		if m, ok := p.Body.(*wire.Append); ok {
			for _, note := range notesOf(m.Runs) {
				made[note.ID] = true
			}
		}
		return false
	})
	succeed(s.Scene, account, payer, desks[next(0)], append(desks[closed:], payer)...)
	s.Run(ages)
	return len(made) / payments
}

func TestABounceDoesNotGoRoundACircleOfHeirs(t *testing.T) {
	for circle := 1; circle <= 3; circle++ {
		if copies := heirsInTurn(t, circle, 1, 4<<10, func(i int) int { return (i + 1) % circle }); copies != circle {
			t.Errorf("in a circle of %d, a payment became %d notes", circle, copies)
		}
	}
}

func TestALineOfClosedHeirsMultipliesNotesOnlySlowly(t *testing.T) {
	// The last two name each other. The bounce and the first heir's note are made at once.
	if copies := heirsInTurn(t, 3, 16, 250<<10, func(i int) int { return 1 + i%2 }); copies < 2 || copies > 5 {
		t.Errorf("each payment became %d notes", copies)
	}
}

func TestAStrangersLinesOfHeirsHardlyDelayAnothersSecondHeir(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Operators: 3, Trace: io.Discard})
	// line has a desk pay itself, and leave to an heir that has left too. It returns that one's heir.
	line := func(payments, size int) *sim.Writer {
		desks := boundDesks(s.Scene, 4)
		payer := desks[0]
		account := succeed(s.Scene, payer.Account, desks[1], desks[2], desks...)
		payer.NoteSize = size
		s.Commit(n[0], payer, payer.Next(nil, slices.Repeat([]format.Address{payer.Address}, payments)...))
		s.Run(moment)
		succeed(s.Scene, account, payer, desks[1], desks[2], desks[3], payer)
		return desks[2]
	}
	for range 8 {
		line(8, 250<<10)
	}
	const payments = format.MaxRun + 1 // so they take two turns
	heir := line(payments, 0)
	s.Run(4 * time.Second)
	arrived := map[format.NoteID]bool{}
	for _, note := range notesOf(s.Fetch(n[0], heir.Client)) {
		arrived[note.ID] = true
	}
	s.want(len(arrived) == payments, "all the small notes have reached the second heir")
}

func TestOneTokensWaitingTransitionsLeaveRoomForAnothers(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Trace: io.Discard})
	promises := s.Hold(sim.Is[*wire.Prepare]) // so that the calls wait
	var last *sim.Call
	for range 5 {
		w := s.Writer()
		w.Token = format.TokenID{1}
		stuck := s.nextLarge(w)
		for range 22 {
			last = w.Submit(n[0], stuck)
		}
	}
	s.fails(last, wire.Overloaded)
	other := s.Writer()
	call := other.Submit(n[0], s.nextLarge(other))
	s.unanswered(call, "another token's transition is taken")
	promises.Release()
	scene.Reply[*format.Stretch](s.Scene, call)
}
