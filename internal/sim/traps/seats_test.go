package traps

import (
	"bytes"
	"errors"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// rotate gives a node's operator a new key, and keeps its disk.
func (s stage) rotate(n *sim.Node) {
	s.HandOver(n.ID.Operator)
	n.TakeSeat()
	n.Start()
	s.Run(moment)
}

// draft returns the next handover of a seat, signed by these nodes.
func (s stage) draft(seat uint8, signers ...*sim.Node) format.Handover {
	h := format.Handover{Generation: uint32(s.Net.Generation() + 1), Seat: seat, Holder: format.Operator{Key: s.NewKey().Address()}}
	for _, n := range signers {
		h.Sign(s.Net, n.Key())
	}
	return h
}

func TestANewHolderCatchesUpOnWhatTheOldKeySigned(t *testing.T) {
	s, n := five(t)
	desk, _ := s.twoDesks()
	note := s.saveOnThree(n[0], desk)
	s.Commit(n[0], desk, desk.Next(nil)) // with the old key's vote
	s.Heal()
	s.HandOver(0)
	n[0].TakeSeat()
	n[0].Wipe()
	n[0].Start()
	s.untilVoting(n[0])
	each(crash, n[1], n[2])
	s.waiting(n[0], desk, note)
	s.Commit(n[0], desk, desk.Next(s.Fetch(n[0], desk.Client)))
	s.rootReaches(n[0], desk, 4)
}

func TestTheOldHolderAndANodeThatHasNotHeardMakeNoMajority(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Nodes: 2})
	old, newcomer, desk := n[0], s.Node(0, 1), s.Writer()
	s.Commit(old, desk, desk.Next(nil))
	s.Isolate(old, n[4])
	s.HandOver(0)
	newcomer.TakeSeat()
	newcomer.Start()
	replace(newcomer)
	s.untilVoting(newcomer)
	s.want(votes(old) && n[4].Network().Generation() == 0, "the old holder and operator 4 know nothing")

	for _, informed := range n[1:4] { // they hear both, and operator 4 hears only the old holder
		s.Mend(old, informed)
		s.Mend(informed, old)
		s.Mend(n[4], informed)
	}
	rival := s.twin(desk)
	s.Commit(newcomer, desk, desk.Next(nil))
	for _, stale := range []*sim.Node{old, n[4]} {
		s.fails(s.twin(rival).Submit(stale, s.twin(rival).Next(nil, desk.Address)), wire.NoMajority, wire.InDoubt)
		s.fails(s.Offer(stale, s.NewNote(desk.Address, 0)), wire.NoMajority, wire.InDoubt)
	}
	s.Heal()
	s.Until("operator 4 learns", func() bool { return n[4].Network().Generation() == 1 })
	n[4].SetHome(0, newcomer.ID)
	each(crash, n[1], n[2])
	s.Commit(n[4], desk, desk.Next(nil))
}

func TestANodeThatWasDownLearnsFromTheNewHolderAlone(t *testing.T) {
	s, n := five(t)
	each(crash, n[1:]...)
	s.rotate(n[0])
	each(start, n[1], n[2])
	s.Save(n[0], s.Writer().Address)
	s.Save(n[1], s.Writer().Address)
}

func TestANewHolderWithNothingToSayMakesItselfKnown(t *testing.T) {
	s, n := five(t)
	desk := s.Writer()
	s.Isolate(n[0]) // so that its first word is lost
	s.rotate(n[0])
	s.Commit(n[1], desk, desk.Next(nil))
	s.Run(ages)
	s.Heal()
	s.Until("the new holder has the chain", func() bool { return n[0].Core.Certificate(desk.Address).Number == 1 })
}

func TestARebootedNodeCatchesUpFromAnIdleNewHolder(t *testing.T) {
	s, n := five(t)
	each(crash, n[1:]...)
	s.rotate(n[0])
	s.Run(ages) // whatever it sent as it started is lost
	n[1].PowerCut()
	each(start, n[1], n[2], n[3]) // operator 1 needs the other three, and nobody knows the new key to dial
	s.untilVoting(n[1])
}

func TestAMarkIsSpentUnderANewKey(t *testing.T) {
	s, n := five(t)
	note := s.Save(n[0], s.Writer().Address)
	n[0].Stop(n[0].PowerCut)
	s.Until("the stop", func() bool { return !n[0].Up() })
	each(crash, n[4])
	s.rotate(n[0])
	s.untilVoting(n[0])
	s.want(n[0].Durable.Holds(note.ID), "it has kept its disk")
}

