package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// fillAssets has the bank deposit 1 of each of so many assets that a desk which lists USD can list no other.
func (tr *treasury) fillAssets(desk client.Key) {
	tr.t.Helper()
	var notes []client.Note
	for i := range ledger.MaxAssets - 1 {
		notes = append(notes, try.Value(client.Seal(tr.Network, tr.bank, client.Payment{To: desk.Address(), Asset: fmt.Sprintf("%032d", i), Amount: 1})))
	}
	for batch := range slices.Chunk(notes, 1024) {
		for _, r := range tr.client.SendNotes(tr.t.Context(), batch...) {
			expect(tr.t, r, client.Saved)
		}
	}
	tr.receive(desk, 0)
}

func TestAnHeirAtItsLimitOfAssetsLosesNothing(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	heir, leaver, other, shop := ours.desks[0], ours.desks[1], ours.desks[2], theirs.desks[0]
	ours.fillAssets(heir)
	for _, asset := range []string{"GOLD", "TIN"} {
		ours.sendFrom(ours.bank, client.Payment{To: leaver.Address(), Asset: asset, Amount: 500})
	}
	ours.receive(leaver, 2)
	ours.pay(leaver, client.Payment{To: shop.Address(), Asset: "TIN", Amount: 500})
	ours.succeed(leaver, heir)
	writer := ours.open(ours.client, heir, client.WriterOptions{})
	ours.eventually("both wait for room", func() bool {
		theirs.receive(shop, 0)
		try.OK(t, writer.Receive(t.Context()))
		return try.Value(writer.Suspended()).Entries == 2
	})
	for i, entry := range try.Value(writer.SuspenseEntries()) {
		if _, err := writer.Settle(t.Context(), entry.ID, client.Decision{To: client.ToBalance}); !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("with no room, settling gave %v", err)
		}
		expect(t, result(writer.Pay(t.Context(), "", client.Payment{To: other.Address(), Asset: fmt.Sprintf("%032d", i), Amount: 1})), client.Saved)
		try.Value(writer.Settle(t.Context(), entry.ID, client.Decision{To: client.ToBalance}))
	}
	if held := writer.State().Balances; !held.Of("GOLD").Equals64(500) || !held.Of("TIN").Equals64(500) {
		t.Errorf("the heir holds %v GOLD and %v TIN", held.Of("GOLD"), held.Of("TIN"))
	}
}

func TestWhatAFullDeskSendsBackReachesThePayersHeir(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, shop := ours.desks[0], ours.desks[1], theirs.desks[0]
	theirs.fillAssets(shop)
	theirs.list(shop, payer)
	ours.sendFrom(ours.bank, client.Payment{To: payer.Address(), Asset: "GOLD", Amount: 500})
	ours.receive(payer, 1)
	ours.list(payer, shop)
	ours.pay(payer, client.Payment{To: shop.Address(), Asset: "GOLD", Amount: 500})
	try.OK(t, ours.handOver(payer, heir)) // so it consumes no more
	theirs.receive(shop, 1)               // it does not fit, and goes back
	ours.inbox(payer, 1)
	ours.windUp(payer, heir)
	theirs.receive(shop, 1)
	ours.receive(heir, 1)
	if gold := try.Value(ours.client.Balance(t.Context(), heir)).Balances.Of("GOLD"); !gold.Equals64(500) {
		t.Errorf("the heir holds %v", gold)
	}
}

func TestMoneyFollowsALongLineOfHeirs(t *testing.T) {
	const leavers = 66
	w := newWorld(t)
	theirs, ours := newTreasury(w, 1), newTreasury(w, leavers+1)
	first, last, shop := ours.desks[0], ours.desks[leavers], theirs.desks[0]
	ours.pay(first, usd(shop, 40))
	gone := ours.desks[:leavers]
	for i, desk := range gone {
		try.OK(t, ours.handOver(desk, ours.desks[i+1]))
		ours.eventually("the heir has it all", func() bool {
			ours.receive(ours.desks[i+1], 0)
			return ours.client.CheckWoundUp(t.Context(), desk) == nil
		})
	}
	ours.amend(func(r *client.Roster) { r.Threshold, r.Left = 1, ours.account.Partitions[:leavers] }, append([]client.Key{last}, gone...)...)
	ours.settleUntil((leavers+1)*deposit, shop, last)
}

// A return must not wait for the shop's own note, which needs the return's room.
func TestAWaitingReturnAwaitsNothingThatNeedsItsRoom(t *testing.T) {
	w := newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 })
	theirs, ours := newTreasury(w, 2), newTreasury(w, 2)
	heir, leaver, shop, branch := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1]
	theirs.list(shop, leaver)
	ours.list(leaver, shop)
	ours.pay(leaver, usd(shop, 100))
	theirs.receive(shop, 1)
	ours.succeed(leaver, heir)
	try.OK(t, theirs.handOver(shop, branch))
	theirs.receive(branch, 2)

	large := make([]byte, 40<<10)
	memo, route := fmt.Appendf(nil, "in place of desk %v: %s", shop.Address(), large), client.Route{Returns: &client.Origin{Partition: leaver.Address(), Number: 2}, Payout: true}
	theirs.extend(branch, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: 100, Memo: memo, Route: route})
	ours.inbox(heir, 1)
	theirs.pay(shop, client.Payment{To: heir.Address(), Memo: large})
	try.OK(t, theirs.leave(shop, theirs.desks...))
	ours.settleUntil(2*deposit, heir)
}
