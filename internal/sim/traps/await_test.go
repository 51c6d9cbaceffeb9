package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestAnAwaitGetsOnlyTheRecentOutputWithItsTicket(t *testing.T) {
	s := scene.New(t, sim.Config{})
	teller, wallet, anyone := s.Writer(), s.Writer(), s.NewClient(s.NewKey())
	s.Claim(s.N[0], teller)
	await := func(n *sim.Node, note *format.Note) *sim.Call {
		return anyone.Call(n, &wire.Await{Mailbox: wallet.Address, Ticket: format.Ticket(note.Sealed[format.TicketAt:])})
	}
	want := func(what string, call *sim.Call, notes ...format.Note) {
		t.Helper()
		runs := scene.Reply[*wire.Page](s, call).Runs
		if len(runs) != len(notes) || len(runs) > 0 && (len(runs[0].Notes) != 1 || runs[0].Notes[0].ID != notes[0].ID) {
			t.Fatalf("a wrong await: %s got %+v", what, runs)
		}
	}
	paying := withTickets(s, teller, teller.Next(nil, wallet.Address, wallet.Address))
	verdict, direct := paying.Outputs[1], s.NewNote(wallet.Address, 64)

	early, forDirect := await(s.N[3], &verdict), await(s.N[3], &direct)
	s.Await(s.Offer(s.N[0], direct))
	s.Commit(s.N[0], teller, paying)
	want("one that came before its output", early, verdict)
	want("one that came just after it", await(s.N[3], &verdict), verdict)
	want("one for a direct note", forDirect)
	s.Run(time.Second)
	want("one for an old output", await(s.N[3], &verdict))
}

func TestAFetchFindsWhatAnAwaitHasGiven(t *testing.T) {
	s := scene.New(t, sim.Config{})
	teller, wallet := s.Writer(), s.Writer()
	s.Claim(s.N[0], teller)
	paying := withTickets(s, teller, teller.Next(nil, wallet.Address))
	call := wallet.Call(s.N[0], &wire.Await{Mailbox: wallet.Address, Ticket: format.Ticket{1, 2, 3}})
	s.Hold(sim.From(s.N[0]), sim.Is[*wire.Append])
	s.Commit(s.N[0], teller, paying)
	given := scene.Reply[*wire.Page](s, call).Runs
	s.Hold(sim.From(s.N[0]))
	if fetched := s.Fetch(s.N[3], wallet.Client); len(given) != 1 || len(fetched) == 0 {
		t.Errorf("the await gave %d runs, and the fetch %d", len(given), len(fetched))
	}
}

func TestAnAwaitGivesNothingThatOnlyItsOwnOperatorHas(t *testing.T) {
	s := scene.New(t, sim.Config{})
	teller, wallet := s.Writer(), s.Writer()
	s.Claim(s.N[0], teller)
	paying := withTickets(s, teller, teller.Next(nil, wallet.Address))
	call := wallet.Call(s.N[0], &wire.Await{Mailbox: wallet.Address, Ticket: format.Ticket{1, 2, 3}})
	s.Hold(sim.From(s.N[0]), sim.Is[*wire.Append])
	s.Commit(s.N[0], teller, paying)
	s.Hold(sim.From(s.N[0]))
	s.Hold(sim.To(s.N[0]))
	if page, is := s.Await(call).(*wire.Page); is && len(page.Runs) > 0 {
		t.Error("the await gave a note that another operator's fetch would miss")
	}
}

func withTickets(s *scene.Scene, teller *sim.Writer, paying *format.Transition) *format.Transition {
	for i := range paying.Outputs {
		out := &paying.Outputs[i]
		out.Sealed = append(make([]byte, format.TicketAt), 1, 2, 3, byte(i))
		out.Identify(s.Net)
	}
	paying.Sign(s.Net, teller.Key)
	return paying
}

func TestAnAwaitIsHeldForAsLongAsItsCallerHasWaited(t *testing.T) {
	s := scene.New(t, sim.Config{})
	teller, wallet := s.Writer(), s.Writer()
	s.Claim(s.N[0], teller)
	paying := withTickets(s, teller, teller.Next(nil, wallet.Address))
	await := func(waited time.Duration) *sim.Call {
		m := &wire.Await{Mailbox: wallet.Address, Ticket: format.Ticket{1, 2, 3}, Waited: wire.ToMillis(waited)}
		return wallet.Call(s.N[3], m)
	}
	tooEarly := await(time.Minute)
	s.Run(wire.FetchWait / 2)
	young, old := await(0), await(4*time.Second)
	s.Run(3 * time.Second)
	s.Commit(s.N[0], teller, paying)
	for i, call := range []*sim.Call{tooEarly, young, old} {
		if found := len(scene.Reply[*wire.Page](s, call).Runs) > 0; found != (call == old) {
			t.Errorf("whether await %d found the output is %v", i, found)
		}
	}
}
