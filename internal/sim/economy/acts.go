package economy

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// An intent is a payment that a wallet means to make from an account.
type intent struct {
	wallet, teller *party
	order          slip.Order
}

// A paid is a payment that its payer may try to recall.
type paid struct {
	payer, payee *party
	treasury     *treasury
	ref          slip.Ref
}

var acts = []struct {
	weight int
	act    func(*economy)
}{
	{140, (*economy).someoneReceives},
	{14, (*economy).deposit},
	{36, (*economy).payFromBalance},
	{30, (*economy).order},
	{12, (*economy).repeatOrder},
	{3, func(e *economy) { e.inquire(pick(e, e.wallets), pick(e, []*treasury{e.home, e.abroad})) }},
	{20, (*economy).recall},
	{6, func(e *economy) { e.sweep(pick(e, e.home.members), 1+e.rand.IntN(3)) }},
	{8, (*economy).leave},
	{12, (*economy).forge},
	{3, (*economy).returnAgain},
	{6, (*economy).fillOrEmptyAMailbox},
	{3, (*economy).archive},
	{2, (*economy).settleSuspense},
	{2, (*economy).changeMembers},
	{1, (*economy).recoverDesk},
}

func (e *economy) act() {
	e.now += time.Duration(e.rand.IntN(600)) * time.Millisecond
	total := 0
	for _, a := range acts {
		total += a.weight
	}
	drawn := e.rand.IntN(total)
	for _, a := range acts {
		drawn -= a.weight
		if drawn < 0 {
			a.act(e)
			return
		}
	}
}

// skew is how far a clock is off. Most are right.
func (e *economy) skew() time.Duration {
	if e.chance(0.8) {
		return 0
	}
	return time.Duration(e.rand.IntN(120)-60) * time.Second
}

// receives reports whether a party consumes its notes. The forgers' stay, and bounce.
func (e *economy) receives(p *party) bool {
	return !p.closed && !p.rests && p.treasury != e.sham && (p != e.newcomer || p.treasury != nil)
}

func (e *economy) someoneReceives() {
	if len(e.moving) == 0 {
		return
	}
	if p, _ := placeOf(pick(e, e.moving)); p != nil && e.receives(p) {
		e.receive(p)
	} else if p := pick(e, e.parties); e.receives(p) {
		e.receive(p)
	}
}

func (e *economy) someAmount() (string, uint64) { return pick(e, assets), 1 + e.rand.Uint64N(60) }

func (e *economy) deposit() {
	asset, amount := e.someAmount()
	from, to := e.bank, pick(e, slices.Concat(e.home.members, e.abroad.members, e.wallets[:2]))
	if e.chance(0.3) {
		from = pick(e, e.parties)
	}
	e.post(&letter{from: from, to: to, plain: &seal.Content{From: from.address, Asset: asset, Amount: amount * 100}})
}

func (e *economy) depositAt(desk *party, asset string, amount uint64) {
	e.post(&letter{from: e.bank, to: desk, plain: &seal.Content{From: e.bank.address, Asset: asset, Amount: amount}})
}

// somePayee favours the keys whose payments take the longest ways.
func (e *economy) somePayee() *party {
	if e.chance(0.4) {
		return pick(e, e.wallets)
	}
	return pick(e, slices.Concat(e.parties, e.home.members, []*party{e.bank, e.bank, e.shadyBank, e.newcomer},
		e.abroad.members)).wallet()
}

func (e *economy) newRef(p *party) (ref slip.Ref) {
	binary.BigEndian.PutUint64(ref[:], uint64(e.timeAt(p))<<16)
	e.fill(ref[6:])
	return ref
}

func (e *economy) payFromBalance() {
	payer := pick(e, e.parties)
	if funded := e.where(func(p *party) bool { return len(p.balances) > 0 && !p.isTeller() && !p.closed }); len(funded) > 0 && e.chance(0.9) {
		payer = pick(e, funded)
	}
	if !e.receives(payer) || payer.heir != nil {
		return
	}
	var batch []money.Payment
	for range 1 + e.rand.IntN(2) {
		payment := money.Payment{To: e.somePayee().address, Ref: e.newRef(payer), Memo: []byte("wages")}
		if len(payer.policy.Senders) > 0 && e.chance(0.5) {
			payment.To = pick(e, payer.policy.Senders)
		}
		payment.Asset, payment.Amount = e.someAmount()
		payment.Amount *= 4
		batch = append(batch, payment)
	}
	verdict := e.write(payer, step{batch: batch}, func(d *money.Draft) money.Verdict { return d.Pay(batch...) })
	if verdict.Outcome == money.Paid && payer.treasury != nil {
		e.payments = append(e.payments, paid{payer, e.byAddress[batch[0].To], payer.treasury, batch[0].Ref})
	}
}

