package economy

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
	"noterelay.example/noterelay/internal/money"
)

type saleName struct {
	shop      *party
	reference string
}

// A sale is the oracle's record of a request that was paid.
type sale struct {
	slip.Payment
	refunded uint64
	refunds  []slip.Payment // that have not come back
}

// retail is what only a run with Config.Retail has.
type retail struct {
	requests []*till.Request
	sales    map[saleName]*sale
	limited  allowance // the first desk's
}

func (e *economy) actInRetail() {
	if len(e.home.Tellers.Addresses) > 0 && e.chance(0.3) {
		pick(e, []func(){e.payRequest, e.payRequest, e.payRequest, e.payRequest, e.refund, e.refund, e.control})()
	}
}

// payRequest has a wallet pay a new request or an old one, at times with other terms. Shops use their references again.
func (e *economy) payRequest() {
	if len(e.requests) == 0 || e.chance(0.4) {
		shop, terms := e.home.members[e.rand.IntN(2)], till.Terms{Reference: fmt.Sprint("order ", e.rand.IntN(12))}
		terms.Asset, terms.Amount = e.someAmount()
		ref := till.NewRef(e.signerKey(shop), terms, e.timeAt(shop), time.Minute)
		e.requests = append(e.requests, &till.Request{Shop: shop.address, Ref: ref, Terms: terms})
	}
	r, wallet := pick(e, e.requests), pick(e, e.wallets[:4])
	order := slip.Order{Ref: r.Try(e.rand.IntN(2)), Payee: r.Shop, Asset: r.Asset, Amount: r.Amount, Enclosure: []byte(r.Reference)}
	if e.chance(0.1) {
		order.Amount = 1
	}
	in := &intent{wallet, e.homeOf(e.home, wallet.address), order}
	e.orders = append(e.orders, in)
	e.try(in)
}

// refund has a shop try to pay some of a sale back, at times to the wrong key.
func (e *economy) refund() {
	if len(e.requests) == 0 {
		return
	}
	r := pick(e, e.requests)
	shop := e.byAddress[r.Shop]
	p := money.Payment{To: pick(e, e.wallets).address, Ref: e.newRef(shop), Asset: r.Asset, Amount: 1 + e.rand.Uint64N(r.Amount/2+1), Refunds: r.Reference}
	if s := e.sales[saleName{shop, r.Reference}]; s != nil && e.chance(0.9) {
		p.To = s.Payer
	}
	if e.receives(shop) && shop.heir == nil {
		verdict := e.write(shop, step{batch: []money.Payment{p}}, func(d *money.Draft) money.Verdict { return d.Pay(p) })
		e.counts[fmt.Sprintf("refund %v: %v", verdict.Outcome, verdict.Reason)]++
	}
}

// hasExpired reports an order for a request whose time is up, whatever deadline its wallet gave it.
func (j judge) hasExpired(o *slip.Order) bool {
	expired := till.IsRequest(o.Ref) && j.facts.Now > slip.At((&till.Request{Ref: o.Ref}).Expires())
	if expired && j.facts.Now <= o.Deadline {
		j.e.counts["an order outlasts its request"]++
	}
	return expired
}

// sold judges a transfer that pays a request, and reports whether it rightly went back.
func (j judge) sold(t *slip.Transfer) (sentBack bool) {
	terms := till.Terms{Asset: t.Asset, Amount: t.Amount, Reference: string(t.Enclosure)}
	if j.arrival.note.Stamp.IsBounce() || !j.isColleague(j.arrival.from) || !slices.ContainsFunc(j.e.requests, func(r *till.Request) bool {
		return r.Shop == j.p.address && r.Terms == terms && (t.Ref == r.Try(0) || t.Ref == r.Try(1))
	}) {
		return false
	}
	name := saleName{j.p, terms.Reference}
	switch first := j.e.sales[name]; {
	case j.verdict.Outcome != money.Credited:
		return first != nil && j.verdict.Outcome == money.SentBack
	case first != nil:
		fail("a request paid twice", "%v credits %+v after %+v", j.p, t.Payment, first)
	}
	j.e.sales[name] = &sale{Payment: t.Payment}
	return false
}

// refunded judges a payment that was made as a refund.
func (j judge) refunded(p money.Payment) {
	s := j.e.sales[saleName{j.p, p.Refunds}]
	if s == nil || s.Payer != p.To || s.Asset != p.Asset || s.refunded+p.Amount > s.Amount {
		fail("false refund", "%v pays %+v for %+v", j.p, p, s)
	}
	s.refunded += p.Amount
	s.refunds = append(s.refunds, slip.Payment{Payer: j.p.address, Payee: p.To, Ref: p.Ref, Asset: p.Asset, Amount: p.Amount})
}

func (j judge) refundCameBack(p slip.Payment) {
	for name, s := range j.e.sales {
		if i := slices.Index(s.refunds, p); i >= 0 && name.shop == j.p {
			s.refunded, s.refunds = s.refunded-p.Amount, slices.Delete(s.refunds, i, i+1)
			j.e.counts["a refund comes back"]++
		}
	}
}

// checkSales compares what each shop says of its sales with the oracle's books.
func (e *economy) checkSales() {
	for name, s := range e.sales {
		whole := maps.Clone(name.shop.register)
		maps.Copy(whole, name.shop.archive)
		if got, paid := money.NewDraft(&money.Facts{}, whole, nil).Sale(name.reference); !paid || got.Refunded != s.refunded || got.Refunds != len(s.refunds) {
			fail("wrong sale", "%v says %+v of %+v", name.shop, got, s)
		}
	}
}

// signerKey stands for the output key of a shop's present signer.
func (e *economy) signerKey(p *party) seal.OutputKey {
	key := seal.DeskOutputKey(e.net, p.key)
	if !p.isTeller() {
		key[0] += p.generation
	}
	return key
}
