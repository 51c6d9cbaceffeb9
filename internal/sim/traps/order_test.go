package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func isGossip(p sim.Packet) bool {
	survey, is := p.Body.(*wire.Survey)
	return is && survey.Nonce == 0 || sim.Is[*wire.AskFeed](p)
}

// cutOffFollower returns the cursor of a follower whose operator has just been cut off.
func (s stage) cutOffFollower(n *sim.Node, w *sim.Writer) wire.Cursor {
	following := s.follow(n, w)
	s.Save(n, w.Address)
	cursor := scene.Reply[*wire.Page](s.Scene, following).Cursor
	s.Isolate(n)
	return cursor
}

// wantsInOrder follows to the end of the pass that has an order, and wants an earlier price by then.
func (s stage) wantsInOrder(
	n *sim.Node, w *sim.Writer, cursor wire.Cursor, price, order format.Note, afterPage func(),
) {
	s.t.Helper()
	var got []format.NoteID
	for began := s.Now; !slices.Contains(got, order.ID) || cursor.Next < cursor.End; {
		s.want(s.Now-began < 10*time.Second, "the follower gets the order")
		if page, served := s.Await(w.Call(n, &wire.Fetch{Cursor: cursor, Wait: true})).(*wire.Page); served {
			got, cursor = append(got, ids(notesOf(page.Runs))...), page.Cursor
			afterPage()
		}
	}
	s.want(slices.Contains(got, price.ID), "no pass ends between an order and an earlier price")
}

func TestAFollowersPassHasWhatItsOperatorMissedBeforeAnOrder(t *testing.T) {
	for _, withGap := range []bool{false, true} {
		s, n := five(t)
		w := s.Writer()
		cursor := s.cutOffFollower(n[4], w)
		s.Hold(isGossip)
		lost := s.Hold(sim.To(n[4])) // with the connections
		price := s.Save(n[3], w.Address)
		if withGap {
			s.Save(n[0], w.Address)
		}
		s.Run(2 * time.Second)
		lost.Stop()
		s.Heal()
		s.Run(3 * time.Second)
		s.wantsInOrder(n[4], w, cursor, price, s.Save(n[0], w.Address), func() {})
	}
}

func TestAPassIsNotCutShortAmongRepairedRuns(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	cursor := s.cutOffFollower(n[4], w)
	s.Hold(isGossip)
	s.Hold(sim.From(n[3]), sim.To(n[0]), sim.Is[*wire.Append])
	s.Hold(sim.To(n[0]), sim.Is[*wire.Runs])
	price := s.Save(n[3], w.Address)
	order := s.Save(n[0], w.Address)
	s.Run(2 * time.Second)
	s.Heal()
	s.Run(3 * time.Second)

	// The order is repaired first, and only one peer that has the price says so.
	answers := s.Hold(sim.From(n[1], n[2]), sim.To(n[4]), func(p sim.Packet) bool {
		return sim.Is[*wire.Lengths](p) || sim.Is[*wire.Survey](p)
	})
	pages := s.Hold(sim.From(n[3]), sim.To(n[4]), sim.Is[*wire.Lengths])
	s.After(50*time.Millisecond, pages.Release)
	s.wantsInOrder(n[4], w, cursor, price, order, answers.Release)
}

func TestAPageSaysThatItsBarrierMayHaveMissedAnEarlierPrice(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	cursor := s.cutOffFollower(n[4], w)
	s.Hold(isGossip)
	lost := s.Hold(sim.To(n[4]))
	s.Save(n[1], w.Address)
	s.Run(2 * time.Second)
	lost.Stop()
	s.Heal()
	s.Run(3 * time.Second)

	// Both notes are saved while the barrier repairs, and only the later one arrives.
	repair := s.Hold(sim.To(n[4]), sim.Is[*wire.Runs])
	s.Hold(sim.From(n[3]), sim.To(n[4]), sim.Is[*wire.Append])
	fetch := w.Call(n[4], &wire.Fetch{Cursor: cursor, Wait: true})
	s.Run(20 * time.Millisecond)
	price := s.Save(n[3], w.Address)
	order := s.Save(n[0], w.Address)
	s.Run(10 * time.Millisecond)
	repair.Release()
	page := scene.Reply[*wire.Page](s.Scene, fetch)
	got := ids(notesOf(page.Runs))
	s.want(slices.Contains(got, order.ID) && !slices.Contains(got, price.ID) && !page.More, "the pass lacks the price")
	s.want(page.Mixed, "the page says that it is mixed")
}

func TestNoPageOfAReplicaThatMissesNothingIsMixed(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	for following, i := s.follow(n[4], w), 0; i < len(n); i++ {
		s.Save(n[i], w.Address)
		page := scene.Reply[*wire.Page](s.Scene, following)
		s.want(len(page.Runs) > 0 && !page.Mixed, "the page is not mixed")
		following = w.Call(n[4], &wire.Fetch{Cursor: page.Cursor, Wait: true})
	}
}