// order has one of a wallet's devices, each with a clock of its own, send a new order.
func (e *economy) order() {
	wallet, t := pick(e, e.wallets[:4]), pick(e, []*treasury{e.home, e.home, e.abroad}) // the others stay unclaimed for longer
	if e.chance(0.05) {
		wallet = pick(e, e.parties).wallet()
	}
	teller, payee := e.homeOf(t, wallet.address), e.somePayee()
	if teller == nil || wallet.isTeller() {
		return
	}
	wallet.clock = e.skew()
	in := &intent{wallet, teller, slip.Order{Ref: e.newRef(wallet), Payee: payee.address, Enclosure: []byte{byte(e.rand.Uint32())}}}
	in.order.Asset, in.order.Amount = e.someAmount()
	if e.chance(0.03) {
		in.teller = pick(e, t.members)
	}
	e.orders, e.payments = append(e.orders, in), append(e.payments, paid{wallet, payee, t, in.order.Ref})
	e.try(in)
}

func (e *economy) try(in *intent) {
	order := in.order
	order.Deadline = e.timeAt(in.wallet) + slip.Time(orderLife.Milliseconds())
	order.Guard = e.someGuard(in)
	e.post(&letter{from: in.wallet, to: in.teller, slip: &order})
}

// repeatOrder tries an order again, perhaps from a device that uses its id for another payment.
func (e *economy) repeatOrder() {
	if len(e.orders) == 0 {
		return
	}
	in := *pick(e, e.orders[len(e.orders)*e.rand.IntN(4)/4:])
	if e.chance(0.15) {
		in.order.Amount++
	}
	in.wallet.clock = e.skew()
	e.try(&in)
}

func (e *economy) inquire(wallet *party, t *treasury) {
	if teller := e.homeOf(t, wallet.address); teller != nil {
		e.post(&letter{from: wallet, to: teller, slip: &slip.Inquiry{Ref: e.newRef(wallet), Desks: t.Desks()}})
	}
}

// askAfterRecalls has the payer of each credit that was undone ask about it, which few do by chance.
func (e *economy) askAfterRecalls() {
	for _, p := range e.payments {
		name, home := slip.Recall{Payer: p.payer.address, Payee: p.payee.address, Ref: p.ref}, e.homeOf(p.treasury, p.payee.address)
		if c := e.oracle.account(home, name.Payee).credits[name]; c != nil && c.undone {
			e.post(&letter{from: p.payer, to: home, slip: &slip.Question{Recall: name, Asked: e.newRef(p.payer)}})
		}
	}
	e.quiesce()
}

// recallOthersPayments has a desk ask for each credit that is not its own, once its payer could have it. Few do by chance.
func (e *economy) recallOthersPayments() {
	e.now += claimPeriod + 2*time.Minute // more than any clock was ahead
	for _, p := range e.payments {
		name, home := slip.Recall{Payer: p.payer.address, Payee: p.payee.address, Ref: p.ref}, e.homeOf(p.treasury, p.payee.address)
		a := e.oracle.account(home, name.Payee)
		c := a.credits[name]
		if c == nil || c.undone || a.open || a.hasClaimed(c) {
			continue
		}
		desks := slices.DeleteFunc(e.staying(p.treasury), func(desk *party) bool { return desk == c.by || desk == p.payee })
		if len(desks) > 0 {
			e.counts["a desk asks for another's due credit"]++
			e.commit(desks[0], &transition{outputs: []*letter{{from: desks[0], to: home, slip: &name, forged: true}}})
		}
	}
	e.quiesce()
}

// recall has a payer take a payment back, or ask what that would come to.
func (e *economy) recall() {
	if len(e.payments) == 0 {
		return
	}
	p := pick(e, e.payments)
	p.payee.used = p.payee.used || p.ref[15] < 16 // its owner has just looked at it
	recall := slip.Recall{Payer: p.payer.address, Payee: p.payee.address, Ref: p.ref}
	switch home := e.homeOf(p.treasury, p.payer.address); {
	case home == nil:
	case e.chance(0.3):
		asker := pick(e, []*party{p.payer, p.payer, p.payer, e.forger})
		e.post(&letter{from: asker, to: e.homeOf(p.treasury, p.payee.address), slip: &slip.Question{Recall: recall, Asked: e.newRef(asker)}})
	case p.payer.closed:
		asker := pick(e, e.where(func(left *party) bool { return left.closed && left.treasury == p.payer.treasury }))
		e.post(&letter{from: asker, to: e.homeOf(p.treasury, p.payee.address), slip: &recall})
	case p.payer.heir != nil:
	case p.payer.treasury == p.treasury:
		e.write(p.payer, step{}, func(d *money.Draft) money.Verdict { return d.Recall(p.payee.address, p.ref) })
	default:
		e.post(&letter{from: p.payer, to: home, slip: &recall})
	}
}

