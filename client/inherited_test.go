package client_test

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnHeirNamesTheDeskThatAnswersForItsLeaversSales(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	heir, shop, wallet := tr.desks[0], tr.desks[1], tr.paidWallet(80)
	request := try.Value(tr.device(shop).NewRequest(ctx, client.RequestTerms{Asset: "USD", Amount: 80, Reference: "order"}, time.Hour))
	_, paid, _ := tr.device(wallet).PayRequest(ctx, request)
	expect(t, paid, client.Saved)
	tr.settleUntil(deposit+80, shop)
	tr.succeed(shop, heir)

	w := tr.device(heir)
	try.OK(t, w.Claim(ctx))
	if got := try.Value(w.InheritedFrom()); !slices.Equal(got, []client.Address{shop.Address()}) {
		t.Errorf("the heir names %v", got)
	}
	if sale := try.Value(tr.device(shop).Sale(ctx, "order")); sale.Payer != wallet.Address() {
		t.Errorf("the desk that has left says %+v", sale)
	}
}
