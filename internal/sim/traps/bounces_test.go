package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/mailbox"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// pay commits a payment, and returns its note.
func pay(s *scene.Scene, n *sim.Node, from *sim.Writer, to format.Address) format.Note {
	t := from.Next(nil, to)
	s.Commit(n, from, t)
	return t.Outputs[0]
}

// expectBounces fails unless a payer's mailbox comes to hold the bounces of these payments, and nothing else.
func expectBounces(t *testing.T, s *scene.Scene, payer *sim.Writer, account format.Hash, paid ...format.Note) {
	t.Helper()
	var got, want []format.NoteID
	for i := range paid {
		want = append(want, format.Bounce(s.Net, account, &paid[i]).ID)
	}
	s.Run(10 * time.Second)
	for _, run := range s.Fetch(s.N[0], payer.Client) {
		for _, n := range run.Notes {
			got = append(got, n.ID)
		}
	}
	slices.SortFunc(got, format.NoteID.Compare)
	slices.SortFunc(want, format.NoteID.Compare)
	if !slices.Equal(slices.Compact(got), want) {
		t.Fatalf("the payer's mailbox holds %v, want %v", got, want)
	}
}

func TestAClosedChainRefusesNotesAndBouncesPayments(t *testing.T) {
	s := scene.New(t, sim.Config{Nodes: 2, Shards: 5})
	desks := boundDesks(s, 3)
	payer, leaver := desks[0], desks[2]
	pay(s, s.N[0], payer, leaver.Address)
	s.Converge()
	s.Commit(s.N[0], leaver, leaver.Next(s.Fetch(s.N[0], leaver.Client)))
	waiting := pay(s, s.N[0], payer, leaver.Address)
	s.Save(s.N[0], leaver.Address)

	account := amend(s, leaver.Account, leaves(leaver), desks...)
	scene.Reply[*wire.Claimed](s, payer.Call(s.N[1], &wire.Close{Account: *account, Desk: leaver.Address}))
	late := pay(s, s.N[0], payer, leaver.Address)
	expectBounces(t, s, payer, account.ID(s.Net), waiting, late)

	copies := func() int { return len(s.Fetch(s.N[0], payer.Client)) }
	before := copies()
	for _, n := range s.All() {
		n.Crash()
		n.Start()
	}
	s.Converge()
	s.Run(10 * time.Second)
	if after := copies(); after != before {
		t.Errorf("a restart took the payer's mailbox from %d runs to %d", before, after)
	}
	for _, n := range s.N {
		_ = s.Fails(s.Offer(n, s.NewNote(leaver.Address, 0)), wire.Closed)
		if !scene.Reply[*wire.Standing](s, payer.Call(n, &wire.AskStanding{Mailbox: leaver.Address})).Closed {
			t.Errorf("%v calls the chain open", n)
		}
	}
	later := pay(s, s.N[0], payer, leaver.Address)
	expectBounces(t, s, payer, account.ID(s.Net), waiting, late, later)
}

// Nobody consumes what a closed mailbox holds, so a payment would wait for its room for ever.
func TestAClosedMailboxBouncesPaymentsPastItsQuota(t *testing.T) {
	s := scene.New(t, sim.Config{Quota: 4 << 10})
	desks := boundDesks(s, 3)
	payer, leaver := desks[0], desks[2]
	account := amend(s, leaver.Account, leaves(leaver), desks...)
	scene.Reply[*wire.Claimed](s, payer.Call(s.N[1], &wire.Close{Account: *account, Desk: leaver.Address}))
	for range 40 {
		paid := pay(s, s.N[0], payer, leaver.Address)
		expectBounces(t, s, payer, account.ID(s.Net), paid)
		s.Commit(s.N[0], payer, payer.Next(s.Fetch(s.N[0], payer.Client)))
	}
}