// sweep has a desk sweep some of its debts, or say that it has none.
func (e *economy) sweep(desk *party, count int) {
	if desk.treasury == nil || desk.rests || desk.closed || desk.heir != nil || desk.isTeller() {
		return
	}
	keys := desk.keysOf(ledger.OwedPrefix)
	keys = keys[:min(count, len(keys))]
	e.write(desk, step{}, func(d *money.Draft) money.Verdict {
		if len(keys) == 0 {
			return d.EndSweep()
		}
		return d.Sweep(keys)
	})
}

func (e *economy) fillOrEmptyAMailbox() {
	if full := e.where(func(p *party) bool { return p.full }); len(full) > 2 {
		pick(e, full).full = false
	} else {
		e.somePayee().full = true
	}
}

// archive has each member's standby take over, with none of the lasting records.
func (e *economy) archive() {
	for _, p := range e.parties {
		maps.DeleteFunc(p.register, func(key string, value []byte) bool {
			if money.Lasting(key) {
				p.archive[key] = value
			}
			return money.Lasting(key)
		})
	}
}

func (e *economy) settleSuspense() {
	for _, p := range e.where(func(p *party) bool { return !p.closed && p.heir == nil }) {
		if keys := p.keysOf(money.SuspenseTable); len(keys) > 0 {
			var sum ledger.Sum
			_ = codec.Decode(p.register[keys[0]], &sum) // the rules wrote it
			s := money.Settlement{To: e.somePayee().address, Ref: e.newRef(p), Amount: sum.Lo}
			if slip.Wallet([]byte(keys[0][1:])) == slip.WalletOf(e.bank.address) && !p.isTeller() { // it has settled a part outside
				s.To, s.WrittenOff = e.bank.address, e.rand.Uint64N(3)*sum.Lo/2
				s.Amount -= s.WrittenOff
			}
			payment := &slip.Payment{Payer: p.address, Payee: s.To, Ref: s.Ref, Asset: keys[0][1+len(slip.Wallet{}):], Amount: s.Amount}
			e.write(p, step{settled: payment}, func(d *money.Draft) money.Verdict { return d.Settle(keys[0], s) })
		}
	}
}

func (e *economy) changeMembers() {
	switch {
	case len(e.home.Tellers.Addresses) == 0:
		e.addTellers()
	case e.newcomer.treasury == nil:
		e.join(e.newcomer, e.home)
	case e.home.IsBank(e.shadyBank.address):
		e.amend(e.home, func(r *format.Roster) { r.RemoveBank(e.shadyBank.address) })
	case !e.home.EverBank(e.wallets[3].address) && e.chance(0.3): // while desks that have not heard go on paying it as a wallet
		e.amend(e.home, func(r *format.Roster) { r.AddBank(e.wallets[3].address) })
	}
}

// settle ends the faults, and lets everything arrive.
func (e *economy) settle() {
	e.calm, e.lowDisks = true, false
	e.addTellers()
	if e.newcomer.treasury == nil {
		e.join(e.newcomer, e.home)
	}
	for _, p := range e.parties {
		p.full, p.rests, p.clock = false, false, 0
	}
	if e.Trades {
		e.endTrades()
	}
	e.quiesce()
	for _, in := range e.orders {
		if !e.oracle.answered(in) {
			e.try(in)
		}
	}
	e.quiesce()
	for _, wallet := range e.wallets {
		e.inquire(wallet, e.home)
		e.inquire(wallet, e.abroad)
	}
	e.quiesce()
	e.oracle.checkSettled()
}

func (e *economy) quiesce() {
	var busy []*party
	for range 50 {
		busy = nil
		for _, p := range e.where(e.receives) {
			before := p.number
			if len(e.lettersFor(p))+len(p.keysOf(money.HeldTable)) > 0 {
				e.receive(p)
			}
			if len(p.keysOf(ledger.OwedPrefix)) > 0 {
				e.sweep(p, 1000)
			}
			if p.number > before || p.heir != nil {
				busy = append(busy, p)
			}
			if p.heir != nil {
				e.goOnLeaving(p)
			}
		}
		if busy == nil {
			return
		}
	}
	fail("never quiet", "%v still write", busy)
}
