package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// farewellOf commits a desk's next transition, and returns the proof of it.
func farewellOf(s *scene.Scene, desk *sim.Writer) *format.Farewell {
	t := desk.Next(nil)
	return &format.Farewell{Stretch: *scene.Reply[*format.Stretch](s, desk.Submit(s.N[0], t)), Change: t.Change}
}

// removal submits the amendment that removes the last of the desks, which all sign it.
func removal(s *scene.Scene, account *format.Account, farewell *format.Farewell, desks []*sim.Writer) (*format.Proposal, *sim.Call) {
	m := format.Amendment{Proposal: *account.Propose(), Farewell: farewell}
	m.Roster.Threshold = 2
	leaves(desks[len(desks)-1])(&m.Roster)
	for _, desk := range desks {
		m.Approvals = append(m.Approvals, m.Sign(s.Net, desk.Key))
	}
	return &m.Proposal, desks[0].Call(s.N[1], &wire.Submit{Transition: m.Transition(s.Net)})
}

// Another program with the same key takes the chain while the removal is on its way.
func TestADeskStandsStillFromItsFarewellOn(t *testing.T) {
	s := scene.New(t, sim.Config{Nodes: 2, Shards: 5})
	desks := boundDesks(s, 3)
	heir, leaver := desks[0], desks[2]
	pay(s, s.N[0], heir, leaver.Address)
	s.Converge()
	waiting := s.Fetch(s.N[0], leaver.Client)
	leaver.Heir, leaver.Final = &heir.Address, true
	farewell := farewellOf(s, leaver)
	leaver.Claim.Counter++
	s.Commit(s.N[2], leaver, leaver.Next(nil)) // as a recovery does

	var tries []*sim.Call
	try := func() {
		for _, final := range []bool{true, false} {
			taker, payer := *leaver, *leaver
			taker.Final, payer.Final = final, final
			tries = append(tries, taker.Submit(s.N[3], taker.Next(waiting)), payer.Submit(s.N[3], payer.Next(nil, heir.Address)))
		}
		stays, turns := *leaver, *leaver
		stays.Final, turns.Heir = false, &desks[1].Address
		tries = append(tries, stays.Submit(s.N[3], stays.Next(nil)), turns.Submit(s.N[3], turns.Next(nil)))
		s.Converge()
	}
	try()
	p, call := removal(s, leaver.Account, farewell, desks)
	leaver.Account = leaver.Account.With(p.Roster, *scene.Reply[*format.Stretch](s, call))
	try() // its chain is not closed yet
	for _, call := range tries {
		_ = s.Fails(call, wire.Invalid)
	}
}

func TestOnlyAFinalTransitionForThatVersionIsAFarewell(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 3)
	leaver := desks[2]
	refused := func(farewell *format.Farewell) {
		t.Helper()
		_, call := removal(s, leaver.Account, farewell, desks)
		_ = s.Fails(call, wire.Invalid)
	}
	takeMoney := func() {
		leaver.Heir, leaver.Final = nil, false
		pay(s, s.N[0], desks[0], leaver.Address)
		s.Converge()
		s.Commit(s.N[0], leaver, leaver.Next(s.Fetch(s.N[0], leaver.Client)))
	}
	leaver.Heir = &desks[0].Address
	revocable := farewellOf(s, leaver)
	takeMoney()
	refused(revocable)

	desks[1].Final = true
	refused(farewellOf(s, desks[1]))

	leaver.Final = true
	superseded := farewellOf(s, leaver)
	leaver.Account = amend(s, leaver.Account, func(*format.Roster) {}, desks...)
	takeMoney() // the rival has set it free
	refused(superseded)

	leaver.Final = true
	_, call := removal(s, leaver.Account, farewellOf(s, leaver), desks)
	scene.Reply[*format.Stretch](s, call)
}
