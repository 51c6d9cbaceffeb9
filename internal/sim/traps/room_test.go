package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
)

const quota = 16 << 10

// fill sends small notes until the mailbox refuses the stage's sender.
func (s stage) fill(n *sim.Node, to format.Address) {
	s.t.Helper()
	for range quota {
		if problem, refused := s.Await(s.Offer(n, s.NewNote(to, 128))).(*wire.Problem); refused {
			s.want(problem.Reason == wire.MailboxFull, "the refusal is for the quota")
			return
		}
	}
	s.t.Fatal("the mailbox never filled")
}

// brim fills an empty mailbox to its last byte.
func (s stage) brim(n *sim.Node, to format.Address) {
	s.t.Helper()
	empty := format.Note{}
	s.saved(s.Offer(n, s.NewNote(to, quota-empty.Size())))
}

func TestOnlyTheAdmittingOperatorRefusesForAQuota(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	full, other := s.Writer(), s.Writer()
	s.noRepair()
	// Each fits where it is admitted, and overfills the mailbox everywhere else.
	first, second := s.Offer(n[0], s.NewNote(full.Address, quota*2/3)), s.Offer(n[1], s.NewNote(full.Address, quota*2/3))
	s.saved(first)
	s.saved(second)
	s.fails(s.Offer(n[0], s.NewNote(full.Address, 0)), wire.MailboxFull)

	s.Save(n[0], other.Address) // the lanes go on
	s.Save(n[1], other.Address)
}

func TestTheHeaviestSenderIsRefusedFirst(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	owner, light := s.Writer(), s.Writer()
	s.fill(n[0], owner.Address)
	s.saved(light.Call(n[0], &wire.Send{Notes: []format.Note{s.NewNote(owner.Address, 128)}}))
	s.fails(s.Offer(n[0], s.NewNote(owner.Address, 128)), wire.MailboxFull)
}

func TestAFullMailboxTakesTheTransitionThatFreesIt(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	w := s.Writer()
	s.brim(n[0], w.Address)
	s.fails(s.Offer(n[0], s.NewNote(w.Address, 0)), wire.MailboxFull)
	s.Commit(n[0], w, w.Next(s.Fetch(n[0], w.Client)))
	s.Save(n[0], w.Address)
}

func TestFullDisksRefuseSendsAndKeepConsuming(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Save(n[0], w.Address)
	each(func(n *sim.Node) { n.SetSpace(lane.Critical) }, n...)
	s.fails(s.Offer(n[0], s.NewNote(w.Address, 0)), wire.DiskFull)
	s.Commit(n[0], w, w.Next(s.Fetch(n[0], w.Client)))

	each(func(n *sim.Node) { n.SetSpace(lane.Low) }, n...)
	n[0].SetSpace(lane.Roomy)
	s.Save(n[0], w.Address) // the others still store what it admits
}
