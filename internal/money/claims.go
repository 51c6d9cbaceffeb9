package money

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// Whether a credit is unclaimed, and from when its payer can take it back.

// recordCredit follows the credit of a transfer that a member has sent.
func (d *Draft) recordCredit(by format.Address, t *slip.Transfer) {
	open, byWallet := d.account(slip.WalletOf(t.Payee)).Holder != nil, t.Payer != by
	if open && !byWallet {
		return
	}
	r := &slip.Recall{Payer: t.Payer, Payee: t.Payee, Ref: t.Ref}
	key, _ := creditKeys(r)
	if open {
		d.set(key, []byte{1}) // which shows that its payer is no stranger
		return
	}
	// The period begins by the latest of the clocks, so that one which is behind shortens nothing.
	times := clocks{d.facts.Now, d.noteTime}
	if byWallet && t.Ref.Time() != slip.Undated { // whose own teller may share this one's clock
		times = append(times, t.Ref.Time())
	}
	d.put(key, &unclaimed{by, t.Asset, t.Amount, slices.Max(times) + d.claimPeriod()})
	if slices.Max(times)-slices.Min(times) > maxSkewMs {
		d.put(clocksKey(r), &times)
	}
}

// clocks has the time of a credit by each party's clock. It is kept if they disagree.
type clocks []slip.Time

func (l *clocks) Code(c *codec.Coder) {
	codec.Each(c, (*[]slip.Time)(l), 3, func(c *codec.Coder, t *slip.Time) { codec.Uint(c, t) })
}

func clocksKey(r *slip.Recall) string {
	credit, _ := creditKeys(r)
	return credit + "\x03"
}

func (d *Draft) claimPeriod() slip.Time {
	return slip.Time(d.facts.Account.Tellers.ClaimPeriod().Milliseconds())
}

// isYetToCome reports a time that is over a period ahead of both this teller's clock and the note's. If it is a payment's, a fast clock gave it.
// A smaller error is waited out, or it would leave a slow payer's time to count alone.
func (d *Draft) isYetToCome(t slip.Time) bool {
	return t > max(d.noteTime, d.facts.Now)+d.claimPeriod()+maxSkewMs
}

// endOfPeriod leaves out the clocks that have turned out to be fast.
func (d *Draft) endOfPeriod(r *slip.Recall, credit unclaimed) slip.Time {
	if !d.isYetToCome(credit.until - d.claimPeriod()) {
		return credit.until
	}
	times, _ := load[clocks](d, clocksKey(r))
	times = slices.DeleteFunc(times, d.isYetToCome)
	if len(times) == 0 {
		return credit.until
	}
	return slices.Max(times) + d.claimPeriod()
}

// barToRecall returns why the payer of a credit to an account that is not open cannot have it back now.
// The period must have passed by the asker's clock too, so that one which is ahead shortens nothing.
func (d *Draft) barToRecall(r *slip.Recall, credit unclaimed) slip.Reason {
	switch {
	case d.isFromBeforeTellers(r, credit), d.ask(Need{Question: UsedAsWallet, Desk: r.Payee}).Yes:
		return slip.Claimed
	case min(d.facts.Now, d.noteTime) < d.endOfPeriod(r, credit):
		return slip.TooSoon
	}
	return slip.None
}

// isFromBeforeTellers reports a payee that was paid as a wallet then: its money was swept, or a desk has passed this payment on.
// Those releases left no sign of use, so it counts as used, unless it has become a desk.
func (d *Draft) isFromBeforeTellers(r *slip.Recall, credit unclaimed) bool {
	passedOn := credit.by != r.Payer && !d.facts.Account.IsTeller(credit.by)
	if !passedOn && len(d.account(slip.WalletOf(r.Payee)).Swept) == 0 {
		return false
	}
	return d.ask(Need{Question: Heirs, Desk: r.Payee}).Treasury == format.Hash{}
}
