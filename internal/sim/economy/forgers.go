package economy

import (
	"slices"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// forge has a key with altered software sign a slip that no rule made. It knows every payment's Ref.
func (e *economy) forge() {
	from, to := pick(e, e.where(func(p *party) bool { return p.forges && !p.closed })), pick(e, e.home.members)
	payment := slip.Payment{Payer: from.address, Payee: to.address, Ref: e.newRef(from)}
	payment.Asset, payment.Amount = e.someAmount()
	victim, known := pick(e, e.wallets), payment
	if len(e.payments) > 0 {
		p := pick(e, e.payments)
		known.Payer, known.Payee, known.Ref = p.payer.address, p.payee.address, p.ref
	}
	atHome := func(wallet format.Address) {
		if home := e.homeOf(e.home, wallet); home != nil {
			to = home
		}
	}
	holding := slip.Holding{Owner: slip.WalletOf(victim.address), Asset: payment.Asset, Amount: ledger.Sum{Lo: payment.Amount}}
	balances := ledger.Balances{{Asset: payment.Asset, Amount: uint128.From64(payment.Amount)}}
	l := &letter{from: from, forged: true}
	switch e.rand.IntN(10) {
	case 0, 1:
		l.slip = &slip.Transfer{Payment: payment}
		if e.chance(0.5) { // in a member's name
			l.slip.(*slip.Transfer).Payer = pick(e, e.home.members).address
		}
	case 2:
		payment.Payee = victim.address
		atHome(victim.address)
		l.slip = &slip.Transfer{Payment: payment}
	case 3, 4:
		payment.Payer, payment.Payee = to.address, pick(e, []*party{from, from, e.bank}).address
		if e.chance(0.5) {
			payment.Payer = victim.address
			if e.chance(0.7) {
				atHome(victim.address)
			}
		}
		l.slip = &slip.Return{Treasury: e.home.id, By: to.address, Payment: payment, Why: slip.Why{Reason: slip.TurnedDown}}
	case 5:
		to = pick(e, []*party{victim, to})
		l.slip = &slip.Advice{Number: 1 << 20, Balances: balances, Event: slip.Credited, Party: from.address, Asset: payment.Asset, Amount: holding.Amount}
	case 6:
		atHome(victim.address)
		l.slip = &slip.Sweep{Debts: []slip.Holding{holding}, Total: 1}
	case 7:
		own := ledger.LeftKey{Desk: from.address, Key: seal.DeskOutputKey(e.net, from.key)}
		l.slip = &slip.Estate{Balances: balances, Debts: []slip.Holding{holding}, Keys: []ledger.LeftKey{own}}
	case 8:
		e.forgeRecall(from, known)
		return
	default: // it will bounce to whomever the forger names as its heir
		to = pick(e, e.sham.members)
		payment.Payee = to.address
		l.slip = &slip.Transfer{Payment: payment}
	}
	l.to = to
	e.commit(from, &transition{outputs: []*letter{l}})
}

// returnAgain has the shady bank return a payout that it may have returned before, perhaps as another wallet's.
func (e *economy) returnAgain() {
	if len(e.oracle.toShadyBank) == 0 {
		return
	}
	payout := pick(e, e.oracle.toShadyBank)
	back := &slip.Return{Treasury: e.home.id, By: payout.from.address, Payment: payout.slip.(*slip.Transfer).Payment, Why: slip.Why{Reason: slip.TurnedDown}}
	if e.chance(0.5) {
		back.Payer = pick(e, e.wallets).address
	}
	e.commit(e.shadyBank, &transition{outputs: []*letter{{from: e.shadyBank, to: payout.from, slip: back, forged: true}}})
}

// forgeRecall asks for another's payment back: as a stranger, as a wallet, or as a desk that did not make it.
func (e *economy) forgeRecall(stranger *party, p slip.Payment) {
	l := &letter{from: stranger, to: e.homeOf(e.home, p.Payee), slip: &slip.Recall{Payer: p.Payer, Payee: p.Payee, Ref: p.Ref}, forged: true}
	desks := slices.DeleteFunc(e.staying(e.home), func(desk *party) bool { return desk.address == p.Payer })
	switch way := e.rand.IntN(3); {
	case l.to == nil:
	case way == 0:
		l.from = pick(e, e.wallets)
		l.to = e.homeOf(e.home, l.from.address)
		e.post(l)
	default:
		if way == 1 && len(desks) > 0 {
			l.from = pick(e, desks)
		}
		e.commit(l.from, &transition{outputs: []*letter{l}})
	}
}
