package traps

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/sim"
)

func TestABeatenTransitionPaysNobody(t *testing.T) {
	s, n := five(t)
	w, payee := s.Writer(), s.Writer()
	loser := s.twin(w).Next(nil, payee.Address)
	s.strand(n[0], w, loser)
	s.Commit(n[1], w, w.Next(nil))
	s.Heal()
	s.Run(ages)
	s.want(!s.Oracle.Stored(loser.Outputs[0].ID), "the output never reached a mailbox")
}

func TestOutputsOutliveTheOperatorThatWasDeliveringThem(t *testing.T) {
	s, n := five(t)
	w, payee := s.Writer(), s.Writer()
	s.Hold(sim.Is[*wire.Append], sim.From(n[0]))
	paid := w.Next(nil, payee.Address)
	s.Commit(n[0], w, paid)
	s.Run(moment)
	n[0].Wipe()
	each(restart, n[1:]...) // so they must find the output on disk
	s.Run(ages)
	s.waiting(n[4], payee, paid.Outputs...)
}

func TestASlowDeliveryIsNotMadeAgainByItsOwner(t *testing.T) {
	s, n := five(t)
	w, payee := s.Writer(), s.Writer()
	s.Hold(sim.Is[*wire.Held])
	s.Commit(n[0], w, w.Next(nil, payee.Address))
	s.Run(wire.DoubtAfter * 9 / 10)
	lane := format.Lane{Operator: 0, Epoch: format.FirstEpoch}
	s.want(n[0].Durable.Length(s.Net.ShardOf(payee.Address), lane) == 1, "the owner admitted the output once")
}

func TestADirectNoteCannotCarryAStamp(t *testing.T) {
	s, n := five(t)
	uncommitted := s.Writer().Next(nil, s.Writer().Address)
	s.fails(s.Offer(n[0], uncommitted.Outputs...), wire.Invalid)
}

func TestAFullRecipientDelaysNoOtherPayment(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	desk, full, other := s.Writer(), s.Writer(), s.Writer()
	s.brim(n[0], full.Address)
	both := desk.Next(nil, full.Address, other.Address)
	s.Commit(n[0], desk, both)
	s.Run(moment)
	s.waiting(n[1], other, both.Outputs[1])

	s.Run(ages)
	s.Commit(n[1], full, full.Next(s.Fetch(n[1], full.Client)))
	s.Run(ages)
	s.waiting(n[1], full, both.Outputs[0]) // it waited, and was not dropped
}

func TestAPaymentLargerThanTheQuotaIsDelivered(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	desk, payee := s.Writer(), s.Writer()
	s.fails(s.Offer(n[0], s.NewNote(payee.Address, 2*quota)), wire.MailboxFull)
	desk.NoteSize = 2 * quota
	paid := desk.Next(nil, payee.Address, payee.Address)
	s.Commit(n[0], desk, paid)
	for _, next := range paid.Outputs {
		s.Run(ages)
		s.waiting(n[1], payee, next) // alone, so the mailbox stays bounded
		s.Commit(n[1], payee, payee.Next(s.Fetch(n[1], payee.Client)))
	}
}

func TestWaitingOutputsCountAgainstOneRecipientOnly(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	desk, full, other := s.Writer(), s.Writer(), s.Writer()
	s.brim(n[0], full.Address)
	s.Commit(n[0], desk, desk.Next(nil, slices.Repeat([]format.Address{full.Address}, output.MaxBlocked)...))
	s.Run(moment)
	s.fails(desk.Submit(n[0], s.twin(desk).Next(nil, full.Address)), wire.RecipientFull)
	s.fails(desk.Submit(n[1], s.twin(desk).Next(nil, full.Address)), wire.RecipientFull) // it has heard from the owner

	paid := desk.Next(nil, other.Address)
	s.Commit(n[0], desk, paid)
	s.Run(moment)
	s.waiting(n[1], other, paid.Outputs...)
}

func TestAnOwnerThatMissedADeliveryStopsOfferingIt(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	desk, full := s.Writer(), s.Writer()
	s.brim(n[0], full.Address)
	paid := desk.Next(nil, full.Address)
	s.Commit(n[0], desk, paid)
	s.Run(moment)

	s.Isolate(n[0])
	s.Commit(n[1], full, full.Next(s.Fetch(n[1], full.Client)))
	s.Run(ages)
	s.waiting(n[1], full, paid.Outputs...) // from a stand-in
	s.Commit(n[1], full, full.Next(s.Fetch(n[1], full.Client)))
	s.Run(ages)
	s.brim(n[1], full.Address) // so the owner's own copy will never fit

	s.Heal()
	s.Converge()
}
