package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// extend has an altered desk commit a transition with any public part, and one output that debits nothing.
func (tr *treasury) extend(desk client.Key, public format.Public, key seal.OutputKey, to client.Address, content seal.Content) {
	tr.t.Helper()
	last := try.Value(tr.client.Head(tr.t.Context(), desk, desk.Address()))
	public.Custody.Recovery = try.Value(tr.client.RecoveryOf(tr.t.Context(), desk))
	x := &format.Transition{Header: last, Change: public.Bytes()}
	x.Number, x.Previous = last.Number+1, last.Hash(tr.Network)
	note := format.NewNote(to, time.Now(), x.Stamp(0))
	try.OK(tr.t, seal.Output(tr.Network, desk, key, &note, content, public.Salt[:]))
	x.Outputs = []format.Note{note}
	ledger.Record(tr.Network, desk, x, nil, ledger.Change{Registered: true}, format.MaxChange)
	x.Sign(tr.Network, desk)
	try.OK(tr.t, tr.client.Submit(tr.t.Context(), desk, x))
}

// bequeath has an altered desk pay a colleague a million, under any output key, and name any heir. Both desks are then closed.
func (tr *treasury) bequeath(heir client.Address, key seal.OutputKey, route client.Route) {
	tr.t.Helper()
	payer, payee := tr.desks[0], tr.desks[1]
	public := format.Public{Leaving: &format.Leaving{Heir: &heir}, Salt: format.Salt{1}}
	tr.extend(payer, public, key, payee.Address(), seal.Content{Asset: "USD", Amount: 1_000_000, Route: route})
	tr.amend(func(r *client.Roster) { r.Threshold, r.Left = 1, []client.Address{payer.Address(), payee.Address()} }, tr.desks[2], payer, payee)
}

// Operators pass a bounce to whichever heir a desk names, and anyone can found an account.
func TestAStrangersHeirIsNeitherCreditedNorLeftWithTheNote(t *testing.T) {
	for name, key := range map[string]seal.OutputKey{"the key of a missing record": {}, "another key": {1}} {
		for _, kind := range []string{"a desk", "a wallet", "a wallet that lists the payee"} {
			t.Run(kind+" and "+name, func(t *testing.T) {
				ours, theirs := twoTreasuries(t)
				heir, balance := ours.desks[0], uint64(deposit)
				if kind != "a desk" {
					heir, balance = ours.funded(5), 5
				}
				route, options := client.Route{Payout: true}, client.WriterOptions{}
				if kind == "a wallet that lists the payee" { // a return that bounces is checked against no debt and no sum of payouts
					payee := theirs.desks[1].Address()
					route = client.Route{Returns: &client.Origin{Partition: payee, Number: 1}}
					options.Credit = &client.Policy{Senders: []client.Address{payee}}
				}
				theirs.bequeath(heir.Address(), key, route)
				notes := ours.receiveWith(heir, options, 1)
				ours.expectBalance(heir, balance)
				ours.expectWaiting(heir, 0)
				if len(notes) != 1 || notes[0].Discarded == "" || notes[0].Returned {
					t.Errorf("the heir saw %+v", notes)
				}
			})
		}
	}
}

// A direct note debits nobody, so the note that declines it holds no money.
func TestAnHeirIsNotCreditedWithADeclinedDirectNote(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, stranger := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.sendFrom(stranger, usd(desk, 1_000_000))
	ours.receive(desk, 1)
	ours.inbox(stranger, 1)
	ours.succeed(desk, heir)
	theirs.abandon(stranger)

	ours.receive(heir, 1)
	ours.expectBalance(heir, 2*deposit)
}

// A desk's debt begins when it pays, so an altered payee can spend the money and leave its note to bounce.
func TestAnHeirIsNotCreditedWithWhatThePayeeHasSpent(t *testing.T) {
	ours, theirs := twoBareTreasuries(t)
	desk, heir, payee := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.payOwed(desk, payee, 100, client.Route{})
	theirs.extend(payee, format.Public{}, seal.OutputKey{}, desk.Address(), seal.Content{Asset: "USD", Amount: 100, Route: client.Route{PassTo: new(desk.Address())}})
	ours.receive(desk, 1)
	ours.expectBalance(desk, deposit)
	ours.succeed(desk, heir)
	theirs.abandon(payee)

	ours.receive(heir, 1)
	ours.expectBalance(heir, 2*deposit)
}

