package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnyUseOfAWalletClaimsWhatItIsPaidLater(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	uses := map[string]func(client.Key){
		"balance": func(key client.Key) { tr.expectBalance(key, 0) },
		"collect": func(key client.Key) { try.Value(tr.device(key).Collect(ctx)) },
		"receive": func(key client.Key) { try.OK(t, tr.device(key).Receive(ctx)) },
		"message": func(key client.Key) { try.Value(tr.device(key).Pay(ctx, "", usd(tr.desks[0], 0))) },
		"inbox": func(key client.Key) {
			for _, err := range tr.client.Inbox(ctx, key) {
				try.OK(t, err)
			}
		},
	}
	desk := tr.device(tr.desks[0])
	for id, use := range uses {
		key := client.GenerateKey()
		use(key)
		expect(t, result(desk.Pay(ctx, id, usd(key, 5))), client.Saved)
		tr.awaitFate(tr.desks[0], id, client.Arrived)
	}
	desk = tr.open(tr.endClaimPeriod(), tr.desks[0], client.WriterOptions{})
	for id := range uses {
		expect(t, result(desk.Recall(ctx, id)), client.Refused, client.ErrClaimed)
	}
}

func TestAnyUseOfTheTypeScriptClientClaimsWhatItIsPaidLater(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	browser, desk := tr.newDevice(), tr.device(tr.desks[0])
	for _, use := range []string{"balance", "collect", "clear", "pay", "send"} {
		key := client.GenerateKey()
		browser.call(use, key, "hello", usd(tr.desks[0], 0))
		expect(t, result(desk.Pay(t.Context(), use, usd(key, 5))), client.Saved)
		tr.awaitFate(tr.desks[0], use, client.Arrived)
	}
}
