package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestASoleWriterWithDefaultOptionsGetsTrueOutcomes(t *testing.T) {
	for name, c := range map[string]struct {
		fund    func(*world, uint64) client.Key
		private bool
		outage  client.Outcome // only private ids rule out another state folder
	}{
		"a desk":                    {(*world).desk, false, client.InDoubt},
		"a wallet":                  {(*world).funded, false, client.InDoubt},
		"a wallet with private ids": {(*world).funded, true, client.Refused},
	} {
		t.Run(name, func(t *testing.T) {
			w, ctx := newWorld(t), t.Context()
			key, payee, options := c.fund(w, 50), soleBank, client.WriterOptions{State: t.TempDir(), PrivateIDs: c.private}
			writer := w.writer(w.client, key, options)
			expect(t, result(writer.Pay(ctx, "first", usd(payee, 51))), client.Refused, client.ErrOverdraft)

			// With a majority nothing is in doubt, though half of these overdraw.
			counts, results := map[client.Outcome]int{}, payAll(writer, payee, 100)
			for range 100 {
				counts[(<-results).Outcome]++
			}
			if counts[client.Saved] != 50 || counts[client.Refused] != 50 {
				t.Fatalf("the outcomes are %v", counts)
			}
			w.send(usd(key, 100))
			try.OK(t, writer.Receive(ctx))
			try.OK(t, writer.Close())

			w.Stop(0, 1, 2)
			writer = w.writer(w.connect(hasty), key, options)
			expect(t, result(writer.Pay(ctx, "outage", usd(payee, 1))), c.outage)
			try.OK(t, writer.Close())

			// Each answer still holds, now that the balance would cover every payment.
			w.Restart(0, 1, 2)
			writer, paid := w.writer(w.client, key, options), 0
			expect(t, result(writer.Pay(ctx, "first", usd(payee, 51))), client.Refused)
			for i := range 100 {
				if result(writer.Pay(ctx, fmt.Sprint(i), usd(payee, 1))).Outcome == client.Saved {
					paid++
				}
			}
			if paid != 50 {
				t.Fatalf("%d of the repeated payments are saved", paid)
			}
			settled := client.Refused
			if c.outage == client.InDoubt {
				settled, paid = client.Saved, paid+1
			}
			for range 2 {
				expect(t, result(writer.Pay(ctx, "outage", usd(payee, 1))), settled)
			}
			w.expectBalance(key, uint64(150-paid))
			w.eventually("the notes arrive", func() bool { return len(try.All(w.client.Inbox(ctx, payee))) == paid })
		})
	}
}

func TestAnOverdraftOfANewChainIsRefused(t *testing.T) {
	w := newWorld(t)
	writer := w.writer(w.client, client.GenerateKey(), client.WriterOptions{})
	results := payAll(writer, client.GenerateKey(), 1)
	try.OK(t, writer.Close())
	expect(t, <-results, client.Refused, client.ErrOverdraft)
}
