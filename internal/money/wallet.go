package money

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A View is a wallet's account in one treasury, as its advices tell it. It can be spent whether or not those are consumed.
type View struct {
	Number   uint64
	Open     bool // until then its credits can be recalled, so the wallet must send an Inquiry
	Stale    bool // an advice was missed, so only an Inquiry or the next whole one tells the balances
	Balances ledger.Balances
}

// Code implements codec.Value.
func (v *View) Code(c *codec.Coder) {
	codec.Uint(c, &v.Number)
	c.Bool(&v.Open)
	c.Bool(&v.Stale)
	v.Balances.Code(c)
}

// hear takes in an advice, in whatever order those come. It reports whether that told anything new.
func (v *View) hear(a *slip.Advice) bool {
	switch {
	case a.Number < v.Number, a.Number == v.Number && (a.Partial || !v.Stale):
		return false
	case a.Partial:
		held := a.Balances.Of(a.Asset)
		v.Stale = v.Stale || a.Number > v.Number+1 || a.Entry != a.Number
		v.Balances = withBalance(v.Balances, a.Asset, held, !held.IsZero())
	default:
		v.Stale, v.Balances = false, slices.Clone(a.Balances)
	}
	v.Number, v.Open = a.Number, a.Open
	return true
}

// View returns this wallet's account in a treasury, after the notes that the draft has booked.
// A draft that is never committed shows the balance without a transition.
func (d *Draft) View(treasury format.Hash) View {
	view, _ := load[View](d, ViewKey(treasury))
	return view
}

// Counts reports whether an output with this stamp is from this wallet's home in a treasury that it trusts. No other advice means anything.
func (f *Facts) Counts(stamp *format.Stamp) bool {
	tellers := f.Trusted[stamp.Account]
	return len(tellers) > 0 && slip.WalletOf(cmp.Or(f.Wallet, f.Self)).Home(tellers) == stamp.Partition
}

// MayBeOwn is false for an advice that is not of this wallet's account. Anyone can pay the address of a recovered
// wallet's mailbox, and have a teller advise it of that. But such an account is never open, and the wallet's always is.
func (f *Facts) MayBeOwn(a *slip.Advice) bool { return a.Open || cmp.Or(f.Wallet, f.Self) == f.Self }

// Believes reports an advice of this wallet's account, from its home.
func (f *Facts) Believes(stamp *format.Stamp, a *slip.Advice) bool {
	return f.Counts(stamp) && f.MayBeOwn(a)
}

// ForKey returns what the rules know of a lone key that trusts some treasuries.
func ForKey(key format.Key, trusted map[format.Hash][]format.Address) Facts {
	return Facts{Self: key.Address(), Wallet: key.Wallet(), Trusted: trusted}
}

// advised books an advice. It never touches the key's own balance.
func (d *Draft) advised(note *Note, a *slip.Advice) Verdict {
	if d.facts.Account != nil {
		return d.turnDown(note, a)
	}
	if !d.facts.Believes(note.Stamp, a) {
		d.missed(note.Stamp.Account, a)
		return because(Read, slip.Untrusted)
	}
	d.hearRanked(note.Stamp, a)
	d.strikeDues(a)
	return Verdict{}
}

// missed has the wallet's other devices inquire, after one that does not trust a treasury has consumed what may be its advice.
func (d *Draft) missed(treasury format.Hash, a *slip.Advice) {
	if view := d.View(treasury); view.Number > 0 && a.Number > view.Number && !d.facts.isWalletOf(treasury) {
		view.Stale = true
		d.put(ViewKey(treasury), &view)
	}
}

// turnDown undoes a credit to a member's address. Its payer was of another treasury, or did not know that the desk had joined.
func (d *Draft) turnDown(note *Note, a *slip.Advice) Verdict {
	if self := d.facts.Self; a.Open && (a.Partial || len(a.Balances) > 0) && a.Event != slip.TakenBack && d.facts.isForeign(note.Stamp.Account) {
		return d.giveBack(note, note.From, slip.Why{Reason: slip.PayeeIsDesk}, &slip.Recall{Payer: self, Payee: self}) // it can give no order there
	}
	if a.Event != slip.Credited || a.Open || note.Stamp.Account == (format.Hash{}) {
		return Verdict{}
	}
	return d.giveBack(note, note.From, slip.Why{Reason: slip.PayeeIsDesk}, &slip.Recall{Payer: a.Party, Payee: d.facts.Self, Ref: a.Ref})
}
