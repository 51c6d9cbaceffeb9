package economy

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A judge enters one committed step in the oracle's books, and checks that its verdict was allowed.
type judge struct {
	*oracle
	p     *party
	facts *money.Facts
	step
}

func (j judge) lists(a format.Address) bool { return slices.Contains(j.p.policy.Senders, a) }

func (j judge) isColleague(p *party) bool { return j.p.treasury != nil && p.treasury == j.p.treasury }

// sent judges one output.
func (j judge) sent(l *letter) {
	l.worth = worthOf(j.p, l.to, l.slip)
	if l.to.full && j.arrival != nil {
		fail("a note stops its recipient", "%v sends %T to the full mailbox of %v", j.p, l.slip, l.to)
	}
	switch s := l.slip.(type) {
	case *slip.Transfer:
		j.checkRoute(l.to, s)
		if l.to == j.e.shadyBank && j.p.treasury == j.e.home {
			j.toShadyBank = append(j.toShadyBank, l)
		}
		if !j.isColleague(l.to) {
			j.paidOut(j.p, map[bool]format.Address{true: s.Payer, false: j.p.address}[j.p.isTeller()], s.Payee, s.Asset, s.Amount)
		}
	case *slip.Advice:
		if j.release {
			j.released(l.to, s)
		}
	case *slip.Sweep:
		pair := [2]*party{j.p, l.to}
		j.unswept[pair] = append(j.unswept[pair], l)
		if s.Total > 0 && j.firstEnd[pair] == nil {
			j.firstEnd[pair] = l
		}
	}
}

func (j judge) checkRoute(to *party, t *slip.Transfer) {
	roster, payee := j.facts.Account, j.e.byAddress[t.Payee]
	if roster == nil {
		return
	}
	outside := roster.IsBank(t.Payee) || j.lists(t.Payee) && roster.Index(t.Payee) < 0
	joined := j.facts.Answers[money.Need{Question: money.Joined, Desk: t.Payee}].Yes || payee == j.p
	switch {
	case roster.HasLeft(t.Payee) || roster.IsTeller(t.Payee) || roster.IsFormerBank(t.Payee):
	case outside || joined:
		if to == payee {
			return
		}
	case to.keeps(t.Payee) && j.isColleague(to):
		return
	}
	fail("wrong route", "%v pays %v by way of %v", j.p, payee, to)
}

// began judges a step that the writer began.
func (j judge) began() {
	if j.returned != nil {
		j.gaveBack(j.returned)
	}
	if j.deal != nil || j.requote != nil {
		j.beganTrading()
	}
	for _, payment := range j.batch {
		if j.p.isTeller() {
			fail("a teller trades", "%v pays out of its wallets' money", j.p)
		}
		j.checkLimits(payment.Asset, payment.Amount)
		if payment.Refunds != "" {
			j.refunded(payment)
		}
		j.balanceOf(j.p).add(payment.Asset, -int64(payment.Amount))
	}
	if len(j.batch) > 0 && len(j.outputs) != len(j.batch) {
		fail("half a batch", "%v made %d of %d payments", j.p, len(j.outputs), len(j.batch))
	}
	for _, l := range j.outputs {
		if estate, is := l.slip.(*slip.Estate); is {
			for asset, amount := range sumsOf(estate.Balances) {
				j.balanceOf(j.p).add(asset, -amount)
			}
		}
	}
	switch {
	case j.settled == nil:
		return
	case j.settled.Amount == 0:
		j.e.counts["a bank's debt is written off"]++
		return
	case j.settled.Payee == j.p.address:
		j.balanceOf(j.p).add(j.settled.Asset, int64(j.settled.Amount))
		return
	}
	j.settlements[j.settled.Ref] = j.p
	j.checkLimits(j.settled.Asset, j.settled.Amount)
	if !j.transfers() {
		j.creditWallet(j.p, *j.settled)
	}
}

func (j judge) transfers() bool { return slices.ContainsFunc(j.outputs, isTransfer) }

func isTransfer(l *letter) bool {
	_, is := l.slip.(*slip.Transfer)
	return is
}

