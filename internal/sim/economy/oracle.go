package economy

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A pot is one asset of one treasury.
type pot struct {
	treasury *treasury
	asset    string
}

// A worth is money of a pot.
type worth struct {
	treasury *treasury
	asset    string
	amount   int64
}

// A sums is an amount for each asset, with none that is 0.
type sums map[string]int64

func (s sums) add(asset string, amount int64) {
	s[asset] += amount
	if s[asset] == 0 {
		delete(s, asset)
	}
}

func sumsOf(balances ledger.Balances) sums {
	s := sums{}
	for _, b := range balances {
		s.add(b.Asset, int64(b.Amount.Lo))
	}
	return s
}

// A flow is what one payer has paid to one key outside. A lone payer has no treasury.
type flow struct {
	pot
	payer, payee format.Address
}

// The oracle keeps books of its own, from what was consumed and the verdicts on it. The chains must agree with those.
type oracle struct {
	tradeBooks
	closed            map[closedRef]string // with what closed it
	e                 *economy
	deposits, payouts map[pot]int64
	out               map[flow]int64
	own               map[*party]sums
	accounts          map[accountName]*account
	unswept           map[[2]*party][]*letter // the sweeps that a desk has sent a teller, and that one has not consumed
	firstEnd          map[[2]*party]*letter   // the first that had a total
	seen              map[seenName]uint64     // the number of a wallet's view
	toShadyBank       []*letter               // the home treasury's payouts
	settlements       map[slip.Ref]*party     // who made each payment out of suspense
	abandoned         bool                    // so that some money may rightly be lost
}

func newOracle(e *economy) *oracle {
	return &oracle{
		closed:     map[closedRef]string{},
		tradeBooks: tradeBooks{listed: map[[2]*party][]*letter{}, meant: map[slip.Ref]deal{}},
		e:          e, deposits: map[pot]int64{}, payouts: map[pot]int64{}, out: map[flow]int64{},
		own: map[*party]sums{}, accounts: map[accountName]*account{}, settlements: map[slip.Ref]*party{},
		unswept: map[[2]*party][]*letter{}, firstEnd: map[[2]*party]*letter{}, seen: map[seenName]uint64{},
	}
}

func (o *oracle) balanceOf(p *party) sums {
	if o.own[p] == nil {
		o.own[p] = sums{}
	}
	return o.own[p]
}

func (o *oracle) paidOut(by *party, payer, payee format.Address, asset string, amount uint64) {
	o.out[flow{pot{by.treasury, asset}, payer, payee}] += int64(amount)
	o.payouts[pot{by.treasury, asset}] += int64(amount)
}

// committed judges a transition that the rules made.
func (o *oracle) committed(p *party, t *transition) {
	for _, s := range t.steps {
		j := judge{o, p, t.facts, s}
		j.checkClosed()
		for _, l := range s.outputs {
			j.sent(l)
		}
		if s.arrival != nil {
			o.e.counts[describe(s)]++
			j.booked()
		} else if s.vacated != nil {
			j.vacatedAccount()
		} else if s.verdict.Outcome == money.Paid {
			j.began()
		}
		if s.tidied != nil {
			j.endOffers(s.tidied, false)
		}
		j.checkLegs()
	}
	o.heedEndings(p, t)
	if p.isTeller() {
		o.checkAccounts(p)
		if o.e.Passes {
			o.checkOrder(p, t)
		}
	} else if got := sumsOf(p.balances); !maps.Equal(got, o.balanceOf(p)) {
		fail("wrong balance", "%v has %v, and should have %v", p, got, o.balanceOf(p))
	}
	if p.treasury != nil {
		o.checkConserved(p.treasury)
	} else {
		o.checkViews(p, false)
	}
}

// describe names what a step came to, for the counts.
func describe(s step) string {
	kind := strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", s.arrival.slip), "*slip."))
	switch {
	case s.arrival.plain != nil && s.arrival.stamp == nil:
		kind = "deposit"
	case s.arrival.plain != nil:
		kind = "earlier note"
	}
	if stamp := s.arrival.note.Stamp; stamp.Inherited() {
		kind = "inherited " + kind
	} else if stamp.IsBounce() {
		kind = "bounced " + kind
	}
	return strings.TrimSuffix(fmt.Sprintf("%s %v: %v", kind, s.verdict.Outcome, s.verdict.Reason), ": ")
}

