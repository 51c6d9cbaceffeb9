package economy

import (
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

type accountName struct {
	teller *party
	wallet slip.Wallet
}

// An account is what a teller should have for a wallet.
type account struct {
	holder   *party
	open     bool
	funded   bool
	foreign  bool
	givenUp  bool // its money has gone to suspense
	swept    sums
	history  []sums // its balances at each number, from 0
	latest   slip.Time
	verdicts map[slip.Ref]verdict
	credits  map[slip.Recall]*credit // from before it was open
	paidIn   []slip.Recall
	untold   map[uint64]slip.Event // by entry, the changes whose advices wait for room
	guarded  []guardedPayment

	allowance allowance
	custody   format.Custody
	key       *party // that has replaced the holder's
}

type verdict struct {
	terms  slip.Terms
	reason slip.Reason
	entry  uint64
	at     slip.Time
	got    uint64 // by a take
	paid   uint64 // for that
}

type credit struct {
	slip.Payment
	by     *party
	at     slip.Time
	undone bool
}

func (a *account) number() uint64 { return uint64(len(a.history) - 1) }

func (a *account) balances() sums { return a.history[a.number()] }

func (o *oracle) account(teller *party, wallet format.Address) *account {
	name := accountName{teller, slip.WalletOf(wallet)}
	if o.accounts[name] == nil {
		o.accounts[name] = &account{holder: o.e.byAddress[wallet], swept: sums{}, history: []sums{{}}, verdicts: map[slip.Ref]verdict{}, credits: map[slip.Recall]*credit{}, untold: map[uint64]slip.Event{}}
	}
	return o.accounts[name]
}

func (o *oracle) answered(in *intent) bool {
	_, found := o.account(in.teller, in.wallet.address).verdicts[in.order.Ref]
	return found
}

// move enters a change to an account, and returns its advice.
func (j judge) move(a *account, event slip.Event, asset string, amount int64) *slip.Advice {
	next := maps.Clone(a.balances())
	next.add(asset, amount)
	if next[asset] < 0 || !j.p.keeps(a.holder.address) {
		fail("overdrawn", "%v has %v at %v", a.holder, next, j.p)
	}
	a.history, a.funded = append(a.history, next), a.funded || amount > 0
	if event == slip.Swept && !a.open { // the teller has only half of the address
		return nil
	}
	return j.told(a, event, a.number())
}

// told returns the advice that the step must have sent, and checks it. It is nil if that must be held.
func (j judge) told(a *account, event slip.Event, entry uint64) *slip.Advice {
	if a.mailbox().full {
		if event == slip.Credited || j.arrival != nil && j.arrival.stamp == nil && j.arrival.signer() == a.mailbox() {
			fail("changed untold", "%v books %q for %v, whose mailbox is full", j.p, event, a.holder)
		}
		j.e.counts[map[bool]string{false: "advice held", true: "a recovered wallet's advice is held"}[a.key != nil]]++
		if entry == a.number() {
			a.untold[entry] = event
		}
		return nil
	}
	for _, l := range j.outputs {
		advice, is := l.slip.(*slip.Advice)
		if !is || l.to != a.mailbox() || advice.Event != event || advice.Number != a.number() ||
			a.key != nil && event == slip.Stated && advice.Entry != entry { // a recovery is stated before the inquiry that brings it
			continue
		}
		if advice.Entry != entry || advice.Open != a.open || !maps.Equal(sumsOf(advice.Balances), a.balances()) {
			fail("false advice", "%v tells %v %+v, and it has %v at entry %d", j.p, a.holder, advice, a.balances(), entry)
		}
		return advice
	}
	fail("not told", "%v sends %v no advice %d that says %q; its verdict is %+v", j.p, a.holder, a.number(), event, j.verdict)
	return nil
}

// released judges an advice that was held. It tells of its own change, and of the account as that is now.
func (j judge) released(to *party, advice *slip.Advice) {
	a := j.account(j.p, to.wallet().address)
	if to != a.mailbox() {
		fail("false advice", "%v releases %+v to %v, which was replaced", j.p, advice, to)
	} else if a.key != nil && advice.Entry < a.holder.shutOuts[j.p.treasury] {
		j.e.counts["a held advice follows a new key"]++
	}
	if event, waits := a.untold[advice.Entry]; !waits || event != advice.Event {
		fail("false advice", "%v releases %+v to %v, and owes it %v", j.p, advice, to, a.untold)
	}
	if advice.Number != a.number() || advice.Open != a.open || !maps.Equal(sumsOf(advice.Balances), a.balances()) {
		fail("false advice", "%v releases %+v to %v, which has %v at %d", j.p, advice, to, a.balances(), a.number())
	}
	delete(a.untold, advice.Entry)
}

func (j judge) creditWallet(by *party, p slip.Payment) {
	if !j.isColleague(by) {
		fail("forgery credited", "%v believes %v", j.p, by)
	}
	a := j.account(j.p, p.Payee)
	j.move(a, slip.Credited, p.Asset, int64(p.Amount))
	name := slip.Recall{Payer: p.Payer, Payee: p.Payee, Ref: p.Ref}
	a.paidIn = append(a.paidIn, name)
	if !a.open {
		a.credits[name] = &credit{Payment: p, by: by, at: j.facts.Now}
	}
}

func (j judge) bookedAtTeller() {
	if j.traded() {
		return
	}
	switch s := j.arrival.slip.(type) {
	case *slip.Order:
		if a := j.admitted(); a != nil {
			j.order(a, s)
		}
	case *slip.Inquiry:
		if a := j.admitted(); a != nil {
			j.inquiry(a)
		}
	case *slip.Recall:
		j.recall(s)
	case *slip.Control:
		j.control(s)
	case *slip.StaffControl:
		j.staffControl(s)
	case *slip.Check:
		if a := j.admitted(); a != nil {
			j.checked(a, s)
		}
	case *slip.Question:
		j.question(s)
	case *slip.Sweep:
		if j.verdict.Outcome == money.Read {
			return
		}
		j.account(j.p, j.arrival.from.address) // an elder's gets a mark
		pair := [2]*party{j.arrival.from, j.p}
		j.unswept[pair] = slices.DeleteFunc(j.unswept[pair], func(l *letter) bool { return l == j.arrival.letter })
		for _, debt := range s.Debts {
			owner := j.e.where(func(p *party) bool { return slip.WalletOf(p.address) == debt.Owner })[0]
			a := j.account(j.p, owner.address)
			j.move(a, slip.Swept, debt.Asset, int64(debt.Amount.Lo))
			a.swept.add(debt.Asset, int64(debt.Amount.Lo))
			j.suspendSwept(a)
		}
	}
}

// metDesk follows a key's turning a credit down, or a bounce off it.
func (j judge) metDesk(a *account) {
	switch {
	case !a.funded || a.holder.treasury == nil || j.isColleague(a.holder):
	case !a.open:
		a.foreign = true
		j.suspendSwept(a)
	case j.arrival.note.Stamp.IsBounce():
		j.takeAll(a)
	}
}

// suspendSwept takes what was swept out of the account of another treasury's desk.
func (j judge) suspendSwept(a *account) {
	for _, asset := range assets {
		if amount := a.swept[asset]; amount > 0 && a.foreign && !a.open {
			j.e.counts["a foreign desk's sweep is suspended"]++
			j.move(a, slip.Swept, asset, -amount)
			a.swept.add(asset, -amount)
		}
	}
}

// question holds the answer to what a recall would come to. That nothing has changed shows when the accounts are compared.
func (j judge) question(q *slip.Question) {
	from, a := j.arrival.from, j.account(j.p, q.Payee)
	c, allowed := a.credits[q.Recall], []slip.Reason{slip.Unclaimed}
	switch {
	case from.address != q.Payer || j.arrival.signer().full || j.verdict.Reason == slip.Paced && (c == nil || a.open):
		if len(j.outputs) > 0 {
			fail("false answer", "%v answers %v", j.p, from)
		}
		return
	case c == nil && slices.Contains(a.paidIn, q.Recall):
		allowed = []slip.Reason{slip.Claimed}
	case c == nil:
		allowed = []slip.Reason{slip.NoSuchCredit, slip.Claimed}
	case c.undone:
		allowed = []slip.Reason{slip.Recalled, slip.PayeeIsDesk}
	case a.open, a.givenUp, a.hasClaimed(c):
		allowed = []slip.Reason{slip.Claimed}
	case !j.isDue(c):
		allowed = []slip.Reason{slip.TooSoon}
	}
	for _, l := range j.outputs {
		if answer, is := l.slip.(*slip.Denial); is && l.to == j.arrival.signer() && answer.Ref == q.Asked &&
			slices.Contains(allowed, answer.Reason) {
			j.e.counts["question answered: "+answer.Reason.String()]++
			return
		}
	}
	fail("false answer", "%v does not tell %v one of %q", j.p, from, allowed)
}

// hasClaimed reports a wallet that is in use, or may have been under the earlier release.
func (a *account) hasClaimed(c *credit) bool {
	return a.holder.usedAsWallet() || a.holder.treasury == nil && (c.wasPassedOn() || len(a.swept) > 0)
}

func (c *credit) wasPassedOn() bool { return c.by.address != c.Payer && !c.by.isTeller() }

func (j judge) isDue(c *credit) bool {
	return c != nil && j.facts.Now >= c.at+slip.Time(claimPeriod.Milliseconds())
}

// admitted returns the sender's account, if the teller had to answer it.
func (j judge) admitted() *account {
	a := j.account(j.p, j.arrival.from.address)
	switch {
	case !j.p.keeps(a.holder.address), j.arrival.signer().full && j.verdict.Reason == slip.PayeeFull,
		!a.funded && j.verdict.Reason == slip.Paced,
		j.arrival.forged && j.arrival.mandate != nil && j.verdict.Reason == slip.Unreadable:
		if len(j.outputs) > 0 || j.verdict.Outcome != money.Read {
			fail("answered without a record", "%v answers %v", j.p, a.holder)
		}
		return nil
	case !a.funded:
		j.facts.Strangers--
		if j.facts.Strangers < 0 {
			fail("strangers are not paced", "%v answers %v", j.p, a.holder)
		}
	}
	if !j.heeded(a) {
		return nil
	}
	return a
}

func (j judge) order(a *account, o *slip.Order) {
	first, repeat := a.verdicts[o.Ref]
	paid := j.verdict.Outcome == money.Paid
	switch {
	case repeat && paid:
		fail("an id paid twice", "%v's %v", a.holder, o.Ref)
	case repeat && first.terms != o.Terms() && first.terms != slip.Terms{}: // a cancel that came first knew none
		first = verdict{reason: slip.OtherTerms, at: first.at}
	case !repeat:
		j.newOrder(a, o, paid)
		return
	}
	if first.entry > 0 && first.entry < a.holder.shutOuts[j.p.treasury] {
		j.e.counts["a repeat crosses a recovery"]++
	}
	event := map[bool]slip.Event{true: slip.Paid, false: slip.Refused}[first.reason == slip.None]
	if advice := j.told(a, event, first.entry); advice != nil && (advice.Reason != first.reason || !advice.Repeat || advice.First != first.at || !advice.Answers(o)) {
		fail("false verdict", "%v's repeat is told %+v, and the first verdict was %+v", a.holder, advice, first)
	}
}

func (j judge) newOrder(a *account, o *slip.Order, paid bool) {
	v, payee := verdict{terms: o.Terms(), reason: j.verdict.Reason, entry: a.number() + 1, at: j.facts.Now}, j.e.byAddress[o.Payee]
	late, poor := j.facts.Now > o.Deadline || j.hasExpired(o), a.balances()[o.Asset] < int64(o.Amount)
	frozen := j.facts.Account.EverBank(a.holder.address) && payee != a.holder
	switch {
	case paid && (late || frozen):
		fail("paid what it must refuse", "%v's order is late: %t, and a bank's: %t", a.holder, late, frozen)
	case !paid && j.verdict.Outcome != money.Refused, v.reason == slip.Expired && !late, v.reason == slip.LowBalance && !poor:
		fail("false verdict", "%v's new order gets %+v", a.holder, j.verdict)
	}
	j.checkControls(a, o, paid)
	j.checkGuard(a, o, paid)
	a.open, a.verdicts[o.Ref], a.latest = true, v, max(a.latest, o.Ref.Time())
	event, debit := slip.Refused, int64(0)
	if paid {
		event, debit = slip.Paid, int64(o.Amount)
	}
	if advice := j.move(a, event, o.Asset, -debit); advice != nil && (advice.Reason != v.reason || advice.Repeat || !advice.Answers(o)) {
		fail("false verdict", "%v is told %+v, and the verdict is %+v", a.holder, advice, j.verdict)
	}
	i := slices.IndexFunc(j.outputs, isTransfer)
	if paid && i < 0 {
		j.checkRoute(j.p, &slip.Transfer{Payment: o.Payment(a.holder.address)})
		j.creditWallet(j.p, o.Payment(a.holder.address))
	} else if i >= 0 && (!paid || j.outputs[i].slip.(*slip.Transfer).Payment != o.Payment(a.holder.address)) {
		fail("false verdict", "%v's order %+v makes %+v", a.holder, o, j.outputs[i].slip)
	}
}

func (j judge) inquiry(a *account) {
	var advice *slip.Advice
	if a.open {
		advice = j.told(a, slip.Stated, 0)
	} else {
		a.open = true
		advice = j.move(a, slip.Stated, "", 0)
	}
	if advice == nil {
		return
	}
	for _, address := range advice.Desks {
		if desk := j.e.byAddress[address]; !j.hasSwept(desk) {
			fail("false advice", "%v says that %v has swept", j.p, desk)
		}
	}
}

// hasSwept reports whether all has arrived that a desk sent this teller before it first said that it had swept.
func (j judge) hasSwept(desk *party) bool {
	first := j.firstEnd[[2]*party{desk, j.p}]
	return first != nil && !slices.ContainsFunc(j.unswept[[2]*party{desk, j.p}], func(l *letter) bool { return l.stamp.Number <= first.stamp.Number })
}

func (j judge) recall(r *slip.Recall) {
	from, asker := j.arrival.from, j.arrival.from
	a := j.account(j.p, r.Payee)
	c := a.credits[*r]
	if r.Payer == r.Payee && from == a.holder && j.arrival.stamp != nil && from.treasury != nil && !j.isColleague(from) && a.open {
		j.takesNothingBack()
		j.takeAll(a)
		return
	}
	if *r == (slip.Recall{Payer: from.address, Payee: from.address}) && j.arrival.stamp != nil && j.isColleague(from) {
		j.takesNothingBack()
		j.paidToOwner(a)
		return
	}
	if from == a.holder && j.arrival.stamp != nil {
		defer j.metDesk(a)
	}
	if r.Payer == r.Payee && j.arrival.stamp != nil && j.isColleague(from) && a.holder.treasury != nil && !j.isColleague(a.holder) {
		a.foreign = true
		j.suspendSwept(a)
	}
	if j.arrival.stamp == nil && c != nil && c.by == from && !c.undone && !a.open && j.facts.Account.HasLeft(from.address) {
		j.e.counts["a desk that has left recalls"]++
	} else if j.arrival.stamp == nil {
		if r.Payer == from.address && j.admitted() == nil {
			return
		}
		if r.Payer != from.address && len(j.outputs) > 0 {
			fail("recalled by another", "%v takes up %v's recall of another's payment", j.p, from)
		}
		asker = j.p
	}
	turnedDown := from == a.holder && j.arrival.stamp != nil || j.arrival.note.Stamp.IsBounce()
	claimed := c != nil && (a.givenUp || a.hasClaimed(c))
	if !turnedDown && c != nil && c.wasPassedOn() && asker.keeps(c.Payer) && j.isColleague(asker) { // a wallet's home asks in place of the desk that passed it on
		passedOnBy := c.by
		defer func() { c.by = passedOnBy }()
		c.by = asker
	}
	entitled := c != nil && (j.arrival.stamp != nil || r.Payer == from.address) && c.by == asker
	allowed := c != nil && !c.undone && !a.open && (turnedDown || j.isDue(c) && entitled && !claimed)
	if turnedDown && c != nil && !c.undone && a.holder.treasury != nil && !j.isColleague(a.holder) { // it can give no order
		allowed = len(a.verdicts) == 0 && !a.givenUp
	}
	if entitled && !a.open && j.verdict.Reason == slip.Claimed {
		j.e.counts["a sign of use stops a recall"]++
	}
	switch reason := j.verdict.Reason; {
	case j.verdict.Outcome != money.SentBack:
		undone := reason == slip.Recalled || reason == slip.PayeeIsDesk
		if allowed || entitled && undone != c.undone {
			fail("false verdict", "%v says of %v's recall of %+v: %v", j.p, from, c, reason)
		}
		return
	case !allowed:
		fail("wrongly recalled", "%v lets %v take back %+v; the account is open: %t", j.p, from, c, a.open)
	}
	c.undone = true
	j.move(a, slip.TakenBack, c.Asset, -int64(c.Amount))
	j.checkOthersCredits(a, c.Asset)
	if c.by == j.p && !j.e.byAddress[c.Payer].isTeller() {
		j.refund(c.Payment)
	}
}

// takesNothingBack is for a note that names no credit which could be undone.
func (j judge) takesNothingBack() {
	if j.verdict.Outcome == money.SentBack {
		fail("wrongly recalled", "%v undoes a credit for %v", j.p, j.arrival.letter)
	}
}

// checkOthersCredits fails if a credit went back with another payer's money.
func (j judge) checkOthersCredits(a *account, asset string) {
	var others int64
	for _, c := range a.credits {
		if !c.undone && c.Asset == asset {
			others += int64(c.Amount)
		}
	}
	if left := a.balances()[asset]; left < others {
		fail("wrongly recalled", "%v is left with %d %s at %v, where others paid in %d", a.holder, left, asset, j.p, others)
	}
}

// checkNeed fails if a new id has a teller search its archive. The oracle's books must be as the step found the register.
func (o *oracle) checkNeed(p *party, s step) {
	if s.arrival == nil || s.verdict.Need.Question != money.Archived {
		return
	}
	order, is := s.arrival.slip.(*slip.Order)
	if is && order.Ref.Time() > o.account(p, s.arrival.from.address).latest {
		fail("a new id is searched for", "%v, for %v", p, s.arrival.from)
	}
}

// checkAccounts compares a teller's register and its balances with the oracle's books.
func (o *oracle) checkAccounts(teller *party) {
	total := sums{}
	for _, key := range teller.keysOf(money.AccountTable) {
		var got money.Account
		if codec.Decode(teller.register[key], &got) != nil {
			continue
		}
		want := o.accounts[accountName{teller, slip.Wallet([]byte(key[1:]))}]
		if want == nil || got.Number != want.number() || (got.Holder != nil) != want.open || !maps.Equal(sumsOf(got.Balances), want.balances()) {
			fail("wrong account", "%v has %+v, and should have %+v", teller, got, want)
		}
		for asset, amount := range want.balances() {
			total.add(asset, amount)
		}
	}
	o.checkOffers(teller, total)
	if got := sumsOf(teller.balances); !maps.Equal(got, total) {
		fail("wrong account", "%v holds %v, and its accounts and offers add up to %v", teller, got, total)
	}
}

// checkViews compares what a wallet believes with what its accounts held at that number, or in the end with what they hold.
func (o *oracle) checkViews(wallet *party, latest bool) {
	draft := money.NewDraft(&money.Facts{}, wallet.register, ledger.Balances{})
	for _, t := range []*treasury{o.e.home, o.e.abroad, o.e.sham} {
		view, a := draft.View(t.id), &account{history: []sums{{}}}
		if _, trusted := wallet.trusted[t.id]; trusted && len(t.Tellers.Addresses) > 0 {
			a = o.account(o.e.homeOf(t, wallet.wallet().address), wallet.wallet().address)
		}
		if end := wallet.shutOuts[t]; end > 0 && view.Number >= end {
			if view.Number > end || len(view.Balances) > 0 {
				fail("wrong view", "%v was replaced at %d, and knows %+v of %s", wallet, end, view, t.Name)
			}
			continue
		}
		if view.Number > a.number() || !maps.Equal(sumsOf(view.Balances), a.history[view.Number]) || view.Open && !a.open || view.Number < o.seen[seenName{wallet, t}] ||
			latest && a.mailbox() == wallet && view.Number != a.number() {
			fail("wrong view", "%v believes %+v of %s, and its history is %v", wallet, view, t.Name, a.history)
		}
		o.seen[seenName{wallet, t}] = view.Number
	}
}

type seenName struct {
	wallet   *party
	treasury *treasury
}
