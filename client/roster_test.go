package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (tr *treasury) approve(p *client.Proposal, signers ...client.Key) (approvals []client.Approval) {
	for _, key := range signers {
		approvals = append(approvals, p.Sign(tr.Network, key))
	}
	return approvals
}

// amend commits a change that needs two desks from then on.
func (tr *treasury) amend(change func(*client.Roster), signers ...client.Key) *client.Account {
	tr.t.Helper()
	p := try.Value(tr.client.Latest(tr.t.Context(), signers[0], tr.account)).Propose()
	p.Roster.Threshold = 2
	change(&p.Roster)
	return try.Value(tr.client.AmendAndAbandon(tr.t.Context(), signers[0], p, tr.approve(p, signers...)))
}

// audit audits with the account as it was founded, once a root has all that these desks and the tellers have committed.
func (tr *treasury) audit(since *client.Root, desks ...client.Key) (root *client.Root) {
	tr.t.Helper()
	tr.eventually("a root of every commit", func() bool {
		height := uint64(0)
		for _, member := range slices.Concat(desks, tr.tellers) {
			height += try.Value(tr.client.Head(tr.t.Context(), desks[0], member.Address())).Number
		}
		root = try.Value(tr.client.Audit(tr.t.Context(), desks[0], tr.account, since, nil))
		return root.Height() == height
	})
	return root
}

func TestANewDeskTradesWithDesksAndWalletsThatNeverHeardOfIt(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	newcomer, wallet := client.GenerateKey(), client.GenerateKey()
	before := tr.audit(nil, tr.desks...)
	running := tr.open(tr.client, tr.desks[1], client.WriterOptions{})
	try.OK(t, running.Claim(t.Context()))

	account := tr.amend(func(r *client.Roster) { r.Joined = append(r.Joined, newcomer.Address()) }, tr.desks...)
	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 0)
	tr.pay(tr.desks[0], usd(newcomer, 100))
	tr.receive(newcomer, 1)
	tr.pay(newcomer, usd(wallet, 30))
	tr.pay(newcomer, usd(tr.desks[1], 5))
	tr.awaitUSD(wallet, 30)
	tr.pay(wallet, usd(tr.desks[1], 20))
	tr.eventually("both payments", func() bool {
		try.OK(t, running.Receive(t.Context()))
		return running.State().Balances.Of("USD").Equals64(deposit + 25)
	})

	root := tr.audit(before, newcomer, tr.desks[0], tr.desks[1])
	try.OK(t, try.Value(tr.client.Disclose(t.Context(), newcomer, root)).Verify(tr.Network, tr.account, root))
	try.OK(t, before.Verify(tr.Network, account))
}

func TestADeskThatLeftIsNotPaidAndPaysNoMore(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	stayer, leaver, wallet, state := tr.desks[0], tr.desks[2], client.GenerateKey(), t.TempDir()
	writer := tr.open(tr.client, stayer, client.WriterOptions{State: state})
	expect(t, result(writer.Pay(t.Context(), "", usd(wallet, 50))), client.Saved)
	try.OK(t, writer.Close())
	tr.awaitUSD(wallet, 50)
	tr.pay(leaver, usd(stayer, 7))
	tr.amend(func(r *client.Roster) { r.Left = append(r.Left, leaver.Address()) }, tr.desks...)

	closed := tr.open(tr.client, leaver, client.WriterOptions{})
	expectDenied(t, closed.Claim(t.Context()))
	_, err := tr.client.Root(t.Context(), leaver, tr.account)
	expectDenied(t, err)

	writer = tr.open(tr.client, stayer, client.WriterOptions{State: state})
	expect(t, result(writer.Pay(t.Context(), "", usd(leaver, 1))), client.Refused)
	try.OK(t, writer.Close())
	// A teller that has not heard of the change pays, and that bounces.
	if r, err := tr.open(tr.client, wallet, client.WriterOptions{}).Pay(t.Context(), "", usd(leaver, 10)); err != nil {
		expect(t, r, client.Refused, slip.PayeeLeft)
	}
	tr.awaitUSD(wallet, 50)
	tr.receive(stayer, 1)
	tr.expectBalance(stayer, deposit-50+7)
	tr.audit(nil, tr.desks...)
}