// worthOf returns the money of its own treasury that a member's output carries to another member.
func worthOf(from, to *party, s slip.Slip) (all []worth) {
	t := from.treasury
	add := func(asset string, amount uint64) { all = append(all, worth{t, asset, int64(amount)}) }
	if t == nil || to == nil || to.treasury != t {
		return nil
	}
	switch s := s.(type) {
	case *slip.Transfer:
		add(s.Asset, s.Amount)
	case slip.Deal:
		add(s.Order().Asset, s.Order().Amount)
	case *slip.Return:
		if s.Treasury == t.id {
			add(s.Asset, s.Amount)
		}
	case *slip.Sweep:
		for _, debt := range s.Debts {
			add(debt.Asset, debt.Amount.Lo)
		}
	case *slip.Estate:
		for _, b := range s.Balances {
			add(b.Asset, b.Amount.Lo)
		}
		for _, held := range s.Suspense {
			add(held.Asset, held.Amount.Lo)
		}
		for _, paid := range s.Payouts {
			if asset, is := writtenOff(ledger.PaidOutPrefix + paid.Key); is {
				add(asset, paid.Sum.Lo)
			}
		}
		for _, debt := range s.Debts {
			if t.owes(debt.Owner) {
				add(debt.Asset, debt.Amount.Lo)
			}
		}
	}
	return all
}

// owes reports whether a debt to a key is money. One to an elder is void.
func (t *treasury) owes(w slip.Wallet) bool {
	return !slices.ContainsFunc(t.members, func(p *party) bool { return p.elder && slip.WalletOf(p.address) == w })
}

// writtenOff returns the asset of a desk's record of what a person called settled with a bank. Only that may take an earlier debt out of the books.
func writtenOff(key string) (asset string, is bool) {
	if len(key) <= len(slip.Wallet{}) {
		return "", false
	}
	return strings.CutPrefix(key, money.WrittenOffKey(slip.Wallet([]byte(key[1:])), ""))
}

// checkConserved holds a treasury to: balances + debts + in flight + suspense + written off = deposits − payouts.
func (o *oracle) checkConserved(t *treasury) {
	have := sums{}
	for _, l := range o.e.moving {
		for _, w := range l.worth {
			if w.treasury == t {
				have.add(w.asset, w.amount)
			}
		}
	}
	for _, p := range t.members {
		for _, b := range p.balances {
			have.add(b.Asset, int64(b.Amount.Lo))
		}
		for key, value := range p.register {
			for _, w := range o.worthOfRecord(p, key, value) {
				have.add(w.asset, w.amount)
			}
		}
	}
	for _, asset := range assets {
		if want := o.deposits[pot{t, asset}] - o.payouts[pot{t, asset}]; have[asset] != want {
			fail("money made or lost", "%s has %d %s, and its deposits less its payouts are %d", t.Name, have[asset], asset, want)
		}
	}
}

func (o *oracle) worthOfRecord(p *party, key string, value []byte) []worth {
	const assetAt = 1 + len(slip.Wallet{})
	switch table := key[:1]; table {
	case money.HeldTable:
		var held money.Held
		if codec.Decode(value, &held) == nil {
			return worthOf(p, o.e.byAddress[held.To], held.Slip)
		}
	case ledger.PaidOutPrefix:
		var sum ledger.Sum
		if asset, is := writtenOff(key); is && !p.isTeller() && codec.Decode(value, &sum) == nil {
			return []worth{{p.treasury, asset, int64(sum.Lo)}}
		}
	case money.SuspenseTable, ledger.OwedPrefix:
		var sum ledger.Sum
		if len(key) > assetAt && codec.Decode(value, &sum) == nil && (table == money.SuspenseTable || p.treasury.owes(slip.Wallet([]byte(key[1:])))) {
			return []worth{{p.treasury, key[assetAt:], int64(sum.Lo)}}
		}
	}
	return nil
}

// checkSettled holds once all is quiet.
func (o *oracle) checkSettled() {
	e := o.e
	for _, l := range e.moving {
		if at, _ := placeOf(l); at != nil && e.receives(at) || len(l.worth) > 0 && !o.abandoned {
			fail("stuck", "%v is with %v", l, at)
		}
	}
	for _, p := range e.where(e.receives) {
		if left := p.keysOf(money.HeldTable, ledger.OwedPrefix); len(left) > 0 {
			fail("stuck", "%v still has %q", p, left)
		}
	}
	for _, desk := range e.abroad.members {
		if a := o.account(e.homeOf(e.home, desk.address), desk.address); !a.open && len(a.swept) > 0 && !o.abandoned {
			fail("stuck", "%v was swept to %v, which never orders", a.swept, desk)
		}
	}
	for name, a := range o.accounts {
		if len(a.untold) > 0 && e.receives(name.teller) {
			fail("not told", "%v never tells %v of %v", name.teller, a.holder, a.untold)
		}
	}
	for _, in := range e.orders {
		if in.teller.keeps(in.wallet.address) && !o.answered(in) {
			fail("in doubt for ever", "%v's order %v", in.wallet, in.order.Ref)
		}
	}
	for _, wallet := range e.wallets {
		for _, key := range append([]*party{wallet}, wallet.keys...) {
			o.checkViews(key, true)
		}
	}
}
