package money

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// Before there were tellers, a wallet counted what desks owed it in its own balance, and recorded each desk's share.

// A Due is a share that its desk is not known to have swept. It is only shown, apart from the balance.
type Due struct {
	Desk   format.Address
	Asset  string
	Amount ledger.Sum
	// Abandoned says that the desk has left with no heir. Unless it had swept this, the money will not come.
	Abandoned bool
}

type dues []Due

// DuesKey holds a wallet's dues, while it has any.
const DuesKey = "O"

const maxDues = 256 // any more are not shown

func (l *dues) Code(c *codec.Coder) {
	codec.Each(c, (*[]Due)(l), maxDues, func(c *codec.Coder, due *Due) {
		due.Desk.Code(c)
		c.Text(&due.Asset, ledger.MaxAsset)
		due.Amount.Code(c)
	})
}

// Convert takes a wallet's shares of an asset out of its own balance, since that money moves to its home.
// No desk takes it from there, whether or not the one that owes it will ever sweep.
func (d *Draft) Convert(asset string) Verdict {
	return d.step(paymentRoom, func() Verdict {
		shares, sum, unsure := d.sharesOf(asset)
		if len(shares) > 0 {
			d.lowerOwn(asset, sum, unsure)
			d.set(RecountedKey, []byte{1})
		}
		d.changeDues(func(all dues) dues {
			for _, share := range shares {
				debtor, _ := d.debtorFor(share.Desk)
				all = append(all, Due{Desk: debtor, Asset: asset, Amount: share.Amount})
			}
			return all
		})
		for _, key := range []string{ledger.BackingKey(asset), ledger.ExcessKey(asset), ledger.OverlapKey(asset)} {
			if d.get(key) != nil {
				d.set(key, nil)
			}
		}
		return Verdict{}
	})
}

// sharesOf also returns their sum, and the part of that which a carry-over may have counted twice.
func (d *Draft) sharesOf(asset string) (shares ledger.Excess, sum, unsure amount) {
	backing, _ := load[ledger.Backing](d, ledger.BackingKey(asset))
	overlaps, _ := load[ledger.Backing](d, ledger.OverlapKey(asset))
	shares, _ = load[ledger.Excess](d, ledger.ExcessKey(asset))
	for _, share := range backing {
		shares = append(shares, ledger.ExcessShare{Desk: share.Desk, Amount: ledger.Sum{Lo: share.Amount}})
	}
	for _, share := range shares {
		sum = sum.AddWrap(amount(share.Amount))
	}
	for _, overlap := range overlaps {
		unsure = unsure.Add64(overlap.Amount)
	}
	return shares, sum, unsure
}

// Dues returns a wallet's dues, each under the desk that has that debt now. Name those desks in an Inquiry.
func (d *Draft) Dues() (standing []Due, _ Verdict) {
	verdict := d.step(paymentRoom, func() Verdict {
		d.changeDues(func(all dues) dues {
			for _, due := range all {
				debtor, stays := d.debtorFor(due.Desk)
				standing = append(standing, Due{debtor, due.Asset, due.Amount, !stays})
			}
			return standing
		})
		return Verdict{}
	})
	return standing, verdict
}

// strikeDues forgets the dues that an advice shows to be swept.
func (d *Draft) strikeDues(a *slip.Advice) {
	if a.Event != slip.Swept && len(a.Desks) == 0 {
		return
	}
	d.changeDues(func(all dues) dues {
		return slices.DeleteFunc(all, func(due Due) bool {
			return slices.Contains(a.Desks, due.Desk) || a.Event == slip.Swept && a.Party == due.Desk && a.Asset == due.Asset
		})
	})
}

func (d *Draft) changeDues(change func(dues) dues) {
	before, _ := load[dues](d, DuesKey)
	switch after := change(slices.Clone(before)); {
	case slices.Equal(before, after):
	case len(after) == 0:
		d.set(DuesKey, nil)
	default:
		d.put(DuesKey, new(after[:min(len(after), maxDues)]))
	}
}

// debtorFor returns a desk, or its last heir, and whether that one is open.
func (d *Draft) debtorFor(desk format.Address) (format.Address, bool) {
	line := d.ask(Need{Question: Heirs, Desk: desk})
	return line.last(desk), line.Yes
}