func TestADeskLeavesOnlyWhenNothingIsLeft(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 3), t.Context()
	stayer, leaver := tr.desks[0], tr.desks[2]
	tr.pay(leaver, usd(stayer, deposit))
	try.OK(t, tr.client.CheckWoundUp(ctx, leaver))
	p := tr.account.Propose()
	p.Roster.Threshold, p.Roster.Left = 2, []client.Address{leaver.Address()}
	approvals := tr.approve(p, tr.desks...)
	expectStranded := func(key client.Key, advice string) {
		t.Helper()
		if _, err := tr.client.Amend(ctx, key, p, approvals); !errors.Is(err, client.ErrStranded) || !strings.Contains(err.Error(), advice) {
			t.Fatalf("got %v, want the advice %q", err, advice)
		}
	}

	// This comes after the desk has signed.
	tr.pay(stayer, usd(leaver, 5))
	tr.expectPaid(leaver, 1)
	expectStranded(stayer, "have that desk apply")
	expectStranded(leaver, "Consume them")
	tr.receive(leaver, 1)
	expectStranded(leaver, "Pay it to a desk that stays")
	tr.pay(leaver, usd(stayer, 5))

	for _, key := range []client.Key{leaver, leaver, stayer} {
		try.Value(tr.client.Amend(ctx, key, p, approvals))
		expectDenied(t, tr.open(tr.client, leaver, client.WriterOptions{}).Claim(ctx))
	}
	tr.receive(stayer, 2)
	tr.expectBalance(stayer, 2*deposit)
}

func TestOneOfTwoRivalChangesWins(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	var rivals [2]*client.Proposal
	for i := range rivals {
		rivals[i] = tr.account.Propose()
		rivals[i].Roster.Joined = []client.Address{client.GenerateKey().Address()}
	}
	apply := func(p *client.Proposal, signers ...client.Key) error {
		_, err := tr.client.Amend(t.Context(), signers[0], p, tr.approve(p, signers...))
		return err
	}
	try.OK(t, apply(rivals[0], tr.desks...))
	try.OK(t, apply(rivals[0], tr.desks[1], tr.desks[0]))
	if err := apply(rivals[1], tr.desks...); !errors.Is(err, client.ErrSuperseded) {
		t.Fatalf("the second change: %v", err)
	}
	unbound := try.Value(tr.client.Latest(t.Context(), tr.desks[0], tr.account)).Propose()
	unbound.Roster.Left = unbound.Roster.Joined
	if err := apply(unbound, tr.desks...); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("removing a desk whose chain could not be closed: %v", err)
	}
}

func TestARecoveredDeskOfAnAmendedAccountGoesOn(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	stolen, recovery := tr.desks[0], tr.protect(tr.desks[0])
	tr.amend(func(r *client.Roster) { r.Joined = []client.Address{client.GenerateKey().Address()} }, tr.desks...)
	tr.pay(stolen, usd(tr.desks[1], 1))
	key := try.Value(tr.client.Recover(t.Context(), recovery))
	tr.amend(func(r *client.Roster) {
		r.NewKeys = []client.NewKey{{Desk: key.Address(), Recovery: recovery.Secret.Address(), Generation: 1}}
	}, key, tr.desks[1])
	tr.pay(key, usd(tr.desks[1], 1))
	tr.audit(nil, key, tr.desks[1])
	for _, desk := range tr.desks {
		_, err := tr.client.Head(t.Context(), stolen, desk.Address())
		expectDenied(t, err)
	}
}

func TestOnlyAStrangerIsDeniedAnAccountWithNoAmendments(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	tr.audit(nil, tr.desks...)
	try.OK(t, tr.client.ReadAmendments(t.Context(), tr.desks[1], tr.account))
	expectDenied(t, tr.client.ReadAmendments(t.Context(), client.GenerateKey(), tr.account))
}

func TestALaterMemberCanRepeatAChange(t *testing.T) {
	tr, ctx, later := newTreasury(newWorld(t), 3), t.Context(), client.GenerateKey()
	p := tr.account.Propose()
	p.Roster.Threshold, p.Roster.Left = 2, []client.Address{tr.desks[2].Address()}
	approvals := tr.approve(p, tr.desks...)
	try.Value(tr.client.AmendAndAbandon(ctx, tr.desks[0], p, approvals))
	if _, err := tr.client.Amend(ctx, later, p, approvals); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("a stranger's repeat: %v", err)
	}
	tr.amend(func(r *client.Roster) { r.Joined = []client.Address{later.Address()} }, tr.desks[:2]...)
	try.Value(tr.client.Amend(ctx, later, p, approvals))
}

func TestADeskRefusesNoPayeeByAnOldRoster(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	desk, bank := tr.open(tr.client, tr.desks[0], client.WriterOptions{}), client.GenerateKey()
	pay := func(id string, to client.Key) client.Result { return result(desk.Pay(t.Context(), id, usd(to, 1))) }
	tr.nameBank(bank)
	tr.amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) }, tr.desks...)
	expect(t, pay("a", bank), client.Refused, slip.FormerBank)
	tr.nameBank(bank)
	expect(t, pay("b", bank), client.Saved)

	expect(t, pay("c", client.GenerateKey()), client.Refused, client.ErrNoTellers)
	tr.amend(func(r *client.Roster) { r.AddTellers(client.GenerateKey().Address()) }, tr.desks...)
	expect(t, pay("d", client.GenerateKey()), client.Saved)
	try.OK(t, desk.Close())
}