func TestBouncedPaymentsDoNotCountAsWaiting(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 3)
	payer, leaver := desks[0], desks[2]
	paid := []format.Note{pay(s, s.N[0], payer, leaver.Address), pay(s, s.N[0], payer, leaver.Address)}
	expect := func(want uint64) {
		t.Helper()
		s.Run(10 * time.Second)
		for _, n := range s.N {
			var census mailbox.Census
			for !n.Core.Count(&census) {
			}
			depth, deepest := n.Core.Depths([]format.Address{leaver.Address})[0].Notes, n.Core.Health().Deepest
			if depth != want || deepest > want || (len(census.Fullest) > 0) != (want > 0) {
				t.Fatalf("the leaver has %d notes, the deepest mailbox %d, and the census lists %v", depth, deepest, census.Fullest)
			}
		}
	}
	expect(2)
	account := amend(s, leaver.Account, leaves(leaver), desks...)
	scene.Reply[*wire.Claimed](s, payer.Call(s.N[1], &wire.Close{Account: *account, Desk: leaver.Address}))
	expectBounces(t, s, payer, account.ID(s.Net), paid...)
	s.Commit(s.N[0], payer, payer.Next(s.Fetch(s.N[0], payer.Client)))
	expect(0)
}

func TestALeavingDeskGetsNoDirectNotesButRepeatsOfThoseItConsumed(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 3)
	heir, leaver := desks[0], desks[2]
	consumed := s.Save(s.N[0], leaver.Address)
	leaver.Heir = &heir.Address
	s.Commit(s.N[0], leaver, leaver.Next(s.Fetch(s.N[0], leaver.Client)))
	expect := func() {
		t.Helper()
		s.Run(10 * time.Second) // which unloads the chain
		for _, n := range s.N {
			_ = s.Fails(s.Offer(n, s.NewNote(leaver.Address, 0)), wire.Closed)
			scene.Reply[*wire.Receipts](s, s.Offer(n, consumed))
		}
	}
	expect()
	succeed(s, leaver.Account, leaver, heir, desks...)
	expect()
}

// One replica has the closing claim, and has not heard that the others committed a transition which consumes the payment.
func TestAPaymentThatTheLastTransitionConsumesDoesNotBounce(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 3)
	payer, leaver := desks[0], desks[2]
	pay(s, s.N[0], payer, leaver.Address)
	account := amend(s, leaver.Account, leaves(leaver), desks...)
	s.Converge()

	isTruth := func(p sim.Packet) bool {
		return sim.Is[*wire.Commit](p) || sim.Is[*wire.ChainState](p)
	}
	truth := s.Hold(sim.To(s.N[4]), isTruth)
	last := s.Hold(sim.To(s.N[4]), sim.Is[*wire.Accept])
	s.Commit(s.N[0], leaver, leaver.Next(s.Fetch(s.N[0], leaver.Client)))
	last.Stop()
	scene.Reply[*wire.Claimed](s, payer.Call(s.N[0], &wire.Close{Account: *account, Desk: leaver.Address}))
	s.Run(2 * time.Second)
	truth.Release()
	expectBounces(t, s, payer, account.ID(s.Net))
}

// A start reads the chains' records a few at a time, and a shard may be erased meanwhile.
func TestAStartSkipsAClosedChainWhoseShardHasLeft(t *testing.T) {
	s, n, spare := pairs(t)
	desks := boundDesks(s.Scene, 3)
	payer, leaver := desks[0], desks[2]
	account := amend(s.Scene, leaver.Account, leaves(leaver), desks...)
	scene.Reply[*wire.Claimed](s.Scene, payer.Call(n[0], &wire.Close{Account: *account, Desk: leaver.Address}))
	s.Converge()
	move(n[0], spare[0])
	s.untilVoting(spare[0])

	restart(n[0])
	n[0].Erase(0)
	s.Run(moment)
	s.want(n[0].Up() && n[0].Replica(0) == nil, "the node runs on without the shard")
	s.fails(s.Offer(spare[0], s.NewNote(leaver.Address, 0)), wire.Closed)
}

