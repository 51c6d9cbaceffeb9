package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// giveUp has an altered desk tell an heir to pay a thief the 100 that it owes a closed shop.
func (tr *treasury) giveUp(altered, shop, leaver, heir, thief client.Key) {
	memo := fmt.Appendf(nil, "in place of desk %v: mine", shop.Address())
	route := client.Route{Returns: &client.Origin{Partition: leaver.Address(), Number: 1}, For: &client.Origin{Partition: thief.Address()}}
	tr.extend(altered, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: 100, Memo: memo, Route: route})
}

func TestAClosedDesksHeirTakesNoPaymentThatBounces(t *testing.T) {
	for name, payer := range map[string]int{"the heir paid it": 1, "a desk that is still leaving paid it": 2} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := twoTreasuries(t)
			leaver, heir, desk := ours.desks[0], ours.desks[1], ours.desks[payer]
			shop, branch, thief := theirs.desks[0], theirs.desks[1], client.GenerateKey()
			ours.succeed(leaver, heir)
			try.OK(t, theirs.handOver(shop, branch))
			theirs.receive(branch, 1)
			wallet, _ := ours.payThrough(desk, shop)
			if payer != 1 {
				try.OK(t, ours.handOver(desk, heir))
				ours.receive(heir, 3)
			}
			ours.giveUp(branch, shop, leaver, heir, thief)
			ours.inbox(heir, 1)
			try.OK(t, theirs.leave(shop, theirs.desks...))
			ours.receive(heir, 0)
			if payer != 1 {
				try.OK(t, ours.leave(desk, ours.desks...))
			}
			ours.eventually("the heir has judged both notes, and paid", func() bool {
				ours.receive(heir, 0)
				paid := append(try.All(ours.client.Inbox(t.Context(), wallet)), try.All(ours.client.Inbox(t.Context(), thief))...)
				return len(paid) > 0 && len(try.All(ours.client.Inbox(t.Context(), heir))) == 0
			})
			ours.expectWaiting(thief, 0)
			ours.settleUntil(100, wallet)
		})
	}
}

// The heir has found that nothing is to come back, and pays the closed shop before it books the altered note.
func TestAClosedDesksHeirTakesNoPaymentThatIsMadeMeanwhile(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	leaver, heir, shop, branch, thief := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1], client.GenerateKey()
	ours.succeed(leaver, heir)
	theirs.list(shop, heir)
	ours.pay(heir, usd(shop, 1))
	theirs.receive(shop, 1)
	theirs.succeed(shop, branch)
	wallet := client.GenerateKey()
	ours.pay(heir, usd(wallet, 100))
	ours.receive(wallet, 1)
	ours.pay(wallet, usd(shop, 100))
	ours.inbox(heir, 1)
	ours.giveUp(branch, shop, leaver, heir, thief)
	ours.inbox(heir, 2)
	ours.eventually("the heir has judged all its notes", func() bool {
		ours.receive(heir, 0)
		return len(try.All(ours.client.Inbox(t.Context(), heir))) == 0
	})
	ours.expectWaiting(thief, 0)
	ours.settleUntil(100, heir, wallet)
}