// straddle lets node 4 gather its own signature and operator 0's, hands over seats 0 and 1,
// and only then lets operator 1 sign. No generation had the first key together with the last.
func straddle[Signed codec.Value](s stage, ask func()) {
	n := s.N
	others := s.Hold(sim.Is[Signed], func(p sim.Packet) bool { return p.To != n[4] || p.From == n[2] || p.From == n[3] })
	second := s.Hold(sim.Is[Signed], sim.From(n[1]))
	ask()
	s.Until("operator 1 is asked", func() bool { return len(second.Held) > 0 })
	s.Run(moment)
	s.Hold(sim.Is[Signed], sim.From(n[0]))
	s.rotate(n[0])
	s.rotate(n[1])
	second.Stop()
	s.Run(ages)
	others.Stop()
}

func TestNoReceiptMixesGenerations(t *testing.T) {
	s, n := five(t)
	note := s.NewNote(s.Writer().Address, 0)
	var call *sim.Call
	straddle[*wire.Held](s, func() { call = s.Offer(n[4], note) })
	s.fails(call, wire.InDoubt)
	s.saved(s.Offer(n[4], note))
}

func TestNoCertificateMixesGenerations(t *testing.T) {
	s, n := five(t)
	desk := s.Writer()
	s.Commit(n[4], desk, desk.Next(nil))
	next := desk.Next(nil)
	straddle[*wire.Vote](s, func() { desk.Submit(n[4], next) })
	s.Commit(n[4], desk, next)
}

func TestNoRootMixesGenerations(t *testing.T) {
	s, n := five(t)
	desk, _ := s.twoDesks()
	straddle[*wire.Accepted](s, func() { s.Commit(n[4], desk, desk.Next(nil)) })
	s.rootReaches(n[4], desk, 3)
}

func TestRetiredKeysAddUpToNoMajority(t *testing.T) {
	s, n := five(t)
	statement := format.Hash{1}
	attest := func(n *sim.Node) format.Attestation {
		a := format.Attestation{Operator: n.ID.Operator}
		format.SignRound(s.Net, n.Key(), []format.Hash{a.Leaf(s.Net, statement)}, []*format.Attestation{&a})
		return a
	}
	var proof format.Proof
	for _, holder := range n[:3] { // each key signs only while it holds its seat, and is then replaced
		if holder != n[0] {
			s.rotate(holder)
		}
		proof = append(proof, attest(holder))
		s.want(proof[len(proof)-1].Verify(s.Net, statement) == nil, "a present key votes")
		token := format.IssueToken(s.Net, holder.Key(), 1)
		s.rotate(holder)
		s.want(proof[len(proof)-1].Verify(s.Net, statement) != nil, "a replaced key cannot vote")
		s.want(errors.Is(token.Verify(s.Net), format.ErrTokenLapsed), "a replaced key's token lapses")
	}
	s.want(proof.Verify(s.Net, statement) != nil, "keys of three generations make no proof")
}

func TestOnlyAMajorityOfTheOthersHandsASeatOver(t *testing.T) {
	s, n := five(t)
	s.want(s.Net.Adopt(s.draft(0, n[1], n[2])) != nil, "two signatures are too few")
	s.want(s.Net.Adopt(s.draft(0, n[0], n[1], n[2])) != nil, "a seat has no say")
	s.HandOver(4)
	s.want(s.Net.Adopt(s.draft(0, n[2], n[3], n[4])) != nil, "a replaced key has no say")
}

func TestAnOperatorLeavesOnlyALostDraft(t *testing.T) {
	s, n := five(t)
	low, high := s.draft(0), s.draft(0)
	if a, b := low.ID(s.Net), high.ID(s.Net); bytes.Compare(a[:], b[:]) > 0 {
		low, high = high, low
	}
	high.Sign(s.Net, n[1].Key())
	high.Sign(s.Net, n[2].Key())
	low.Sign(s.Net, n[3].Key())
	s.want(!low.MayFollow(s.Net, &high), "nobody leaves a draft that operator 4 could complete")
	low.Sign(s.Net, n[4].Key())
	s.want(low.MayFollow(s.Net, &high) && !high.MayFollow(s.Net, &low), "of two stuck drafts, only one is left")
}

func TestANodeThatHasNotHeardDoesNotCallANewProofInvalid(t *testing.T) {
	s, n := five(t)
	desks := boundDesks(s.Scene, 2)
	s.Isolate(n[3], n[4])
	s.rotate(n[1])
	desks[0].Account = amend(s.Scene, desks[0].Account, joins(s.Writer()), desks...)
	carrier := desks[0].Next(nil)
	s.fails(desks[0].Submit(n[4], carrier), wire.NotReady)
	s.Heal()
	s.Commit(n[0], desks[0], carrier)
	s.rootReaches(n[4], desks[0], 3)
}
