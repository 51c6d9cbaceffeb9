package traps

import (
	"slices"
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

func TestFullDisksStartNoChainThatHasNothingToConsume(t *testing.T) {
	s, n := five(t)
	idle, paid, known := s.Writer(), s.Writer(), s.Writer()
	s.Save(n[0], paid.Address)
	s.Claim(n[0], known)
	each(func(n *sim.Node) { n.SetSpace(lane.Low) }, n...)
	s.fails(idle.Call(n[0], &wire.Claim{Claim: format.Claim{Counter: 1}}), wire.DiskFull)
	s.Claim(n[0], paid)
	s.Claim(n[1], known)
}

func TestOnFullDisksATokenCannotAddMuchMoreThanItFrees(t *testing.T) {
	s, n := five(t)
	greedy, other := s.Writer(), s.Writer()
	const tries, changeBytes = 100, 60 << 10
	for range tries {
		s.Save(n[0], greedy.Address)
	}
	s.saved(s.Offer(n[0], s.NewNote(greedy.Address, 2*changeBytes)))
	s.Save(n[0], other.Address)
	runs := s.Fetch(n[0], greedy.Client)
	each(func(n *sim.Node) { n.SetSpace(lane.Low) }, n...)

	consume := func(run int) (saved bool) {
		twin := s.twin(greedy)
		next := twin.Next(runs[run : run+1])
		next.Change = make([]byte, changeBytes)
		next.Sign(s.Net, greedy.Key)
		_, saved = s.Await(greedy.Submit(n[0], next)).(*format.Stretch)
		if saved {
			greedy.Last = next.Header
		}
		return saved
	}
	taken := 0
	for taken < tries && consume(taken) {
		taken++
	}
	s.want(taken > 0 && taken*changeBytes <= 4<<20, "small notes paid for large changes only up to the allowance")
	s.want(consume(tries), "a transition that frees room is still taken")
	s.Commit(n[0], other, other.Next(s.Fetch(n[0], other.Client)))
}

func TestWaitingPaymentsDoNotFillTheDisksThatHaveRoom(t *testing.T) {
	s, n := five(t)
	w, payee := s.Writer(), s.Writer()
	s.Save(n[0], w.Address)
	runs := s.Fetch(n[3], w.Client)
	s.setSpace(lane.Critical, n[:3]...)
	paid := w.Next(runs, payee.Address)
	s.Commit(n[3], w, paid)
	s.Run(6 * ages)
	for _, roomy := range n[3:] {
		own := format.Lane{Operator: roomy.ID.Operator, Epoch: format.FirstEpoch}
		s.want(roomy.Durable.Length(0, own) == 0, "no copy is admitted that cannot get a receipt")
	}
	s.fails(s.Offer(n[4], s.NewNote(payee.Address, 0)), wire.DiskFull)

	n[0].SetSpace(lane.Roomy)
	s.Run(ages)
	s.waiting(n[4], payee, paid.Outputs...)
}

func TestOneTokensManyPartitionsShareItsPartOfAMailbox(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	owner, heavy, light := s.Writer(), s.Writer(), s.Writer()
	for range 20 {
		wallet := s.Writer()
		wallet.Token = heavy.Token
		s.Commit(n[0], wallet, wallet.Next(nil, slices.Repeat([]format.Address{owner.Address}, 8)...))
	}
	s.Run(moment)
	s.saved(light.Call(n[0], &wire.Send{Notes: []format.Note{s.NewNote(owner.Address, 128)}}))
}
