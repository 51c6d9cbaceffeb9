package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// removalOf returns the proposal that removes a desk next.
func (tr *treasury) removalOf(desk client.Key) *client.Proposal {
	p := try.Value(tr.client.Latest(tr.t.Context(), desk, tr.account)).Propose()
	p.Roster.Threshold, p.Roster.Left = 2, append(p.Roster.Left, desk.Address())
	return p
}

// standStill does all that a desk's Amend does, but for submitting the amendment.
func (tr *treasury) standStill(desk client.Key) *client.Proposal {
	tr.t.Helper()
	p := tr.removalOf(desk)
	try.Value(tr.client.TakeLeave(tr.t.Context(), desk, p))
	return p
}

func TestNoWriterTakesMoneyWhileARemovalIsInDoubt(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	stayer, desk := tr.desks[0], tr.desks[2]
	tr.pay(desk, usd(stayer, deposit))
	tr.receive(stayer, 1)
	p := tr.standStill(desk)

	tr.pay(stayer, usd(desk, 5))
	tr.inbox(desk, 1)
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	try.OK(t, writer.Receive(t.Context()))
	expect(t, result(writer.Pay(t.Context(), "", usd(stayer, 0))), client.Refused)
	if err := writer.HandOver(t.Context(), stayer.Address()); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("handing over: %v", err)
	}
	try.OK(t, writer.Close())
	tr.expectBalance(desk, 0)

	try.Value(tr.client.Amend(t.Context(), desk, p, tr.approve(p, tr.desks...)))
	tr.settleUntil(2*deposit, stayer)
	tr.audit(nil, tr.desks...)
}

func TestADeskWhoseRemovalIsSupersededGoesOn(t *testing.T) {
	for name, running := range map[string]bool{"as the removal is repeated": false, "by itself": true} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := twoTreasuries(t)
			heir, desk, bank := ours.desks[0], ours.desks[2], theirs.desks[0]
			ours.list(desk, bank)
			ours.pay(desk, usd(bank, deposit)) // so it leaves a bequest
			p := ours.standStill(desk)
			ours.inbox(heir, 1)
			ours.receive(heir, 0)
			ours.expectWaiting(heir, 1)
			if running {
				writer := ours.open(ours.client, desk, client.WriterOptions{})
				try.OK(t, writer.Claim(t.Context()))
			}
			ours.amend(func(*client.Roster) {}, ours.desks...)
			if running {
				ours.eventually("the desk stays", func() bool { return !try.Value(ours.client.IsLeaving(t.Context(), desk.Address())) })
			} else if _, err := ours.client.Amend(t.Context(), desk, p, ours.approve(p, ours.desks...)); !errors.Is(err, client.ErrSuperseded) {
				t.Fatalf("the repeat got %v", err)
			}
			ours.eventually("a deposit is saved", func() bool {
				return ours.client.SendNotes(t.Context(), try.Value(client.Seal(ours.Network, bank, usd(desk, 0))))[0].Outcome == client.Saved
			})
			ours.receive(desk, 1)
			ours.pay(ours.desks[1], usd(desk, 5))
			ours.settleUntil(5, desk)

			// The heir has not taken on the payout, so the bank cannot return it to both.
			ours.receive(heir, 1)
			route := returnOf(theirs.inbox(bank, 1)[0]).route
			route.Payout = true
			theirs.extend(bank, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: deposit, Route: route})
			ours.receive(heir, 1)
			ours.expectBalance(heir, deposit)
		})
	}
}

func TestADeskThatStayedStillLeavesItsPayoutsToAnHeir(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	heir, desk, bank := ours.desks[0], ours.desks[2], theirs.desks[0]
	ours.list(desk, bank)
	ours.pay(desk, usd(bank, deposit))
	ours.standStill(desk)
	ours.amend(func(*client.Roster) {}, ours.desks...)
	try.OK(t, ours.leave(desk, ours.desks...))
	ours.settleUntil(2*deposit, bank, heir)
}

func TestAnyWriterEndsThePauseOfARemovalThatDied(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk := tr.desks[0]
	dead := tr.open(tr.client, desk, client.WriterOptions{})
	try.OK(t, errors.Join(dead.Pause(t.Context()), dead.Close()))
	tr.pay(tr.desks[1], usd(desk, 5))
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit+5)
}

func TestARunningDeskClosesTheChainOfOneThatWasRemoved(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	running := tr.open(tr.client, tr.desks[0], client.WriterOptions{})
	try.OK(t, running.Claim(t.Context()))
	p := tr.removalOf(tr.desks[2])
	try.OK(t, tr.client.SubmitAmendment(t.Context(), tr.desks[0], p, tr.approve(p, tr.desks...)))
	tr.eventually("its chain is closed", func() bool { return try.Value(tr.client.HasLeft(t.Context(), tr.desks[2].Address())) })
}

func TestADeskThatStandsStillCanReplaceItsKey(t *testing.T) {
	for name, rival := range map[string]bool{"and leave": false, "and stay": true} {
		t.Run(name, func(t *testing.T) {
			tr := newTreasury(newWorld(t), 3)
			stayer, old := tr.desks[0], tr.desks[2]
			recovery := tr.protect(old)
			tr.pay(old, usd(stayer, deposit))
			p := tr.standStill(old)
			desk := try.Value(tr.client.Recover(t.Context(), recovery))
			signers := []client.Key{stayer, tr.desks[1], desk}
			tr.pay(stayer, usd(desk, 5))
			tr.inbox(desk, 1)
			tr.list(desk)
			tr.expectBalance(desk, 0)
			if rival {
				tr.amend(func(*client.Roster) {}, signers...)
				tr.settleUntil(5, desk)
				return
			}
			try.Value(tr.client.Amend(t.Context(), desk, p, tr.approve(p, signers...)))
			tr.settleUntil(2*deposit, stayer)
		})
	}
}
