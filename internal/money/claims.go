package money

import (
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// Whether a credit is unclaimed, and what its payer is told of that.

// recordCredit follows the credit of a transfer that a member has sent.
func (d *Draft) recordCredit(by format.Address, t *slip.Transfer) {
	open, byWallet := d.account(slip.WalletOf(t.Payee)).Holder != nil, t.Payer != by
	if byWallet || len(d.before) == 0 {
		d.beginRecording()
	}
	if open && !byWallet {
		return
	}
	key, _ := creditKeys(&slip.Recall{Payer: t.Payer, Payee: t.Payee, Ref: t.Ref})
	if open {
		d.set(key, []byte{1}) // which shows that its payer is no stranger
		return
	}
	// The period begins by the latest of the clocks, so that one which is behind shortens nothing.
	began := max(d.facts.Now, d.noteTime)
	if byWallet { // whose own teller may share this one's clock
		began = max(began, t.Ref.Time())
	}
	d.put(key, &unclaimed{by, t.Asset, t.Amount, began + slip.Time(d.facts.Account.Tellers.ClaimPeriod().Milliseconds())})
}

// barToRecall returns why the payer of a credit to an account that is not open cannot have it back now.
// The period must have passed by the asker's clock too, so that one which is ahead shortens nothing.
func (d *Draft) barToRecall(payee format.Address, credit unclaimed) slip.Reason {
	switch {
	case d.ask(Need{Question: UsedAsWallet, Desk: payee}).Yes:
		return slip.Claimed
	case min(d.facts.Now, d.noteTime) < credit.until:
		return slip.TooSoon
	}
	return slip.None
}

// recordingKey holds the time from which a teller has recorded every credit that a wallet paid.
const recordingKey = "G"

// recordingSince is 0 for a teller that has never held money.
func (d *Draft) recordingSince(otherwise slip.Time) slip.Time {
	if since, found := load[ledger.Sum](d, recordingKey); found || len(d.before) == 0 {
		return slip.Time(since.Lo)
	}
	return otherwise
}

func (d *Draft) beginRecording() {
	if d.get(recordingKey) == nil {
		d.put(recordingKey, &ledger.Sum{Lo: uint64(d.recordingSince(d.facts.Now))})
	}
}

// unrecorded is the answer about a payment that has no record. Only a member learns anything of the payee's account from it.
// An earlier release recorded no claimed credit, so any other key is told that one of that time is claimed.
func (d *Draft) unrecorded(r *slip.Recall, a *account) slip.Reason {
	claimed := a.Funded && a.Holder != nil
	if !d.facts.inRoster(r.Payer) {
		claimed = r.Ref.Time() < d.recordingSince(math.MaxUint64)
	}
	if claimed {
		return slip.Claimed
	}
	return slip.NoSuchCredit
}
