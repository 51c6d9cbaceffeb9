package seal

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// BenchmarkSteps times each step of a purchase, between strangers and on lines that are known. journal/lines.md has the figures.
func BenchmarkSteps(b *testing.B) {
	const page = 64 // purchases that a member has together
	shop, teller, memo := bob, alice, make([]byte, 64)
	wallets, enclosed := make([]format.Key, page), make([]Enclosed, page)
	orders, verdicts := make([]*format.Note, page), make([]Unsealed, page)
	for i := range wallets {
		wallets[i] = format.GenerateKey()
		enclosed[i].Payment, enclosed[i].Payer = purchase, wallets[i].Address()
		orders[i] = new(format.NewNote(teller.Address(), time.Now(), nil))
		verdicts[i] = unsealed(wallets[i].Address(), i, &slip.Advice{Event: slip.Paid, Enclosure: make([]byte, 192)})
	}
	sealers, openers := map[format.Address]*Sealer{}, map[format.Address]*Opener{}
	forget := func() {
		for _, key := range append(wallets, shop, teller) {
			sealers[key.Address()], openers[key.Address()] = NewSealer(net, key), NewOpener(net, key)
		}
	}
	eachWallet := func(do func(i int, wallet format.Address)) func() {
		return func() {
			for i, wallet := range wallets {
				do(i, wallet.Address())
			}
		}
	}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"enclose", eachWallet(func(i int, wallet format.Address) {
			enclosed[i].Enclosure = try.Value(sealers[wallet].Enclose(enclosed[i].Payment, memo))
		})},
		{"seal-order", eachWallet(func(i int, wallet format.Address) {
			try.OK(b, sealers[wallet].Direct(orders[i], &slip.Order{Payee: shop.Address(), Asset: "USD", Amount: 300, Enclosure: enclosed[i].Enclosure}))
		})},
		{"open-order", func() { try.OK(b, openers[teller.Address()].OpenSlips(orders)[0].Err) }},
		{"seal-verdict", func() {
			for _, bundle := range Bundles(verdicts) {
				try.OK(b, sealers[teller.Address()].Bundle(bundle))
			}
		}},
		{"open-verdict", eachWallet(func(i int, wallet format.Address) {
			try.OK(b, openers[wallet].OpenSlips([]*format.Note{verdicts[i].Note})[0].Err)
		})},
		{"open-enclosure", func() { openers[shop.Address()].OpenEnclosures(enclosed) }},
	} {
		forget()
		step.run() // for the next, if this one is not timed
		for _, lines := range []string{"new", "known"} {
			b.Run(step.name+"/"+lines, func(b *testing.B) {
				for b.Loop() {
					if lines == "new" {
						forget()
					}
					step.run()
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*page), "µs/slip")
			})
		}
	}
}
