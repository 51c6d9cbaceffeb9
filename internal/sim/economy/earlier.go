package economy

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// leaveEarlierMoney starts the home treasury as a release without tellers left it: with debts, and notes on their way.
func (e *economy) leaveEarlierMoney() {
	elders := e.where(func(p *party) bool { return p.elder })
	for range 30 {
		desk, colleague, wallet := pick(e, elders), pick(e, elders), pick(e, e.wallets)
		asset, amount := e.someAmount()
		add := func(key string) {
			var sum ledger.Sum
			_ = codec.Decode(desk.register[key], &sum) // there may be none yet
			sum.Lo += amount
			desk.register[key] = codec.Encode(&sum)
		}
		send := func(from, to *party, route seal.Route) *letter {
			l := &letter{from: from, to: to, plain: &seal.Content{From: from.address, Asset: asset, Amount: amount, Route: route}}
			e.commit(from, &transition{outputs: []*letter{l}})
			return l
		}
		origin := func(p *party) *seal.Origin {
			o := &seal.Origin{Partition: p.address, Number: 1}
			e.fill(o.Note[:])
			return o
		}
		inFlight := func(l *letter) { l.worth = []worth{{e.home, asset, int64(amount)}} }
		var passedOn *seal.Origin
		if e.chance(0.4) {
			passedOn = origin(wallet)
		}
		e.oracle.deposits[pot{e.home, asset}] += int64(amount)
		switch e.rand.IntN(8) {
		case 0, 1: // a payment that is owed, and not collected
			payee := pick(e, slices.Concat(e.wallets, []*party{e.newcomer, e.newcomer, e.bank, e.bank}, e.abroad.members[:3]))
			add(ledger.OwedKey(payee.address, asset))
			send(desk, payee, seal.Route{})
		case 2, 3: // a wallet's payment through the desk, which may be for more than is owed
			add(ledger.OwedKey(wallet.address, asset))
			amount += uint64(e.rand.IntN(2)) * 20
			send(wallet, desk, seal.Route{PassTo: &pick(e, []*party{desk, e.somePayee()}).address})
		case 4: // the return of a payment that is owed
			payee := pick(e, []*party{pick(e, e.wallets[:3]), e.bank})
			add(ledger.OwedKey(payee.address, asset))
			send(payee, desk, seal.Route{Returns: origin(desk), For: passedOn})
		case 5: // a payment to a colleague, perhaps from before that joined
			if e.chance(0.3) {
				add(ledger.OwedKey(colleague.address, asset))
			}
			inFlight(send(desk, colleague, seal.Route{For: passedOn}))
		case 6:
			inFlight(send(colleague, desk, seal.Route{Returns: origin(desk), For: passedOn}))
		default: // a payout, or its return
			add(money.PayoutKey(slip.WalletOf(desk.address), slip.WalletOf(e.bank.address), asset))
			e.oracle.paidOut(desk, desk.address, e.bank.address, asset, amount)
			if e.chance(0.5) {
				send(desk, e.bank, seal.Route{Payout: true})
			} else {
				send(e.bank, desk, seal.Route{Payout: true, Returns: origin(desk), For: passedOn})
			}
		}
	}
	e.oracle.checkConserved(e.home)
}
