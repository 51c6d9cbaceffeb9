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
	// AtMost says that Refunded may count a refund which has come back. The fifth release could not tell, and the sixth did not mark its totals.
	// After a recovery it also counts each rebooked payment that may have been a refund.
	AtMost bool
}

// Code implements codec.Value. It leaves out the refunds.
func (s *Sale) Code(c *codec.Coder) {
	s.Payer.Code(c)
	s.Ref.Code(c)
	c.Text(&s.Asset, ledger.MaxAsset)
	codec.Uint(c, &s.Amount)
}

// A saleName stands for a reference.
type saleName [16]byte

func nameOf(reference string) saleName {
	digest := sha256.Sum256([]byte(reference))
	return saleName(digest[:])
}

// key holds a Sale, or from 1 on its total after so many refunds, and returns of those.
func (n saleName) key(totals int) string { return SaleTable + string(append(n[:], byte(totals))) }

// A refundTotal is what is refunded of a sale.
type refundTotal struct {
	sum   ledger.Sum
	exact bool // earlier releases' totals end before this
}

func (t *refundTotal) Code(c *codec.Coder) {
	t.sum.Code(c)
	if t.exact || c.More() {
		c.Bool(&t.exact)
	}
}

// A refund says which sale a payment was counted for.
type refund struct {
	sale   saleName
	amount uint64
}

func (r *refund) Code(c *codec.Coder) {
	c.Fixed(r.sale[:])
	codec.Uint(c, &r.amount)
}

// refundKeys returns the keys of a refund, and of the mark that it has come back. No total's ends so.
func refundKeys(ref slip.Ref) (made, back string) {
	return saleName(ref).key(255), saleName(ref).key(254)
}

// acceptTransfer is accept for a payment, which may be that of a request. Each reference is credited once.
func (d *Draft) acceptTransfer(note *Note, t *slip.Transfer) slip.Why {
	f := d.facts
	asked := till.Answers(f.SignerKey, &t.Payment, note.Enclosed)
	// Only a wallet's Ref shows that it is a request's. This key cannot check the tags of those before it.
	switch fromWallet := f.isColleague(note.Stamp) && f.Account.IsTeller(note.From) && t.Payer != note.From; {
	case !asked && fromWallet && f.OutputKey != f.SignerKey && till.IsRequest(t.Ref):
		return slip.Why{Reason: slip.TurnedDown, Words: "the shop has replaced the key that made the request: ask for a new one"}
	case !f.isColleague(note.Stamp) || !asked:
		return d.accept(note, t.Asset, t.Amount)
	}
	key := nameOf(string(note.Enclosed)).key(0)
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
func (d *Draft) Sale(reference string) (_ Sale, paid bool) {
	sale, paid := d.sale(nameOf(reference))
	if more := d.possibleRefunds(nameOf(reference), &sale.Sale); more > 0 {
		sale.Refunded, sale.AtMost = sale.Refunded+more, true
	}
	return sale.Sale, paid
}

// A tallied is a Sale, with how many totals it has, and how many refunds were ever made of it.
type tallied struct {
	Sale
	totals, made int
}

func (d *Draft) sale(name saleName) (sale tallied, paid bool) {
	sale.Sale, paid = load[Sale](d, name.key(0))
	for paid && sale.totals < 2*MaxRefunds {
		next, found := load[refundTotal](d, name.key(sale.totals+1))
		if !found {
			break
		}
		if next.sum.Lo < sale.Refunded {
			sale.Refunds--
		} else {
			sale.Refunds, sale.made = sale.Refunds+1, sale.made+1
		}
		sale.Refunded, sale.totals = min(next.sum.Lo, sale.Amount), sale.totals+1
		sale.AtMost = !next.exact && sale.Refunded > 0
	}
	return sale, paid
}

// countRefund records a payment that refunds a sale, or returns why it must not be made.
func (d *Draft) countRefund(p *Payment) slip.Reason {
	if p.Refunds == "" {
		return slip.None
	}
	sale, paid := d.sale(nameOf(p.Refunds))
	switch {
	case !paid || p.To != sale.Payer || p.Asset != sale.Asset:
		return slip.NoSuchSale
	case p.Amount > sale.Amount-sale.Refunded-d.possibleRefunds(nameOf(p.Refunds), &sale.Sale):
		return slip.OverRefund
	case sale.made >= MaxRefunds:
		return slip.ManyRefunds
	}
	made, _ := refundKeys(p.Ref)
	d.put(made, &refund{nameOf(p.Refunds), p.Amount})
	d.put(nameOf(p.Refunds).key(sale.totals+1), &refundTotal{ledger.Sum{Lo: sale.Refunded + p.Amount}, !sale.AtMost})
	return slip.None
}

// undoRefund takes a payment that has come back off its sale's total, if it was a refund.
func (d *Draft) undoRefund(r *slip.Return) {
	if f := d.facts; f.Account == nil || f.isTeller() || r.Payer != f.Self {
		return
	}
	made, back := refundKeys(r.Ref)
	counted, found := load[refund](d, made)
	if !found || counted.amount != r.Amount || d.get(back) != nil {
		return
	}
	if sale, _ := d.sale(counted.sale); sale.Payer == r.Payee && sale.Asset == r.Asset && sale.Refunded >= r.Amount {
		d.set(back, []byte{1})
		d.put(counted.sale.key(sale.totals+1), &refundTotal{ledger.Sum{Lo: sale.Refunded - r.Amount}, !sale.AtMost})
	}
}
