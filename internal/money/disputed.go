package money

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A key that was removed may be a thief's, which could return every payout that its owner has settled outside.
// Or its return is honest. Only a person can tell, so it goes to suspense, where it may be dismissed.

// DisputedTable says, beside a record of the SuspenseTable, how much of that stands only on the word of removed keys.
const DisputedTable = "Z"

// maxDisputes keeps a record short enough for an estate. Any more can be settled, though not dismissed.
const maxDisputes = 8

type dispute struct {
	party format.Address
	sum   amount
}

type disputes []dispute

func (l *disputes) Code(c *codec.Coder) {
	codec.Each(c, (*[]dispute)(l), maxDisputes, func(c *codec.Coder, one *dispute) {
		one.party.Code(c)
		(*ledger.Sum)(&one.sum).Code(c)
	})
}

// DisputedKey returns the key that stands beside one of the SuspenseTable.
func DisputedKey(suspenseKey string) string { return DisputedTable + suspenseKey[1:] }

// Disputed returns the sum of such a record, and the keys that returned it.
func Disputed(record []byte) (sum amount, by []format.Address) {
	var all disputes
	if codec.Decode(record, &all) != nil {
		return sum, nil
	}
	for _, one := range all {
		sum, by = sum.AddWrap(one.sum), append(by, one.party)
	}
	return sum, by
}

// hasRemoved reports a payout's payee whose word this member took when it paid, and takes no more.
func (f *Facts) hasRemoved(note *Note, r *slip.Return) bool {
	if f.Account == nil || note.Bounce != nil { // operators vouch for a bounce
		return false
	}
	// Another treasury's desk shuts its thief out by a recovery. Only a lone key cannot.
	listedThen := r.By == f.Self && !f.isTeller() && note.Doubt == nil && note.Plain == nil && !f.isForeign(note.Stamp.Account)
	return f.Account.IsFormerBank(r.Payee) || listedThen && !f.PaysOutTo(r.Payee) && !f.Policy.Anyone
}

func (d *Draft) suspendDisputed(r *slip.Return) Verdict {
	owner, settled := d.ownerOf(r)
	if !settled && d.facts.keeps(owner) {
		d.tellDisputed(r)
	}
	d.addDisputes(DisputedKey(SuspenseKey(owner, r.Asset)), dispute{r.Payee, amountOf(&r.Payment)})
	return d.suspend(owner, r.Asset, amountOf(&r.Payment), slip.RemovedKey)
}

// tellDisputed passes the money through the wallet's account, so that the wallet learns both of its return and of where it is.
func (d *Draft) tellDisputed(r *slip.Return) {
	why := slip.Why{Reason: slip.RemovedKey, Words: "a bank that was removed has sent it back, so it went to the teller's suspense"}
	advice := slip.Advice{Event: slip.Returned, Ref: r.Ref, Party: r.Payee, Asset: r.Asset, Amount: ledger.Sum{Lo: r.Amount}, Why: why}
	if !d.creditAccount(d.account(slip.WalletOf(r.Payer)), &r.Payer, advice) {
		return
	}
	a := d.account(slip.WalletOf(r.Payer))
	d.debitAccount(a, r.Asset, amountOf(&r.Payment))
	advice.Event, advice.Ref, advice.Party = slip.TakenBack, slip.Ref{}, d.facts.Self
	d.enter(a, &r.Payer, advice)
}

func (d *Draft) addDisputes(key string, more ...dispute) {
	all, _ := load[disputes](d, key)
	for _, one := range more {
		if i := slices.IndexFunc(all, func(known dispute) bool { return known.party == one.party }); i >= 0 {
			all[i].sum = all[i].sum.AddWrap(one.sum)
		} else if len(all) < maxDisputes {
			all = append(all, one)
		}
	}
	d.put(key, &all)
}

// settleDisputes follows a settlement. What that has dismissed is a payout again. It reports whether so much was disputed.
func (d *Draft) settleDisputes(suspenseKey, asset string, dismissed amount) bool {
	all, found := load[disputes](d, DisputedKey(suspenseKey))
	left := d.sum(suspenseKey)
	var kept disputes
	for _, one := range all {
		void := lesser(one.sum, dismissed)
		d.flow(PaidOut, one.party, 0, asset, void)
		one.sum = lesser(one.sum.Sub(void), left)
		dismissed, left = dismissed.Sub(void), left.Sub(one.sum)
		if !one.sum.IsZero() {
			kept = append(kept, one)
		}
	}
	if kept != nil {
		d.put(DisputedKey(suspenseKey), &kept)
	} else if found {
		d.set(DisputedKey(suspenseKey), nil)
	}
	return dismissed.IsZero()
}

func lesser(a, b amount) amount {
	if a.Cmp(b) < 0 {
		return a
	}
	return b
}
