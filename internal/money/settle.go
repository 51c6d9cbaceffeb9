package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Settlement is what a person has decided about some of the money under a key of the SuspenseTable.
type Settlement struct {
	To     format.Address // a key's own address stands for its balance
	Ref    slip.Ref       // which must be new, unless a recovery has lost the same settlement
	Amount uint64
	// WrittenOff is a further amount, which a bank has settled outside: its owner, or a removed one that returned it. It counts as paid out.
	WrittenOff uint64
}

// WrittenOffKey holds those amounts, since the bank may still return the earlier payments.
func WrittenOffKey(bank slip.Wallet, asset string) string { return PayoutKey(bank, bank, asset) }

// Settle takes money out of suspense.
func (d *Draft) Settle(key string, s Settlement) Verdict {
	return d.whole(func() slip.Reason {
		held, ok := d.holding(key)
		if !ok || key[:1] != SuspenseTable || !d.take(key, amount{Lo: s.Amount}) || !d.take(key, amount{Lo: s.WrittenOff}) {
			return slip.LowBalance
		}
		if bank := d.facts.bankOf(held.Owner); bank == (format.Address{}) || s.WrittenOff == 0 {
			if !d.settleDisputes(key, held.Asset, amount{Lo: s.WrittenOff}) {
				return slip.LowBalance
			}
		} else {
			d.settleDisputes(key, held.Asset, amount{})
			d.add(WrittenOffKey(held.Owner, held.Asset), amount{Lo: s.WrittenOff})
			d.flow(PaidOut, bank, 0, held.Asset, amount{Lo: s.WrittenOff})
		}
		p := slip.Payment{Payer: d.facts.Self, Payee: s.To, Ref: s.Ref, Asset: held.Asset, Amount: s.Amount}
		switch keeps := s.To == d.facts.Self && !d.facts.isTeller(); {
		case s.Amount == 0, keeps && d.credit(p.Asset, amountOf(&p), ledger.MaxAssets):
			return slip.None
		case keeps:
			return slip.ManyAssets
		case d.facts.Account != nil: // all that a lone key has is its own
			d.put(settledKey(s.Ref), &held.Owner)
		}
		if reason, survived := d.settleSurvivor(&p); survived {
			return reason
		}
		if reason := d.Spend(p.Asset, p.Amount, ledger.Sum{Lo: p.Amount}); reason != slip.None {
			return reason
		}
		return d.forward(&slip.Transfer{Payment: p}, false)
	})
}

// MayOwe is Refused unless a key is paid as a wallet, so that a new debt to it would reach its account. It changes nothing.
func (d *Draft) MayOwe(key format.Address) Verdict {
	return d.whole(func() slip.Reason {
		if to, _, reason := d.route(key); reason == slip.NoTellers || reason == slip.None && to != key {
			return slip.None
		}
		return slip.Misrouted
	})
}
