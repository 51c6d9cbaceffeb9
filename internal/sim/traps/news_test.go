package traps

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// follow has a reader take one note at a node, and returns its next fetch, which waits there.
func (s stage) follow(n *sim.Node, w *sim.Writer) *sim.Call {
	s.t.Helper()
	s.Save(n, w.Address)
	page := scene.Reply[*wire.Page](s.Scene, w.Call(n, &wire.Fetch{Wait: true}))
	s.Run(300 * time.Millisecond)
	call := w.Call(n, &wire.Fetch{Cursor: page.Cursor, Wait: true})
	s.Run(100 * time.Millisecond)
	return call
}

// brings wants a page with just this note, within a time.
func (s stage) brings(call *sim.Call, note format.Note, within time.Duration) {
	s.t.Helper()
	began := s.Now
	runs := scene.Reply[*wire.Page](s.Scene, call).Runs
	s.want(len(runs) == 1 && runs[0].Notes[0].ID == note.ID, "the page has the note")
	s.want(s.Now-began <= within, "the reader does not wait")
}

func TestWaitingReadersAskNobody(t *testing.T) {
	for _, lost := range [][]int{nil, {3, 4}} {
		s, n := five(t)
		for _, operator := range lost {
			n[operator].Crash()
		}
		teller, wallet := s.Writer(), s.Writer()
		s.Claim(n[0], teller)
		following := s.follow(n[1], teller)
		s.Hold(sim.Is[*wire.Survey])
		s.brings(following, s.Save(n[0], teller.Address), 10*time.Millisecond)

		paying := withTickets(s.Scene, teller, teller.Next(nil, wallet.Address))
		awaiting := wallet.Call(n[2], &wire.Await{Mailbox: wallet.Address, Ticket: format.Ticket{1, 2, 3}})
		s.Run(200 * time.Millisecond)
		s.Commit(n[0], teller, paying)
		s.brings(awaiting, paying.Outputs[0], 200*time.Millisecond)
	}
}

func TestAFollowerGetsNoNoteThatOnlyTwoHold(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	following := s.follow(n[1], w)
	appends, pages := s.Hold(sim.Is[*wire.Append], sim.To(n[2:]...)), s.Hold(sim.Is[*wire.Runs])
	note := s.NewNote(w.Address, 0)
	s.Offer(n[0], note)
	s.Run(500 * time.Millisecond)
	s.want(len(following.Replies) == 0, "the follower waits")
	appends.Stop()
	pages.Release()
	s.brings(following, note, 300*time.Millisecond)
}

func TestTheNewsOfALostDiskDoesNotCount(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	following := s.follow(n[1], w)
	late := s.Hold(sim.From(n[0], n[2]), sim.To(n[1]), func(p sim.Packet) bool { return sim.Is[*wire.Append](p) || sim.Is[*wire.Stored](p) })
	s.Hold(sim.From(n[0], n[2]), sim.To(n[3], n[4]), sim.Is[*wire.Append])
	s.Hold(sim.Is[*wire.Runs])
	s.Hold(sim.From(n[0]), sim.To(n[2]), sim.Is[*wire.Feed])
	s.Hold(sim.From(n[0]), sim.Is[*wire.Survey])
	s.Offer(n[0], s.NewNote(w.Address, 0))
	s.Run(20 * time.Millisecond)
	n[2].Wipe()
	n[2].Start()
	s.Run(200 * time.Millisecond)
	late.Release()
	s.Run(200 * time.Millisecond)
	s.want(len(following.Replies) == 0, "the follower waits")
}

func TestAFollowerGetsABatchThatPassedItsOperatorBy(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	following := s.follow(n[1], w)
	s.Hold(sim.Is[*wire.Survey], func(p sim.Packet) bool { return p.Body.(*wire.Survey).Nonce == 0 }) // gossip
	s.Hold(sim.Is[*wire.Append], sim.To(n[1]))
	s.brings(following, s.Save(n[0], w.Address), 200*time.Millisecond)
}

func TestNoReaderWaitsAtAnOperatorThatIsCutOff(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	following := s.follow(n[1], w)
	s.Isolate(n[1])
	began := s.Now
	awaiting := w.Call(n[1], &wire.Await{Mailbox: w.Address, Ticket: format.Ticket{1}})
	s.fails(following, wire.NoMajority)
	s.fails(awaiting, wire.NoMajority)
	s.want(s.Now-began < time.Second, "both are sent away within a second")
}

// Each link to or from the follower's operator is cut or whole, in all 256 ways, while a note is saved elsewhere.
func TestNoOneWayCutStrandsAFollower(t *testing.T) {
	for cuts := range 256 {
		s, n := five(t)
		w := s.Writer()
		following := s.follow(n[4], w)
		for i, peer := range n[:4] {
			if cuts>>i&1 == 1 {
				s.Cut(peer, n[4])
			}
			if cuts>>(4+i)&1 == 1 {
				s.Cut(n[4], peer)
			}
		}
		began, note := s.Now, s.Save(n[0], w.Address)
		if page, served := s.Await(following).(*wire.Page); served {
			has := slices.Contains(ids(notesOf(page.Runs)), note.ID)
			s.want(has, fmt.Sprintf("cuts %08b: the page has the note", cuts))
		}
		s.want(s.Now-began < time.Second, fmt.Sprintf("cuts %08b: it is served or sent away within a second", cuts))
	}
}

func TestAFollowerGoesOnWhileItsPeersAreWiped(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	following := s.follow(n[4], w)
	for i := range 12 {
		if i%3 == 0 {
			s.Converge()
			for _, victim := range []*sim.Node{n[i/3], n[(i/3+1)%4]} {
				victim.Wipe()
				victim.Start()
			}
		}
		var page *wire.Page
		began, note := s.Now, s.Save(n[(i/3+2)%4], w.Address)
		for page == nil || !slices.Contains(ids(notesOf(page.Runs)), note.ID) {
			page = scene.Reply[*wire.Page](s.Scene, following)
			following = w.Call(n[4], &wire.Fetch{Cursor: page.Cursor, Wait: true})
			s.want(s.Now-began < 500*time.Millisecond, "the follower does not wait")
		}
	}
}
