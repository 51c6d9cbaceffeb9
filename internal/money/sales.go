package money

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
)

// SaleTable is a desk's: the payment of each reference that it has asked for, and a running total for each refund of it.
// A total is a record of its own, so that none is ever rewritten, and a takeover need not read them.
const SaleTable = "Q"

// MaxRefunds is the most that one sale can have.
const MaxRefunds = 100

// A Sale is a request that was paid.
type Sale struct {
	Payer    format.Address
	Ref      slip.Ref
	Asset    string
	Amount   uint64
	Refunded uint64
	Refunds  int
}

// Code implements codec.Value. It leaves out the refunds.
func (s *Sale) Code(c *codec.Coder) {
	s.Payer.Code(c)
	s.Ref.Code(c)
	c.Text(&s.Asset, ledger.MaxAsset)
	codec.Uint(c, &s.Amount)
}

// saleKey holds a Sale, or from 1 on the total after so many refunds.
func saleKey(reference string, refunds int) string {
	digest := sha256.Sum256([]byte(reference))
	return SaleTable + string(append(digest[:16], byte(refunds)))
}

// acceptTransfer is accept for a payment, which may be that of a request. Each reference is credited once.
func (d *Draft) acceptTransfer(note *Note, t *slip.Transfer) slip.Why {
	switch f := d.facts; {
	case f.Recovered && f.OutputKey != f.SignerKey && till.Answers(f.OutputKey, &t.Payment, note.Enclosed):
		return slip.Why{Reason: slip.TurnedDown, Words: "the shop has replaced the key that made the request: ask for a new one"}
	case !f.isColleague(note.Stamp) || !till.Answers(f.SignerKey, &t.Payment, note.Enclosed):
		return d.accept(note, t.Asset, t.Amount)
	}
	key := saleKey(string(note.Enclosed), 0)
	if d.get(key) != nil {
		return slip.Why{Reason: slip.AlreadyPaid}
	}
	why := d.accept(note, t.Asset, t.Amount)
	if why.Reason == slip.None {
		d.put(key, &Sale{Payer: t.Payer, Ref: t.Ref, Asset: t.Asset, Amount: t.Amount})
	}
	return why
}

// Sale returns the payment of a reference, if it has one.
func (d *Draft) Sale(reference string) (sale Sale, paid bool) {
	sale, paid = load[Sale](d, saleKey(reference, 0))
	for paid && sale.Refunds < MaxRefunds {
		total, found := load[ledger.Sum](d, saleKey(reference, sale.Refunds+1))
		if !found {
			break
		}
		sale.Refunded, sale.Refunds = min(total.Lo, sale.Amount), sale.Refunds+1
	}
	return sale, paid
}

// countRefund records a payment that refunds a sale, or returns why it must not be made.
func (d *Draft) countRefund(p *Payment) slip.Reason {
	if p.Refunds == "" {
		return slip.None
	}
	sale, paid := d.Sale(p.Refunds)
	switch {
	case !paid || p.To != sale.Payer || p.Asset != sale.Asset:
		return slip.NoSuchSale
	case p.Amount > sale.Amount-sale.Refunded:
		return slip.OverRefund
	case sale.Refunds == MaxRefunds:
		return slip.ManyRefunds
	}
	d.put(saleKey(p.Refunds, sale.Refunds+1), &ledger.Sum{Lo: sale.Refunded + p.Amount})
	return slip.None
}
