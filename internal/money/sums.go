package money

import (
	"slices"
	"strings"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

type amount = uint128.Uint128

func amountOf(p *slip.Payment) amount { return uint128.From64(p.Amount) }

func find(b ledger.Balances, asset string) (int, bool) {
	return slices.BinarySearchFunc(b, asset, func(e ledger.Balance, asset string) int { return strings.Compare(e.Asset, asset) })
}

// withBalance sets one balance in place. It lists that only if asked to.
func withBalance(b ledger.Balances, asset string, value amount, listed bool) ledger.Balances {
	switch i, found := find(b, asset); {
	case found && listed:
		b[i].Amount = value
	case found:
		b = slices.Delete(b, i, i+1)
	case listed:
		b = slices.Insert(b, i, ledger.Balance{Asset: asset, Amount: value})
	}
	return b
}

func overflows(a, b amount) bool { return uint128.Max.Sub(a).Cmp(b) < 0 }

// canHold reports whether balances can take an amount, within so many assets.
func canHold(b ledger.Balances, asset string, more amount, assets int) bool {
	return (len(b) < assets || b.Lists(asset)) && !overflows(b.Of(asset), more)
}

func (d *Draft) setBalance(asset string, value amount) {
	old, listed := d.Balances.Of(asset), d.Balances.Lists(asset)
	d.undo = append(d.undo, func() { d.Balances = withBalance(d.Balances, asset, old, listed) })
	d.Balances = withBalance(d.Balances, asset, value, true)
	d.Change += len(asset) + 21 // with its length, and two numbers
}

// credit adds to the chain's balance, if that stays within so many assets.
func (d *Draft) credit(asset string, more amount, assets int) bool {
	if len(d.Balances) >= ledger.MaxAssets && assets == ledger.MaxAssets && !d.Balances.Lists(asset) {
		d.unlistSpent()
	}
	if !canHold(d.Balances, asset, more, assets) {
		return false
	}
	d.setBalance(asset, d.Balances.Of(asset).Add(more))
	if d.facts.Account != nil && d.hasRebooked() {
		d.collectOwn(asset)
	}
	return true
}

// unlistSpent makes room in a member's full list. That takes a checkpoint, which low disks would refuse.
func (d *Draft) unlistSpent() {
	kept := slices.DeleteFunc(slices.Clone(d.Balances), func(b ledger.Balance) bool { return b.Amount.IsZero() })
	if d.facts.Account == nil || d.facts.LowDisks || len(kept) == len(d.Balances) {
		return
	}
	all := d.Balances
	d.undo = append(d.undo, func() { d.Balances = all })
	d.Balances, d.Unlists = kept, true
	d.Change += len(codec.Encode(&kept))
}

func (d *Draft) debit(asset string, less amount) bool {
	held := d.Balances.Of(asset)
	if held.Cmp(less) < 0 {
		return false
	}
	d.setBalance(asset, held.Sub(less))
	return true
}

func (d *Draft) sum(key string) amount {
	sum, _ := load[ledger.Sum](d, key)
	return amount(sum)
}

func (d *Draft) setSum(key string, sum amount) {
	if sum.IsZero() {
		d.set(key, nil)
	} else {
		d.put(key, (*ledger.Sum)(&sum))
	}
}

// add adds to a record's sum. That stops at its limit, which takes 2⁶⁴ payments or a desk's altered software.
func (d *Draft) add(key string, more amount) {
	if sum := d.sum(key); overflows(sum, more) {
		d.setSum(key, uint128.Max)
	} else {
		d.setSum(key, sum.Add(more))
	}
	d.dropSent(key)
}

// take takes from a record's sum, if that is enough.
func (d *Draft) take(key string, less amount) bool {
	sum := d.sum(key)
	if sum.Cmp(less) < 0 {
		return false
	}
	d.setSum(key, sum.Sub(less))
	return true
}

// suspend keeps money that can be neither credited nor sent back.
func (d *Draft) suspend(owner slip.Wallet, asset string, sum amount, reason slip.Reason) Verdict {
	d.add(SuspenseKey(owner, asset), sum)
	return because(Suspended, reason)
}

// holding reads a record whose key is a table's letter, an owner and an asset.
// It is not ok if the record is gone, or is one that only a thief could have written.
func (d *Draft) holding(key string) (h slip.Holding, ok bool) {
	const assetAt = 1 + len(slip.Wallet{})
	if len(key) <= assetAt {
		return h, false
	}
	d.dropSent(key) // since the caller may have added to it
	h = slip.Holding{Owner: slip.Wallet([]byte(key[1:])), Asset: key[assetAt:], Amount: ledger.Sum(d.sum(key))}
	return h, h.Amount != ledger.Sum{} && ledger.CheckAsset(h.Asset, 1) == nil
}
