package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// boundDesks returns desks that have each committed transition 1.
func boundDesks(s *scene.Scene, count int) []*sim.Writer {
	desks := s.Desks(count)
	for _, desk := range desks {
		s.Commit(s.N[0], desk, desk.Next(nil))
	}
	return desks
}

func signedBy(s *scene.Scene, p *format.Proposal, signers ...*sim.Writer) *wire.Submit {
	m := format.Amendment{Proposal: *p}
	for _, desk := range signers {
		m.Approvals = append(m.Approvals, p.Sign(s.Net, desk.Key))
	}
	return &wire.Submit{Transition: m.Transition(s.Net)}
}

// amend commits a change that needs two desks from then on, and returns the amended account. No desk learns of it.
func amend(s *scene.Scene, account *format.Account, change func(*format.Roster), signers ...*sim.Writer) *format.Account {
	p := account.Propose()
	p.Roster.Threshold = 2
	change(&p.Roster)
	committed := scene.Reply[*format.Stretch](s, signers[0].Call(s.N[0], signedBy(s, p, signers...)))
	return account.With(p.Roster, *committed)
}

func joins(desk *sim.Writer) func(*format.Roster) {
	return func(r *format.Roster) { r.Joined = append(r.Joined, desk.Address) }
}

func leaves(desk *sim.Writer) func(*format.Roster) {
	return func(r *format.Roster) { r.Left = append(r.Left, desk.Address) }
}

func TestRootsStayOneChainWhileADeskJoins(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks, newcomer := boundDesks(s, 2), s.Writer()
	s.Run(time.Second)
	before := s.Root(s.N[0], desks[0])
	s.Isolate(s.N[4])
	newcomer.Account = amend(s, desks[0].Account, joins(newcomer), desks...)
	s.Run(time.Second)
	s.N[1].Crash()
	s.N[1].Start()
	s.Run(time.Second)
	if root := s.Root(s.N[1], newcomer); root.Statement(s.Net) != before.Statement(s.Net) {
		t.Fatal("an amendment alone has changed the root")
	}
	s.Commit(s.N[1], newcomer, newcomer.Next(nil, desks[0].Address))
	s.Run(time.Second)
	s.Heal()

	paid, unaware := s.Fetch(s.N[4], desks[0].Client), *desks[0]
	_ = s.Fails(unaware.Submit(s.N[4], unaware.Next(paid)), wire.Invalid)
	desks[0].Account = newcomer.Account
	s.Commit(s.N[4], desks[0], desks[0].Next(paid))
	s.Commit(s.N[4], desks[1], desks[1].Next(nil)) // it need not know
	s.Run(time.Second)
	for _, n := range s.N {
		n.Crash()
		n.Start()
	}
	s.N[2].Wipe()
	s.N[2].Start()
	s.Converge()
	if root := s.Root(s.N[2], desks[1]); len(root.Leaves) != 3 || root.Height() != 5 {
		t.Fatalf("the root has %d leaves and height %d", len(root.Leaves), root.Height())
	}
}

func TestAnAmendmentNeedsItsVotes(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks, newcomer := boundDesks(s, 3), s.Writer()
	refused := func(p *format.Proposal, signers ...*sim.Writer) {
		t.Helper()
		_ = s.Fails(desks[0].Call(s.N[0], signedBy(s, p, signers...)), wire.Invalid)
	}
	founded := desks[0].Account
	refused(founded.Propose(), desks[0], desks[1])
	refused(founded.Propose(), desks[0], desks[1], desks[1])
	refused(founded.Propose(), desks[0], desks[1], newcomer)

	account := amend(s, founded, joins(newcomer), desks...)
	account = amend(s, account, leaves(desks[2]), desks[0], newcomer)
	refused(account.Propose(), desks[0], desks[2])
	undoing := account.Propose()
	undoing.Roster.Joined[0] = s.Writer().Address
	refused(undoing, desks[0], desks[1])

	fencing := signedBy(s, founded.Propose(), desks...)
	fencing.Claim.Counter = 9
	_ = s.Fails(desks[0].Call(s.N[0], fencing), wire.Denied)
}

