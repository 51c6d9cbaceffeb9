package economy

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// banking is what the banks have done.
type banking struct {
	made      []*slip.Deposit // by the honest bank
	mailboxes map[slip.Ref]*party
	cashOuts  []*cashOut // that it has credited

	verdicts   map[depositName]depositVerdict
	declined   map[slip.Ref]bool
	allowances map[[2]*party]*allowance // by teller and bank
}

// A cashOut is a payout that the bank has credited.
type cashOut struct {
	note format.NoteID
	slip.Payment
	returned bool
}

func newBanking() banking {
	return banking{
		mailboxes: map[slip.Ref]*party{}, verdicts: map[depositName]depositVerdict{},
		declined: map[slip.Ref]bool{}, allowances: map[[2]*party]*allowance{},
	}
}

func (e *economy) actInBanks() {
	if e.homeOf(e.home, e.bank.address) == nil { // the treasury has no tellers yet
		return
	}
	switch n := e.rand.IntN(40); {
	case n < 6:
		e.makeDeposit()
	case n < 8:
		e.repeatDeposit()
	case n < 11:
		e.allowDeposits()
	case n < 15:
		e.answerPayout()
	case n < 17:
		e.forgeAsBank()
	case n < 20:
		e.receive(e.bank)
	case n < 23:
		e.orderCashOut()
	}
}

// makeDeposit may send one to the wrong mailbox, as a bank does that has missed a change of members.
func (e *economy) makeDeposit() {
	payee := pick(e, [][]*party{e.wallets, e.wallets, e.parties, e.home.members, e.parties}[e.rand.IntN(5)])
	mailbox := e.homeOf(e.home, payee.address)
	if payee.treasury != nil && !e.trouble(0.1) {
		mailbox = payee
	}
	p := money.Payment{To: payee.address, Ref: e.newRef(e.bank), Asset: pick(e, assets), Amount: 1 + e.rand.Uint64N(80)}
	if e.write(e.bank, step{}, func(d *money.Draft) money.Verdict { return d.Deposit(p, mailbox.address) }).Done() {
		e.banking.made = append(e.banking.made, e.last.outputs[0].slip.(*slip.Deposit))
		e.banking.mailboxes[p.Ref] = mailbox
	}
}

// repeatDeposit is what a bank does once a recovery has lost its transition. It may get the amount wrong.
func (e *economy) repeatDeposit() {
	if len(e.banking.made) == 0 {
		return
	}
	first := pick(e, e.banking.made)
	p := money.Payment{To: first.Payee, Ref: first.Ref, Asset: first.Asset, Amount: first.Amount + e.rand.Uint64N(5)/4}
	mailbox := e.banking.mailboxes[p.Ref].address
	e.write(e.bank, step{}, func(d *money.Draft) money.Verdict { return d.Deposit(p, mailbox) })
}

// allowDeposits sets an allowance, as a teller's keeper or as a forger. Several may be on their way.
func (e *economy) allowDeposits() {
	teller := e.homeOf(e.home, pick(e, e.wallets).address)
	s := &slip.Allowance{Control: slip.Control{Ref: e.newRef(teller), Wallet: e.bank.address}}
	s.Version = e.allowanceAt(teller, e.bank).Version + 1
	for _, asset := range assets {
		if e.chance(0.85) {
			limit := slip.Limit{Asset: asset, Payment: 50 + e.rand.Uint64N(40), Day: 60 + e.rand.Uint64N(400)}
			s.Limits = append(s.Limits, limit)
		}
	}
	s.Tag = money.AllowanceTag(e.signerKey(pick(e, []*party{teller, teller, teller, e.bank})), e.agent.address, *s)
	e.post(&letter{from: e.agent, to: teller, slip: s})
}

func (e *economy) allowanceAt(teller, bank *party) *allowance {
	name := [2]*party{teller, bank}
	if e.banking.allowances[name] == nil {
		e.banking.allowances[name] = new(allowance)
	}
	return e.banking.allowances[name]
}

func (e *economy) orderCashOut() {
	wallet := pick(e, e.wallets)
	e.post(&letter{from: wallet, to: e.homeOf(e.home, wallet.address), slip: &slip.Order{
		Ref: e.newRef(wallet), Deadline: e.timeAt(wallet) + slip.Time(orderLife.Milliseconds()),
		Payee: e.bank.address, Asset: pick(e, assets), Amount: 1 + e.rand.Uint64N(10),
	}})
}

// answerPayout settles or returns one, whatever the bank has said of it before.
func (e *economy) answerPayout() {
	if len(e.banking.cashOuts) == 0 {
		return
	}
	payout, returns := pick(e, e.banking.cashOuts), e.chance(0.4)
	s, rule := step{}, func(d *money.Draft) money.Verdict { return d.SettlePayout(payout.note) }
	if returns {
		s.returned, rule = payout, func(d *money.Draft) money.Verdict { return d.ReturnPayout(payout.note, "closed") }
	}
	wasReturned := payout.returned
	switch verdict := e.write(e.bank, s, rule); {
	case !verdict.Done():
	case verdict.Reason == slip.LowBalance && e.oracle.balanceOf(e.bank)[payout.Asset] < int64(payout.Amount):
		// It has paid from its own balance, which no real bank's program does.
	case wasReturned != (verdict.Outcome == money.Refused):
		fail("payout answered wrongly", "the bank says %+v of %+v", verdict, payout)
	case wasReturned:
		e.counts["a returned payout gets no other answer"]++
	}
}

// forgeAsBank has a key speak of deposits and payouts as it should not.
func (e *economy) forgeAsBank() {
	from, wallet := pick(e, []*party{e.forger, e.agent, e.shadyBank}), pick(e, e.wallets)
	p := slip.Payment{Payer: from.address, Payee: wallet.address, Ref: e.newRef(from), Asset: "USD", Amount: 5}
	l := &letter{from: from, to: e.homeOf(e.home, wallet.address)}
	switch n := e.rand.IntN(4); {
	case n == 0:
		p.Payer = pick(e, []*party{from, e.bank}).address
		l.slip = &slip.Deposit{Transfer: slip.Transfer{Payment: p}}
	case n == 1:
		p.Payer, p.Payee, p.Amount = wallet.address, from.address, pick(e, []uint64{1, 1 << 30})
		l.slip = &slip.Settlement{Payment: p}
	case n == 2 && len(e.banking.cashOuts) > 0:
		p = pick(e, e.banking.cashOuts).Payment
		l.to, l.slip = e.homeOf(e.home, p.Payer), &slip.Settlement{Payment: p}
	case len(e.banking.made) > 0:
		made := pick(e, e.banking.made)
		declined := &slip.Declined{Asset: made.Asset, Amount: made.Amount, Why: slip.Why{Reason: slip.NotOpen}}
		copy(declined.Note[:], made.Ref[:])
		l.to, l.slip = e.bank, declined
	default:
		return
	}
	if l.to != e.bank || e.banking.mailboxes[slip.Ref(l.slip.(*slip.Declined).Note[:])] != from {
		e.commit(from, &transition{outputs: []*letter{l}})
	}
}
