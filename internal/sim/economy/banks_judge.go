package economy

import (
	"slices"

	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

type depositName struct {
	at, bank *party
	ref      slip.Ref
}

type depositVerdict struct {
	slip.Payment
	credited bool
}

// banked judges a note to or from a bank, and reports whether that was all there is to it.
func (j judge) banked() bool {
	switch s := j.arrival.slip.(type) {
	case *slip.Transfer:
		if j.e.Banks && j.p == j.e.bank && j.verdict.Outcome == money.Credited && j.arrival.from.treasury != nil &&
			!j.arrival.note.Stamp.IsBounce() {
			j.e.banking.cashOuts = append(j.e.banking.cashOuts, &cashOut{note: j.arrival.note.ID, Payment: s.Payment})
		}
		return false
	case *slip.Deposit:
		if j.arrival.note.Stamp.IsBounce() {
			j.heardDeclined(j.arrival.to, s.Ref)
		} else {
			j.deposited(s)
		}
	case *slip.Declined:
		if !j.e.Banks || j.p != j.e.bank || j.arrival.note.Stamp.IsBounce() {
			return false
		}
		j.heardDeclined(j.arrival.from, slip.Ref(s.Note[:]))
	case *slip.Settlement:
		j.settlement(s)
	case *slip.Allowance:
		j.allowed(s)
	default:
		return false
	}
	return true
}

func (j judge) deposited(s *slip.Deposit) {
	from, credited := j.arrival.from, j.verdict.Outcome == money.Credited
	name, isBank := depositName{j.p, from, s.Ref}, j.facts.Account.IsBank(from.address) && s.Payer == from.address
	first, repeats := j.e.banking.verdicts[name]
	if isBank && !repeats {
		j.e.banking.verdicts[name] = depositVerdict{s.Payment, credited}
	}
	switch {
	case credited && !isBank:
		fail("forgery credited", "%v takes a deposit from %v", j.p, from)
	case credited && repeats:
		fail("counted twice", "%v judges the deposit %v anew", j.p, s.Ref)
	case credited && j.p.isTeller():
		j.depositedToWallet(s)
	case credited && s.Payee == j.p.address:
		j.creditOwn(s.Asset, s.Amount)
	case credited:
		fail("wrong route", "%v keeps a deposit for %v", j.p, s.Payee)
	case first.credited && first.Payment == s.Payment:
		if len(j.outputs) > 0 || j.verdict.Outcome != money.Read {
			fail("wrong verdict", "%v declines a deposit that it has credited", j.p)
		}
	case isBank && j.verdict.Outcome != money.SentBack:
		fail("not told", "%v does not decline the deposit %v: %+v", j.p, s.Ref, j.verdict)
	case isBank && !repeats && j.mustCredit(s):
		fail("wrong verdict", "%v declines a good deposit: %+v", j.p, j.verdict)
	}
}

func (j judge) mustCredit(s *slip.Deposit) bool {
	if !j.p.isTeller() {
		return s.Payee == j.p.address && j.arrival.note.Refusal.Reason == slip.None
	}
	if roster := j.facts.Account; !j.p.keeps(s.Payee) || roster.Index(s.Payee) >= 0 || roster.EverBank(s.Payee) {
		return false
	}
	a := j.account(j.p, s.Payee)
	return a.open && !a.mailbox().full && j.isAllowed(s, false)
}

func (j judge) isAllowed(s *slip.Deposit, made bool) bool {
	allowed := j.e.allowanceAt(j.p, j.arrival.from)
	return len(allowed.Limits) > 0 && allowed.take(j.facts.Now, s.Asset, s.Amount, made)
}

func (j judge) depositedToWallet(s *slip.Deposit) {
	a := j.account(j.p, s.Payee)
	a.open = a.open || j.facts.Answers[money.Need{Question: money.UsedAsWallet, Desk: s.Payee}].Yes
	if !a.open || j.facts.Account.Index(s.Payee) >= 0 {
		fail("deposit out of reach", "%v credits %v, which may never order", j.p, a.holder)
	}
	if !j.isAllowed(s, true) {
		fail("controls broken", "%v takes %d %s from %v", j.p, s.Amount, s.Asset, j.arrival.from)
	}
	j.deposits[pot{j.p.treasury, s.Asset}] += int64(s.Amount)
	j.move(a, slip.Credited, s.Asset, int64(s.Amount))
	j.e.counts["a wallet gets a deposit"]++
}

// heardDeclined holds the bank to believing a deposit's own mailbox, once.
func (j judge) heardDeclined(from *party, ref slip.Ref) {
	b := &j.e.banking
	due := j.p == j.e.bank && b.mailboxes[ref] == from && !b.declined[ref]
	if due != (j.verdict.Outcome == money.Refused) && j.p == j.e.bank {
		fail("decline misjudged", "the bank says %+v of %v's word on %v", j.verdict, from, ref)
	}
	b.declined[ref] = b.declined[ref] || due
}

func (j judge) settlement(s *slip.Settlement) {
	if j.arrival.note.Stamp.IsBounce() {
		return
	}
	from, out := j.arrival.from, flow{pot{j.p.treasury, s.Asset}, s.Payer, s.Payee}
	if !j.p.isTeller() {
		out.payer = j.p.address
	}
	due := from.address == s.Payee && j.facts.PaysOutTo(from.address) && j.out[out] >= int64(s.Amount)
	switch believed := j.verdict == (money.Verdict{}); {
	case believed && !due:
		fail("forgery believed", "%v takes %v's word that %+v is settled", j.p, from, s.Payment)
	case due && !believed && j.p.isTeller():
		fail("not told", "%v drops the settlement of %+v: %+v", j.p, s.Payment, j.verdict)
	case believed && j.p.isTeller() && s.Payer != j.p.address:
		j.move(j.account(j.p, s.Payer), slip.Settled, s.Asset, 0)
		j.e.counts["a wallet hears of a settlement"]++
	}
}

func (j judge) allowed(s *slip.Allowance) {
	allowed := j.e.allowanceAt(j.p, j.e.byAddress[s.Wallet])
	tagged := s.Tag == money.AllowanceTag(j.facts.SignerKey, j.arrival.from.address, *s)
	if tagged && s.Version == allowed.Version+1 {
		allowed.Controls = s.Controls
	}
	stands := tagged && s.Version == allowed.Version && slices.Equal(s.Limits, allowed.Limits)
	if stands != (j.verdict.Reason == slip.ControlsSet) {
		fail("controls broken", "%v says %+v of %+v, and should have %+v", j.p, j.verdict, s, allowed.Controls)
	}
}

// gaveBack enters the return of a payout in the bank's books.
func (j judge) gaveBack(payout *cashOut) {
	if payout.returned {
		fail("payout answered wrongly", "the bank returns %+v again", payout)
	}
	payout.returned = true
	j.balanceOf(j.p).add(payout.Asset, -int64(payout.Amount))
	j.e.counts["the bank returns a payout"]++
}
