package money

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// spendingKey holds the spending of a desk that has limits. With a payer's name after it, it holds that of the day which that payer last left.
const spendingKey = "D"

// LimitsKey holds the limits that bind every writer of a desk's key.
const LimitsKey = "Dl"

const (
	msPerDay = 24 * 3600 * 1000
	// A standby's clock may be this much slower, and must not begin a day again.
	maxSkewMs = 3600 * 1000
)

// A spending is what a payer has paid on one day while it had limits. What comes back is not taken off.
type spending struct {
	day  uint64
	sums ledger.Balances
}

func (s *spending) Code(c *codec.Coder) {
	codec.Uint(c, &s.day)
	s.sums.Code(c)
}

// turnDay moves a payer's spending to the clock's day. The clock may be wrong, or have been, so the day that it leaves
// is kept, and goes on if the clock comes back to it. A clock that goes back also takes the later day's sums along.
func (d *Draft) turnDay(s *spending, payer slip.Wallet) {
	now := uint64(d.facts.Now)
	today := now / msPerDay
	if turns := today > s.day || (now+maxSkewMs)/msPerDay < s.day; !turns {
		return
	}
	turned, key := spending{day: today}, spendingKey+string(payer[:])
	left, _ := load[spending](d, key)
	if today < s.day {
		turned.sums = slices.Clone(s.sums)
	}
	if today == left.day {
		for _, sum := range left.sums {
			turned.sums = withBalance(turned.sums, sum.Asset, sum.Amount.AddWrap(turned.sums.Of(sum.Asset)), true)
		}
	}
	if len(s.sums) > 0 {
		d.put(key, s)
	}
	*s = turned
}

// add counts some payments, or returns why the limits forbid them.
func (s *spending) add(limits []slip.Limit, asset string, largest uint64, total amount) slip.Reason {
	i := slices.IndexFunc(limits, func(l slip.Limit) bool { return l.Asset == asset })
	total = total.AddWrap(s.sums.Of(asset)) // only a thief's record could wrap
	switch {
	case i < 0:
		return slip.BarredAsset
	case largest > limits[i].Payment:
		return slip.OverPaymentLimit
	case limits[i].Day != slip.Unlimited && total.Cmp64(limits[i].Day) > 0:
		return slip.OverDailyLimit
	}
	s.sums = withBalance(s.sums, asset, total, true)
	return slip.None
}

// Spend counts payments of this key's against Facts.Limits, or returns why those forbid them. Pay calls it.
func (d *Draft) Spend(asset string, largest uint64, total ledger.Sum) slip.Reason {
	if len(d.facts.Limits) == 0 {
		return slip.None
	}
	spent, _ := load[spending](d, spendingKey)
	d.turnDay(&spent, slip.WalletOf(d.facts.Self))
	reason := spent.add(d.facts.Limits, asset, largest, amount(total))
	if reason == slip.None {
		d.put(spendingKey, &spent)
	}
	return reason
}

// allow counts an order against the account's controls, or returns why those forbid it.
func (d *Draft) allow(a *account, o *slip.Order) slip.Reason {
	if a.Controls.Frozen {
		return slip.Frozen
	}
	if len(a.Controls.Limits) == 0 {
		return slip.None
	}
	d.turnDay(&a.spent, a.wallet)
	return a.spent.add(a.Controls.Limits, o.Asset, o.Amount, amount{Lo: o.Amount})
}

// ControlTag proves that a sender has the teller's Facts.SignerKey.
func ControlTag(key [32]byte, from format.Address, c slip.Control) format.Hash {
	c.Tag = format.Hash(from)
	mac := hmac.New(sha256.New, key[:])
	mac.Write(codec.Append([]byte("noterelay control"), &c))
	return format.Hash(mac.Sum(nil))
}

// control sets a wallet's controls. Notes come in any order, so each names the version that it makes: a late thaw cannot undo a freeze.
func (d *Draft) control(from format.Address, c *slip.Control) Verdict {
	tag := ControlTag(d.facts.SignerKey, from, *c)
	if !d.facts.keeps(slip.WalletOf(c.Wallet)) || !hmac.Equal(c.Tag[:], tag[:]) {
		return because(Read, slip.Misrouted)
	}
	a, answer := d.account(slip.WalletOf(c.Wallet)), slip.ControlsSet
	switch now := a.Controls; {
	case c.Version == now.Version+1:
		a.Controls = c.Controls
		d.put(AccountKey(a.wallet), &a.Account)
	case c.Version == now.Version && c.Freezes() && !now.Frozen: // a freeze stands beside its rival, whose limits it has not seen
		a.Controls.Frozen = true
		a.Controls.Version++ // or a change by someone who had seen only the rival would thaw it
		d.put(AccountKey(a.wallet), &a.Account)
	}
	if now := a.Controls; c.Version != now.Version || c.Frozen != now.Frozen || !slices.Equal(c.Limits, now.Limits) {
		answer = slip.ControlsChanged
	}
	if !d.facts.Full(from) {
		d.send(from, &slip.Denial{Recall: slip.Recall{Payer: from, Payee: c.Wallet, Ref: c.Ref}, Reason: answer})
	}
	return because(Read, answer)
}