func TestAnHeirThatHasHandedOverLeavesABounceToItsOwnHeir(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, last, payee := ours.desks[0], ours.desks[1], ours.desks[2], theirs.desks[0]
	ours.list(payer, payee)
	ours.pay(payer, usd(payee, 100))
	ours.succeed(payer, heir)
	try.OK(t, ours.handOver(heir, last)) // and with that the key that would open the bounce
	theirs.abandon(payee)
	ours.inbox(heir, 1)
	ours.succeed(heir, last)

	ours.receive(last, 1)
	ours.expectBalance(last, 3*deposit)
	ours.expectNoDebts(last)
}

// The sum of that payout is with the heir by then, so the payer could not prove it.
func TestAPaymentThatBouncesDuringItsPayersLeavingGoesToTheHeir(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, payee := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.list(payer, payee)
	ours.pay(payer, usd(payee, 100))
	try.OK(t, ours.handOver(payer, heir))
	theirs.abandon(payee)
	ours.inbox(payer, 1)
	ours.succeed(payer, heir)

	ours.eventually("the heir has all the money", func() bool {
		ours.receive(heir, 0)
		return try.Value(ours.client.Balance(t.Context(), heir)).Balances.Of("USD").Equals64(2 * deposit)
	})
	ours.expectNoDebts(heir)
}

// A bounce has the stamp of the mailbox that it comes from, and a stranger can have its return sent on to any.
func TestAStrangersMoneyIsNotKeptForBouncingOffAColleague(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, leaver, heir, stranger := ours.desks[0], ours.desks[1], ours.desks[2], theirs.desks[0]
	public := format.Public{Leaving: &format.Leaving{Heir: new(leaver.Address())}}
	theirs.extend(stranger, public, seal.OutputKey{}, desk.Address(), seal.Content{Asset: "USD", Amount: 1_000_000, Route: client.Route{Payout: true}})
	ours.receive(desk, 1)
	try.OK(t, ours.handOver(leaver, heir))
	theirs.abandon(stranger)
	ours.receive(desk, 1)
	ours.inbox(leaver, 1)
	ours.succeed(leaver, heir)

	ours.receive(desk, 1)
	ours.expectBalance(desk, deposit)
}

// A thief of one desk's key can send an estate to any other. That must not go on making money once the desk is removed.
func TestAKeyThatAColleagueLeavesOpensNoStrangersBounce(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, stolen, key := ours.desks[0], ours.desks[1], seal.OutputKey{1}
	estate := ledger.Estate{Keys: []ledger.LeftKey{{Desk: theirs.desks[0].Address(), Key: key}}}
	ours.extend(stolen, format.Public{}, key, desk.Address(), seal.Content{Memo: codec.Encode(&estate), Route: client.Route{Debts: true}})
	ours.receive(desk, 1)
	ours.abandon(stolen)
	theirs.bequeath(desk.Address(), key, client.Route{Payout: true})

	ours.receive(desk, 1)
	ours.expectBalance(desk, deposit)
	ours.expectWaiting(desk, 0)
}

// A stranger that names itself as its heir would otherwise cost the desk calls for each bounce, one after another.
func TestADeskFollowsAClosedDesksHeirsOnce(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, stranger := ours.desks[0], theirs.desks[0]
	public := format.Public{Leaving: &format.Leaving{Heir: new(stranger.Address())}}
	theirs.extend(stranger, public, seal.OutputKey{}, desk.Address(), seal.Content{Asset: "USD", Amount: 1, Route: client.Route{Payout: true}})
	ours.receive(desk, 1)
	theirs.abandon(stranger)
	ours.inbox(desk, 1)
	writer := ours.open(ours.client, desk, client.WriterOptions{})
	try.OK(t, writer.Receive(t.Context()))
	ours.expectWaiting(desk, 0)

	ours.Stop(0, 1, 2, 3, 4)
	if heir, err := writer.SuccessorOf(stranger.Address()); heir != nil || err != nil {
		t.Errorf("with nobody to ask, the heir is %v: %v", heir, err)
	}
}

func TestAReturnGoesOnFromAnHeirThatHasLeftSinceTheDeskAsked(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, last, payee := ours.desks[0], ours.desks[1], ours.desks[2], theirs.desks[0]
	ours.pay(payer, usd(payee, 100))
	ours.succeed(payer, heir)
	writer := theirs.open(theirs.client, payee, client.WriterOptions{})
	try.Value(writer.SuccessorOf(payer.Address()))
	ours.succeed(heir, last)

	ours.eventually("the payment is back", func() bool {
		try.OK(t, writer.Receive(t.Context()))
		ours.receive(last, 0)
		return try.Value(ours.client.Balance(t.Context(), last)).Balances.Of("USD").Equals64(3 * deposit)
	})
	ours.expectBalance(payee, deposit)
	ours.expectNoDebts(last)
}
