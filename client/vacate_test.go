package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATellerKeepsNoMoneyForADeskThatHasLeft(t *testing.T) {
	for _, c := range []struct{ sweptFirst, abandoned bool }{{false, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			tr, leaver := newBareTreasury(newWorld(t), 2), client.GenerateKey()
			payer, heir := tr.desks[0], tr.desks[1]
			tr.record(payer, debtTo(leaver, 400))
			tr.addTellers()
			tr.receiveWith(leaver, client.WriterOptions{Account: tr.add(leaver), Credit: &client.Policy{}}, 0)
			if c.sweptFirst {
				tr.receive(payer, 0)
				tr.awaitUSD(tr.home(leaver), 400)
			}
			if !c.abandoned {
				tr.succeed(leaver, heir)
				tr.settleUntil(deposit+400, payer, heir)
			} else {
				tr.abandon(leaver)
				tr.receive(payer, 0)
				tr.eventually("the suspense", func() bool {
					return try.Value(tr.client.Suspended(t.Context(), tr.home(leaver), tr.head(tr.home(leaver)))).Amounts.Of("USD").Equals64(400)
				})
			}
			tr.expectBalance(tr.home(leaver), 0)
		})
	}
}