func TestOnlyACommittedRosterCounts(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks, intruder := boundDesks(s, 2), s.Writer()
	founded := desks[0].Account
	p := founded.Propose()
	proof := scene.Reply[*format.Stretch](s, desks[0].Call(s.N[0], signedBy(s, p, desks...)))
	joins(intruder)(&p.Roster)
	intruder.Account = founded.With(p.Roster, *proof)
	_ = s.Fails(intruder.Submit(s.N[0], intruder.Next(nil)), wire.Invalid)
}

func TestAChainNeverGoesBackToAnEarlierRoster(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 2)
	first := amend(s, desks[0].Account, func(*format.Roster) {}, desks...)
	desks[0].Account = amend(s, first, func(*format.Roster) {}, desks...)
	s.Commit(s.N[0], desks[0], desks[0].Next(nil))
	desks[0].Account, desks[0].Roster = first, format.RosterPlace{}
	_ = s.Fails(desks[0].Submit(s.N[0], desks[0].Next(nil)), wire.Invalid)
}

func TestADeskThatLeftNeitherWritesNorReads(t *testing.T) {
	s := scene.New(t, sim.Config{Nodes: 2, Shards: 5})
	desks := boundDesks(s, 3)
	leaver := desks[2]
	s.Isolate(s.Node(4, 0), s.Node(4, 1))
	account := amend(s, leaver.Account, leaves(leaver), desks...)
	scene.Reply[*wire.Claimed](s, desks[0].Call(s.N[1], &wire.Close{Account: *account, Desk: leaver.Address}))
	s.Heal()

	_ = s.Fails(leaver.Call(s.N[4], &wire.ReadRoot{Account: *leaver.Account}), wire.Denied, wire.NotReady)
	s.Converge()
	for _, n := range s.N {
		_ = s.Fails(leaver.Call(n, &wire.ReadChain{Partition: desks[1].Address}), wire.Denied)
		scene.Reply[*wire.History](s, desks[0].Call(n, &wire.ReadChain{Partition: leaver.Address}))
		for _, claim := range []format.Claim{{Counter: 5}, format.Closing} {
			branch := *leaver
			branch.Claim = claim
			_ = s.Fails(branch.Submit(n, branch.Next(nil, desks[0].Address)), wire.Denied)
		}
	}
}

func TestAnAccountClosesOnlyItsOwnChains(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks, victim := boundDesks(s, 2), boundDesks(s, 1)[0]
	account := amend(s, desks[0].Account, joins(victim), desks...)
	_ = s.Fails(desks[0].Call(s.N[0], &wire.Close{Account: *account, Desk: desks[1].Address}), wire.Invalid)
	account = amend(s, account, leaves(victim), desks...)
	_ = s.Fails(desks[0].Call(s.N[0], &wire.Close{Account: *account, Desk: victim.Address}), wire.Denied)
	s.Commit(s.N[0], victim, victim.Next(nil))
}

func TestARecordedNewKeyEndsAThiefsReads(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 2)
	thief, recovery := desks[0], protect(s, desks[0])
	owner := heir(s, thief, recovery, 1)
	account := amend(s, thief.Account, func(r *format.Roster) {
		r.NewKeys = []format.NewKey{{Desk: thief.Address, Recovery: recovery.Secret.Address(), Generation: 1}}
	}, desks[1], owner)
	_ = s.Fails(thief.Call(s.N[0], &wire.ReadRoot{Account: *thief.Account}), wire.Denied)
	_ = s.Fails(thief.Call(s.N[0], signedBy(s, account.Propose(), thief, desks[1])), wire.Invalid)
	s.Root(s.N[0], owner)
}
