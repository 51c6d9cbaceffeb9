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

// spendingKey holds the spending of a desk that has limits.
const spendingKey = "D"

// LimitsKey holds the limits that bind every writer of a desk's key.
const LimitsKey = "Dl"

const (
	msPerDay = 24 * 3600 * 1000
	// Two writers' readings of the time may differ by less than this.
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

// turnDay begins a new day's spending once that day has come. A day that is yet to come was a wrong clock's, and would
// never end. Its payments may be today's, so they go on counting until today is over.
func (s *spending) turnDay(now slip.Time) {
	if today := uint64(now) / msPerDay; today > s.day {
		*s = spending{day: today}
	} else if uint64(now+maxSkewMs)/msPerDay < s.day {
		s.day = today
	}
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

// count adds a rebooked payment, which no limit can refuse. Its day is lost, so it counts as today's.
func (s *spending) count(now slip.Time, asset string, sum uint64) {
	s.turnDay(now)
	s.sums = withBalance(s.sums, asset, s.sums.Of(asset).AddWrap64(sum), true)
}

func (a *account) countSpent(now slip.Time, asset string, sum uint64) {
	if limitsAsset(a.Controls.Limits, asset) {
		a.spent.count(now, asset, sum)
	}
}

func (d *Draft) countSpent(asset string, sum uint64) {
	if limitsAsset(d.facts.Limits, asset) {
		today, _ := load[spending](d, spendingKey)
		today.count(d.facts.Now, asset, sum)
		d.put(spendingKey, &today)
	}
}

func limitsAsset(limits []slip.Limit, asset string) bool {
	return slices.ContainsFunc(limits, func(l slip.Limit) bool { return l.Asset == asset })
}

// Spend counts payments of this key's against Facts.Limits, or returns why those forbid them. Pay calls it.
func (d *Draft) Spend(asset string, largest uint64, total ledger.Sum) slip.Reason {
	if len(d.facts.Limits) == 0 {
		return slip.None
	}
	spent, _ := load[spending](d, spendingKey)
	spent.turnDay(d.facts.Now)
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
	a.spent.turnDay(d.facts.Now)
	return a.spent.add(a.Controls.Limits, o.Asset, o.Amount, amount{Lo: o.Amount})
}

// ControlTag proves that a sender has the teller's Facts.SignerKey.
func ControlTag(key [32]byte, from format.Address, c slip.Control) format.Hash {
	c.Tag = format.Hash(from)
	mac := hmac.New(sha256.New, key[:])
	mac.Write(codec.Append([]byte("noterelay control"), &c))
	return format.Hash(mac.Sum(nil))
}

// isTagged reports a control of one of this teller's wallets, whose sender has a key.
func (d *Draft) isTagged(key [32]byte, from format.Address, c *slip.Control) bool {
	tag := ControlTag(key, from, *c)
	return d.facts.keeps(slip.WalletOf(c.Wallet)) && hmac.Equal(c.Tag[:], tag[:])
}

// control books a Control from whoever has the teller's own key.
func (d *Draft) control(from format.Address, c *slip.Control) Verdict {
	if !d.isTagged(d.facts.SignerKey, from, c) {
		return because(Read, slip.Misrouted)
	}
	return d.answerControl(from, c, d.setControls(c))
}

func (d *Draft) answerControl(from format.Address, c *slip.Control, answer slip.Reason) Verdict {
	if !d.facts.Full(from) {
		d.send(from, &slip.Denial{Recall: slip.Recall{Payer: from, Payee: c.Wallet, Ref: c.Ref}, Reason: answer})
	}
	return because(Read, answer)
}

// setControls sets a wallet's controls. Notes come in any order, so each names the version that it makes: a late thaw
// cannot undo a freeze.
func (d *Draft) setControls(c *slip.Control) slip.Reason {
	a := d.account(slip.WalletOf(c.Wallet))
	switch now := a.Controls; {
	case c.Version == now.Version+1:
		a.Controls = c.Controls
		d.put(AccountKey(a.wallet), &a.Account)
	case c.Version == now.Version && c.Freezes() && !now.Frozen: // a freeze stands beside its rival, whose limits it has not seen
		a.Controls.Frozen = true
		a.Controls.Version++ // or a change by someone who had seen only the rival would thaw it
		d.put(AccountKey(a.wallet), &a.Account)
	}
	if a.Controls.Frozen && !d.facts.inRoster(c.Wallet) { // or a thief could offer all for a cent, and have that filled afterwards
		d.releaseEnded(c.Wallet, slip.Frozen)
	}
	if now := a.Controls; c.Version != now.Version || c.Frozen != now.Frozen || !slices.Equal(c.Limits, now.Limits) {
		return slip.ControlsChanged
	}
	return slip.ControlsSet
}