// succeed has a desk name an heir and leave. It returns the account without it.
func succeed(s *scene.Scene, account *format.Account, leaver, heir *sim.Writer, signers ...*sim.Writer) *format.Account {
	leaver.Heir = &heir.Address
	s.Commit(s.N[0], leaver, leaver.Next(nil))
	account = amend(s, account, leaves(leaver), signers...)
	scene.Reply[*wire.Claimed](s, leaver.Call(s.N[1], &wire.Close{Account: *account, Desk: leaver.Address}))
	return account
}

func TestABounceThatFindsItsPayerClosedGoesOnToTheLastHeir(t *testing.T) {
	s := scene.New(t, sim.Config{Nodes: 2, Shards: 5})
	ours, theirs := boundDesks(s, 4), boundDesks(s, 3)
	payer, heir, last, payee := ours[0], ours[1], ours[2], theirs[0]
	paid := pay(s, s.N[0], payer, payee.Address)
	account := succeed(s, payer.Account, payer, heir, ours...)
	succeed(s, payee.Account, payee, theirs[1], theirs...)
	holdsOnly := func(desk *sim.Writer, heirs uint16) {
		t.Helper()
		s.Run(10 * time.Second)
		notes := notesOf(s.Fetch(s.N[0], desk.Client))
		if len(ids(notes)) != 1 || notes[0].Stamp.Index != heirs {
			t.Fatalf("heir %d holds %s", heirs, sim.Describe(notes))
		}
		if held, _, err := notes[0].Bounced(); err != nil || held.ID != paid.ID {
			t.Fatalf("heir %d holds the bounce of %v: %v", heirs, held.ID, err)
		}
	}
	holdsOnly(heir, 1)
	succeed(s, account, heir, last, heir, last)
	holdsOnly(last, 2)
}

func TestABounceThatItsPayerConsumedDoesNotGoOnToTheHeir(t *testing.T) {
	s := scene.New(t, sim.Config{})
	ours, theirs := boundDesks(s, 3), boundDesks(s, 3)
	payer, heir, payee := ours[0], ours[1], theirs[0]
	paying := payer.Next(nil, payee.Address, payee.Address)
	s.Commit(s.N[0], payer, paying)
	succeed(s, payee.Account, payee, theirs[1], theirs...)
	expectBounces(t, s, payer, payee.Account.ID(s.Net), paying.Outputs...)
	taken := s.Fetch(s.N[0], payer.Client)[:1]
	taken[0].Notes = taken[0].Notes[:1]
	s.Commit(s.N[0], payer, payer.Next(taken))
	succeed(s, payer.Account, payer, heir, ours...)
	s.Run(10 * time.Second)
	if notes := notesOf(s.Fetch(s.N[0], heir.Client)); len(ids(notes)) != 1 {
		t.Fatalf("of two bounces one was consumed, and the heir holds %s", sim.Describe(notes))
	}
}

func TestOnlyADesksOwnKeyLearnsWhereItsPaymentsAreOnTheirWay(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 3)
	payer, payee, other := desks[0], desks[1], desks[2]
	sending := func(asker, to *sim.Writer) bool {
		return scene.Reply[*wire.Standing](s, asker.Call(s.N[0], &wire.AskStanding{Mailbox: payer.Address, Towards: &to.Address})).Sending
	}
	receipts := s.Hold(sim.Is[*wire.Held])
	pay(s, s.N[0], payer, payee.Address)
	if own, elsewhere, strangers := sending(payer, payee), sending(payer, other), sending(other, payee); !own || elsewhere || strangers {
		t.Errorf("its own key hears %v, and %v of another mailbox; another key hears %v", own, elsewhere, strangers)
	}
	receipts.Release()
	s.Run(10 * time.Second)
	if sending(payer, payee) {
		t.Error("the payment is still on its way after its delivery")
	}
}
