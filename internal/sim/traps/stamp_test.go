package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// waitingStamp reads a whole mailbox, and also counts the answers that this takes.
func (s stage) waitingStamp(n *sim.Node, payer *sim.Writer, mailbox format.Address) (number uint64, parts int) {
	s.t.Helper()
	for part := (&wire.Stamped{More: true}); part.More; parts++ {
		part = scene.Reply[*wire.Stamped](s.Scene, payer.Call(n, &wire.AskStamp{Mailbox: mailbox, Cursor: part.Cursor}))
		for _, paid := range part.Paid {
			number = max(number, paid.Number)
		}
	}
	return number, parts
}

func TestAPayerIsToldItsLatestStampThatWaits(t *testing.T) {
	s, n := five(t)
	payer, other, payee := s.Writer(), s.Writer(), s.Writer()
	for range 4 {
		s.Commit(n[0], other, other.Next(nil, payee.Address))
	}
	s.Converge()
	s.Hold(sim.To(n[4]), sim.Is[*wire.Append])
	for range 2 {
		s.Commit(n[0], payer, payer.Next(nil, payee.Address))
	}
	s.Commit(n[0], payer, payer.Next(nil, other.Address))
	for number := uint64(0); number < 2; {
		number, _ = s.waitingStamp(n[0], payer, payee.Address)
	}
	number, _ := s.waitingStamp(n[4], payer, payee.Address)
	s.want(number == 2, "an operator that missed the notes tells their stamp")
	number, _ = s.waitingStamp(n[4], payee, payee.Address)
	s.want(number == 0, "nobody is told another's")
}

func TestAStampIsFoundBehindManyNotes(t *testing.T) {
	s, n := five(t)
	payer, payee := s.Writer(), s.Writer()
	for range 80 {
		scene.Reply[*wire.Receipts](s.Scene, s.Offer(n[0], s.NewNote(payee.Address, 60<<10)))
	}
	s.Commit(n[0], payer, payer.Next(nil, payee.Address))
	s.Converge()
	number, parts := s.waitingStamp(n[1], payer, payee.Address)
	s.want(number == 1 && parts > 1, "the stamp comes in a later answer")
}

func TestAKeyThatIsNotInForceIsToldNoStamp(t *testing.T) {
	s, n := five(t)
	desk, payee := s.Desks(1)[0], s.Writer()
	desk.Recovery = s.NewKey().Address()
	s.Commit(n[0], desk, desk.Next(nil, payee.Address))
	forged := format.RecoveryKey{Desk: desk.Key, Secret: s.NewKey()}
	thief := s.NewClient(forged.Replacement(s.Net, 1))
	_ = s.Fails(thief.Call(n[0], &wire.AskStamp{Mailbox: payee.Address}), wire.Denied)
}
