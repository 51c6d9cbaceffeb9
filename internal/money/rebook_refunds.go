package money

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A survivor does not say whether it was a refund. So it counts against each sale that it may have refunded:
// the one that the payer's folder names, or else its payee's, or else every wallet's.

const possibleRefundPrefix = ReconciledKey + "q" // a possibleRefund for each of those, and each asset

// A possibleRefund is the sum of such survivors.
type possibleRefund struct {
	sum    ledger.Sum
	before slip.Time // a sale that was requested later is none of theirs
}

func (r *possibleRefund) Code(c *codec.Coder) {
	r.sum.Code(c)
	codec.Uint(c, &r.before)
}

// possibleRefundKey takes a sale's name, a wallet, or zeros for every wallet.
func possibleRefundKey(of [16]byte, asset string) string {
	return possibleRefundPrefix + string(of[:]) + asset
}

func (d *Draft) notePossibleRefund(s *Survivor) {
	if !d.facts.Account.IsTeller(s.Mailbox) || s.Refunds != nil && *s.Refunds == "" { // only wallets pay requests
		return
	}
	key := possibleRefundKey(slip.WalletOf(s.Payee), s.Asset)
	if s.Refunds != nil {
		key = possibleRefundKey(nameOf(*s.Refunds), s.Asset)
	}
	sofar, _ := load[possibleRefund](d, key)
	d.put(key, &possibleRefund{ledger.Sum(amount(sofar.sum).AddWrap64(s.Amount)), d.facts.Now})
}

// possibleRefunds returns how much of what is left of a sale survivors may have refunded.
func (d *Draft) possibleRefunds(name saleName, sale *Sale) (sum uint64) {
	if !d.hasRebooked() {
		return 0
	}
	for _, of := range [][16]byte{name, slip.WalletOf(sale.Payer), {}} {
		if r, _ := load[possibleRefund](d, possibleRefundKey(of, sale.Asset)); sale.Ref.Time() <= r.before {
			sum += lesser(amount(r.sum), amount{Lo: sale.Amount - sale.Refunded - sum}).Lo
		}
	}
	return sum
}