// booked judges a note.
func (j judge) booked() {
	a, credited := j.arrival, j.verdict.Outcome == money.Credited
	if a.plain != nil {
		j.plain(a.plain)
		return
	}
	if j.banked() {
		return
	}
	switch s := a.slip.(type) {
	case *slip.Transfer:
		switch {
		case j.sold(s):
		case a.note.Stamp.IsBounce():
			j.cameBack(&slip.Return{Treasury: a.stamp.Account, By: a.from.address, Payment: s.Payment}, a.to)
		case j.p.isTeller() && j.facts.Account.EverBank(s.Payee):
			if credited {
				fail("wrong route", "%v credits a bank as a wallet", j.p)
			}
		case credited && j.p.isTeller():
			j.creditWallet(a.from, s.Payment)
		case j.p.isTeller() && j.verdict.Reason == slip.PayeeFull && j.account(j.p, s.Payee).mailbox().full:
		case credited && s.Payee == j.p.address:
			j.creditOwn(s.Asset, s.Amount)
		case credited || j.isColleague(a.from) && j.verdict.Reason != slip.TurnedDown:
			fail("wrong verdict", "%v says of a transfer from %v: %+v", j.p, a.from, j.verdict)
		}
	case *slip.Return:
		if !a.note.Stamp.IsBounce() {
			j.cameBack(s, a.from)
		} else if !a.forged && !a.from.forges && !a.to.forges && !j.abandoned && j.verdict.Outcome != money.SentBack {
			fail("return dropped", "%v does not send on what bounced off %v: %+v", j.p, a.to, j.verdict)
		}
	case *slip.Estate:
		for asset, amount := range sumsOf(s.Balances) {
			if credited {
				j.balanceOf(j.p).add(asset, amount)
			}
		}
	default:
		if j.evadesControls(s) {
			j.movesNothing()
		} else if j.p.isTeller() && !a.note.Stamp.IsBounce() {
			j.bookedAtTeller()
		} else if advice, is := s.(*slip.Advice); is && a.from == j.p && a.note.Stamp.IsBounce() {
			if advice.Event == slip.Credited && !advice.Open {
				j.recall(&slip.Recall{Payer: advice.Party, Payee: a.to.address, Ref: advice.Ref})
			} else {
				j.takesNothingBack()
			}
			j.metDesk(j.account(j.p, a.to.address))
		}
	}
	j.checkTurnedDown()
}

// creditOwn enters a credit to a key's own balance, which it must have had a reason to believe.
func (j judge) creditOwn(asset string, amount uint64) {
	a, roster := j.arrival, j.facts.Account
	_, trusted := j.p.trusted[a.from.treasuryID()]
	switch {
	case a.note.Refusal.Reason != slip.None || j.p.isTeller():
		fail("credited against its will", "%v, from %v", j.p, a.from)
	case a.stamp != nil && j.isColleague(a.from):
	case a.stamp != nil && trusted, roster.IsBank(a.from.address), j.lists(a.from.address) && !roster.IsFormerBank(a.from.address) && !j.isColleague(a.from):
		j.deposits[pot{j.p.treasury, asset}] += int64(amount)
	default:
		fail("forgery credited", "%v believes %v", j.p, a.from)
	}
	j.balanceOf(j.p).add(asset, int64(amount))
}

// cameBack judges the return of a payment by a key, or its bounce off that.
func (j judge) cameBack(r *slip.Return, sender *party) {
	payer, payee := j.e.byAddress[r.Payer], j.e.byAddress[r.Payee]
	taken := j.verdict.Outcome == money.Credited || j.verdict.Outcome == money.Suspended
	ours := r.Treasury == j.p.treasuryID() && (j.p.treasury != nil || r.By == j.p.address)
	out, unproved := flow{pot{j.p.treasury, r.Asset}, r.Payer, r.Payee}, j.verdict.Reason == slip.PayerUnproved
	if !j.p.isTeller() {
		out.payer = r.By
	}
	if r.Reason == slip.PayeeIsDesk && !j.isColleague(sender) && j.p.treasury != nil { // the sum of all money shows whether a debt covered it
		if j.verdict.Outcome == money.Credited && sender != payee {
			fail("forgery credited", "the heir %v says whose debt it returns to %v", sender, j.p)
		} else if j.verdict.Outcome == money.Credited {
			j.refund(r.Payment)
		}
		return
	}
	switch {
	case !taken && ours && !j.arrival.from.forges && !payee.forges && !j.p.forges && !j.abandoned:
		fail("return dropped", "%v says of %+v from %v: %+v", j.p, r, sender, j.verdict)
	case !taken:
		return
	case !ours:
		fail("forgery credited", "%v takes back another's payment from %v", j.p, sender)
	case j.isColleague(sender):
	case j.out[out] < int64(r.Amount) || j.arrival.from.forges && sender != payee:
		fail("forgery credited", "%v returns %d %s to %v, and %v was paid %d", sender, r.Amount, r.Asset, j.p, payee, j.out[out])
	default:
		j.out[out] -= int64(r.Amount)
		j.payouts[out.pot] -= int64(r.Amount)
	}
	if j.verdict.Outcome == money.Credited && !j.isColleague(sender) && out.payer != r.Payer && j.p.treasury != nil {
		fail("forgery credited", "%v says whose payout it returns to %v", sender, j.p)
	}
	removed := !j.isColleague(sender) && !j.arrival.note.Stamp.IsBounce() && j.facts.Account.IsFormerBank(r.Payee)
	switch settled := j.settlements[r.Ref] == payer && payer != nil && (payer == j.p || r.By == r.Payer) && j.p.treasury != nil; {
	case j.verdict.Outcome == money.Credited && removed:
		fail("forgery credited", "%v takes the word of %v, which is a bank no more", j.p, sender)
	case j.verdict.Outcome == money.Credited && settled:
		fail("suspense kept", "%v takes %+v as its own", j.p, r)
	case j.verdict.Outcome == money.Credited:
		j.refund(r.Payment)
	case removed && !settled && j.p.keeps(r.Payer):
		j.refund(r.Payment)
		j.move(j.account(j.p, r.Payer), slip.TakenBack, r.Asset, -int64(r.Amount))
	case !unproved && !settled && !removed:
		fail("needless suspense", "%v could have credited %+v", j.p, r)
	}
}

