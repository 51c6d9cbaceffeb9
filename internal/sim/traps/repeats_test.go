package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

func TestARetryIsNotWrittenAgain(t *testing.T) {
	for name, operator := range map[string]int{"at the same operator": 0, "at another": 1} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			owner, acks := s.Writer(), s.Hold(sim.Is[*wire.Held])
			note, fresh := s.NewNote(owner.Address, 0), s.NewNote(owner.Address, 0)
			s.unanswered(s.Offer(n[0], note), "the first try is in doubt")
			acks.Stop()
			s.saved(s.Offer(n[operator], note, fresh))
			s.Converge()
			s.want(len(notesOf(s.Fetch(n[2], owner.Client))) == 2, "there is one copy of each")
			s.waiting(n[2], owner, note, fresh)
		})
	}
}

func TestARetryIsSignedForOnlyByThoseWhoHoldTheFirstCopy(t *testing.T) {
	s, n := five(t)
	owner, slowPages := s.Writer(), s.noRepair()
	s.Hold(sim.Is[*wire.Append], sim.From(n[0]), sim.To(n[2:]...))
	note := s.NewNote(owner.Address, 0)
	s.unanswered(s.Offer(n[0], note), "two operators have the note")
	n[0].Crash()
	retry := s.Offer(n[1], note)
	s.unanswered(retry, "still only two have it")
	slowPages.Release()
	s.saved(retry)
	n[1].Crash()
	s.waiting(n[2], owner, note)
}

func TestARetryThatOvertakesItsFirstCopyIsSignedForWhenThatArrives(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.noRepair()
	firstCopies := s.Hold(sim.Is[*wire.Append], sim.From(n[0]), sim.To(n[2:]...))
	note := s.NewNote(owner.Address, 0)
	s.unanswered(s.Offer(n[0], note), "two operators have the note")
	retry := s.Offer(n[1], note)
	s.unanswered(retry, "still only two have it")
	s.Hold(sim.Is[*wire.Append], sim.From(n[1])) // so that only the first offer of the repeat can count
	firstCopies.Release()
	s.saved(retry)
}
