package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWalletsNextVisitToAShopNeedsNoExchange(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	wallet, lamp, state := tr.paidWallet(100), withMemo(usd(tr.desks[1], 30), "one lamp"), t.TempDir()
	for _, first := range []bool{true, false} {
		phone := tr.open(tr.client, wallet, client.WriterOptions{State: state})
		expect(t, result(phone.Pay(t.Context(), phone.NewID(lamp), lamp)), client.Saved)
		if phone.HasExchanged() != first {
			t.Errorf("where first is %v, exchanged is not", first)
		}
		try.OK(t, phone.Close())
	}
}
