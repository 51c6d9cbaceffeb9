package money

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// Before there were tellers, a wallet counted what desks owed it in its own balance, and recorded each desk's share.

// A Due is a share that its desk is not known to have swept. It is only shown, as money on its way.
type Due struct {
	Desk   format.Address
	Asset  string
	Amount ledger.Sum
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
// The share of a desk that was abandoned stays.
func (d *Draft) Convert(asset string) Verdict {
	return d.step(paymentRoom, func() Verdict {
		backing, _ := load[ledger.Backing](d, ledger.BackingKey(asset))
		shares, _ := load[ledger.Excess](d, ledger.ExcessKey(asset))
		for _, share := range backing {
			shares = append(shares, ledger.ExcessShare{Desk: share.Desk, Amount: ledger.Sum{Lo: share.Amount}})
		}
		d.changeDues(func(all dues) dues {
			for _, share := range shares {
				if debtor, stays := d.debtorFor(share.Desk); stays {
					d.debitAtMost(asset, amount(share.Amount))
					all = append(all, Due{debtor, asset, share.Amount})
				}
			}
			return all[:min(len(all), maxDues)]
		})
		for _, key := range []string{ledger.BackingKey(asset), ledger.ExcessKey(asset), ledger.OverlapKey(asset)} {
			if d.get(key) != nil {
				d.set(key, nil)
			}
		}
		return Verdict{}
	})
}

// Dues returns a wallet's dues, each under the desk that has that debt now. Name those desks in an Inquiry.
func (d *Draft) Dues() (standing []Due, _ Verdict) {
	verdict := d.step(paymentRoom, func() Verdict {
		d.changeDues(func(all dues) dues {
			for _, due := range all {
				if debtor, stays := d.debtorFor(due.Desk); stays {
					standing = append(standing, Due{debtor, due.Asset, due.Amount})
				}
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
		d.put(DuesKey, &after)
	}
}

// debtorFor returns a desk, or its last heir, and whether that one is open.
func (d *Draft) debtorFor(desk format.Address) (format.Address, bool) {
	line := d.ask(Need{Question: Heirs, Desk: desk})
	return line.last(desk), line.Yes
}

func (d *Draft) debitAtMost(asset string, less amount) {
	if !d.debit(asset, less) && d.Balances.Lists(asset) {
		d.setBalance(asset, amount{})
	}
}