// refund enters money that has come back. A desk owes a wallet's again, which the sum of all money shows.
func (j judge) refund(p slip.Payment) {
	j.refundCameBack(p)
	switch payer := j.e.byAddress[p.Payer]; {
	case j.p.isTeller():
		j.move(j.account(j.p, p.Payer), slip.Returned, p.Asset, int64(p.Amount))
	case j.p.treasury == nil || j.isColleague(payer): // a lone key has only its own money, whomever a return names
		j.balanceOf(j.p).add(p.Asset, int64(p.Amount))
	}
}

// plain judges a deposit, or an output of an earlier release. The sum of all money shows most faults with those.
func (j judge) plain(c *seal.Content) {
	a, credited := j.arrival, j.verdict.Outcome == money.Credited
	if a.note.Stamp.Inherited() {
		j.p.inherited.add(c.Asset, int64(c.Amount))
	}
	returned := slip.Payment{Payer: a.from.address, Payee: a.to.address, Asset: c.Asset, Amount: c.Amount}
	if c.Route.Returns != nil {
		returned.Payer, returned.Payee = c.Route.Returns.Partition, a.from.address
	}
	if c.Route.For != nil {
		returned.Payer = c.Route.For.Partition
	}
	removed := c.Route.Returns != nil && !a.note.Stamp.IsBounce() && j.facts.Account.IsFormerBank(returned.Payee)
	switch {
	case j.verdict.Reason == slip.RemovedKey && !removed:
		fail("needless suspense", "%v calls %v removed", j.p, a.from)
	case credited && removed:
		fail("forgery credited", "%v takes the word of %v, which is a bank no more", j.p, a.from)
	case (j.verdict.Reason == slip.PayerUnproved || j.verdict.Reason == slip.RemovedKey) && c.Route.Payout:
		j.payouts[pot{j.p.treasury, c.Asset}] -= int64(c.Amount)
	case !credited:
		if a.stamp == nil && j.facts.Account.IsBank(a.from.address) && !j.p.isTeller() && j.verdict.Reason != slip.TurnedDown {
			fail("wrong verdict", "%v does not credit the bank: %+v", j.p, j.verdict)
		}
	case c.Route.PassTo != nil:
		j.balanceOf(j.p).add(c.Asset, int64(c.Amount))
	case c.Route.Returns == nil && !a.note.Stamp.IsBounce():
		if a.stamp != nil && j.p.treasury == nil && !c.Route.Payout {
			fail("counted twice", "%v credits a payment that is also owed to it", j.p)
		}
		j.creditOwn(c.Asset, c.Amount)
	default:
		if c.Route.Payout {
			j.payouts[pot{j.p.treasury, c.Asset}] -= int64(c.Amount)
		}
		j.refund(returned)
	}
}

// checkTurnedDown holds a member to undoing each credit that it is told of.
func (j judge) checkTurnedDown() {
	advice, is := j.arrival.slip.(*slip.Advice)
	if is && advice.Event == slip.Credited && !advice.Open && j.p.treasury != nil && j.arrival.from.isTeller() &&
		!j.arrival.note.Stamp.IsBounce() && j.verdict.Outcome != money.SentBack {
		fail("a desk keeps a wallet's credit", "%v, from %v", j.p, j.arrival.from)
	}
}
