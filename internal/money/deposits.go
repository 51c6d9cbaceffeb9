package money

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A member's side of a bank's deposits. A deposit debits nobody, so no books could show that a recovery has lost the
// transition that made it. Its recipient therefore keeps its verdict, and the bank can always repeat an id.

// A depositVerdict is what became of one deposit.
type depositVerdict struct {
	payment fingerprint
	reason  slip.Reason // None if it was credited
}

func (v *depositVerdict) Code(c *codec.Coder) {
	c.Fixed(v.payment[:])
	v.reason.Code(c)
}

// depositKey is of a table that ages at a teller, whose folder must not grow with its payments.
func (f *Facts) depositKey(p *slip.Payment) string {
	digest := sha256.Sum256(slices.Concat(p.Payer[:], p.Ref[:]))
	if f.isTeller() {
		return CreditTable + string(digest[:16]) + "\x04"
	}
	return BankTable + "v" + string(digest[:16])
}

// deposited books a bank's deposit to this desk, or to a wallet whose home this is.
func (d *Draft) deposited(note *Note, s *slip.Deposit) Verdict {
	if s.Payer != note.From || d.facts.isColleague(note.Stamp) || !d.facts.Account.EverBank(note.From) {
		return d.declineDeposit(note, s, slip.Why{Reason: slip.Untrusted})
	}
	digest := sha256.Sum256(codec.Encode(&s.Payment))
	key, this := d.facts.depositKey(&s.Payment), fingerprint(digest[:])
	first, repeats := load[depositVerdict](d, key)
	why := slip.Why{Reason: first.reason}
	switch {
	case !repeats:
		why = d.creditDeposit(note, s)
		d.put(key, &depositVerdict{this, why.Reason})
	case first.payment != this:
		why.Reason = slip.OtherTerms
	case first.reason == slip.None:
		return because(Read, slip.DepositRepeats)
	}
	if why.Reason != slip.None {
		return d.declineDeposit(note, s, why)
	}
	return Verdict{Outcome: Credited}
}

func (d *Draft) declineDeposit(note *Note, s *slip.Deposit, why slip.Why) Verdict {
	declined := &slip.Declined{Asset: s.Asset, Amount: s.Amount, Why: why}
	copy(declined.Note[:], s.Ref[:])
	return d.giveBack(note, note.From, why, declined)
}

// creditDeposit credits a new deposit, or returns why not.
func (d *Draft) creditDeposit(note *Note, s *slip.Deposit) slip.Why {
	switch f := d.facts; {
	case !f.Account.IsBank(note.From):
		return slip.Why{Reason: slip.Untrusted}
	case s.Payee == f.Self:
		return d.accept(note, s.Asset, s.Amount)
	case !f.keeps(slip.WalletOf(s.Payee)) || f.inRoster(s.Payee) || f.Account.EverBank(s.Payee):
		return slip.Why{Reason: slip.Misrouted}
	}
	return slip.Why{Reason: d.try(func() slip.Reason {
		if !d.openForDeposit(s.Payee) {
			return slip.NotOpen
		}
		d.flow(Deposited, note.From, 0, s.Asset, amountOf(&s.Payment))
		return cmp.Or(d.allowDeposit(&s.Payment), d.creditWallet(note.From, &s.Transfer))
	})}
}

// openForDeposit reports an account that is open, and opens that of a key which was used as a wallet.
// So a deposit is final, and one to a mistyped address is declined at once.
func (d *Draft) openForDeposit(wallet format.Address) bool {
	a := d.account(slip.WalletOf(wallet))
	if a.Holder == nil && a.Desk == 0 && d.ask(Need{Question: UsedAsWallet, Desk: wallet}).Yes {
		a.Holder = &wallet
		d.put(AccountKey(a.wallet), &a.Account)
	}
	return a.Holder != nil
}

// An Allowance is what a teller lets one bank deposit to its wallets. With no limits that is nothing.
type Allowance struct {
	slip.Controls
	spent spending
}

const allowancePrefix = spendingKey + "b"

// AllowanceKey holds a bank's Allowance.
func AllowanceKey(bank format.Address) string { return allowancePrefix + string(bank[:]) }

// Code implements codec.Value.
func (a *Allowance) Code(c *codec.Coder) {
	a.Controls.Code(c)
	a.spent.Code(c)
}

// allowDeposit counts a deposit against its bank's allowance, or returns why that forbids it.
func (d *Draft) allowDeposit(p *slip.Payment) slip.Reason {
	allowed, _ := load[Allowance](d, AllowanceKey(p.Payer))
	if len(allowed.Limits) == 0 {
		return slip.NoAllowance
	}
	allowed.spent.turnDay(d.facts.Now)
	reason := allowed.spent.add(allowed.Limits, p.Asset, p.Amount, amountOf(p))
	d.put(AllowanceKey(p.Payer), &allowed)
	return reason
}

// AllowanceTag is ControlTag for an allowance. No staff key can make one, since it lets a bank bring money in.
func AllowanceTag(signerKey [32]byte, from format.Address, a slip.Allowance) format.Hash {
	return ControlTag(sha256.Sum256(append(signerKey[:], "allowance"...)), from, a.Control)
}

// allowance books an Allowance from whoever has the teller's own key. As with a Control, a late one undoes nothing.
func (d *Draft) allowance(from format.Address, s *slip.Allowance) Verdict {
	if tag := AllowanceTag(d.facts.SignerKey, from, *s); !d.facts.isTeller() || !hmac.Equal(s.Tag[:], tag[:]) {
		return because(Read, slip.Misrouted)
	}
	allowed, _ := load[Allowance](d, AllowanceKey(s.Wallet))
	if s.Version == allowed.Version+1 {
		allowed.Controls = slip.Controls{Version: s.Version, Limits: s.Limits}
		d.put(AllowanceKey(s.Wallet), &allowed)
	}
	answer := slip.ControlsChanged
	if s.Version == allowed.Version && slices.Equal(s.Limits, allowed.Limits) {
		answer = slip.ControlsSet
	}
	return d.answerControl(from, &s.Control, answer)
}
