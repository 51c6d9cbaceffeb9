package money

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
)

// A survivor is a note that has outlasted the transition which paid it. Rebooking does what that transition did, but for
// the note. The note's flow counts at once. Its money leaves the books as soon as it is there, and its owner is known.
// Until then no flow explains that money, so a close shows it as a change of the opening position.

const (
	survivorPrefix = ReconciledKey + "s" // a rebooked for each survivor
	arrearsPrefix  = ReconciledKey + "a" // a ledger.Sum for each owner and asset
)

// A Survivor is such a note, as its recipient has it.
type Survivor struct {
	// Payment has no Payer and no Payee if only a teller's chain tells of it.
	slip.Payment
	Mailbox format.Address // that it went to
	Return  bool           // it sent the Payment back
	Kept    bool           // and a lone key has since credited that after all, so it is debited as a payment is
	Trade   *slip.Trade    // of a fill, a release, a refused take, a take, or a share of an offer
	// Request says that PaysRequest holds. Its Payer then tells it from the others with that Ref.
	Request bool
	// Refunds is as in a Payment, and nil if that is not known: only the payer's own folder says it.
	Refunds *string
}

// A rebooked is the record of a Survivor.
type rebooked struct {
	payee  format.Address
	asset  string
	amount uint64
	open   bool // it waits for the order or the note that caused it
}

func (r *rebooked) Code(c *codec.Coder) {
	r.payee.Code(c)
	c.Text(&r.asset, ledger.MaxAsset)
	codec.Uint(c, &r.amount)
	c.Bool(&r.open)
}

func (r *rebooked) is(p *slip.Payment) bool {
	return r.asset == p.Asset && r.amount == p.Amount && (r.payee == p.Payee || r.payee == format.Address{})
}

func survivorKey(ref slip.Ref, isReturn bool) string {
	return survivorPrefix + string(append(ref[:], flagIf(isReturn, 1)))
}

// PaysRequest reports a wallet's payment of a shop's request, or its return, that one member has sent another.
func PaysRequest(account *format.Account, from, to format.Address, p *slip.Payment) bool {
	members := account.Index(from) >= 0 && account.Index(to) >= 0 && account.IsTeller(from) != account.IsTeller(to)
	return members && till.IsRequest(p.Ref) && p.Payer != format.Address{} && p.Payer != from && p.Payer != to
}

// requestName stands for the Ref of such a payment among survivors, since all who pay one request have the same.
func requestName(p *slip.Payment) slip.Ref { return ShareName(p.Ref, p.Payer) }

func arrearsKey(owner slip.Wallet, asset string) string {
	return arrearsPrefix + string(owner[:]) + asset
}

// Rebook books a survivor once, however often it is given. It is Paid if its payer is debited, Suspended if it
// must wait for its cause to come again, and Read if it was rebooked before.
func (d *Draft) Rebook(s Survivor) Verdict {
	return d.step(paymentRoom, func() Verdict {
		f, key := d.facts, survivorKey(s.Name(), s.Return)
		if d.get(key) != nil || !s.Return && d.get(settledKey(s.Ref)) != nil { // the chain has it, as a payment out of suspense
			return Verdict{}
		}
		if s.Request && d.get(survivorKey(s.Ref, s.Return)) != nil { // from a row that named no payer
			return Verdict{}
		}
		record := rebooked{payee: s.Payee, asset: s.Asset, amount: s.Amount}
		switch {
		case s.Return && s.Trade != nil && f.isTeller():
			record.open = true
			d.redoTrade(&s)
			d.countCause(&s)
		case s.Return && !s.Kept, f.isTeller() && (s.Payer == format.Address{} || s.Payer == f.Self): // a teller itself pays only out of suspense
			record.open = true
		case f.isTeller() && f.keeps(slip.WalletOf(s.Payer)):
			d.rebookOrder(s.Payer, &slip.Order{Ref: s.Ref, Payee: s.Payee, Asset: s.Asset, Amount: s.Amount})
		case f.isTeller(), s.Payer != f.Self && s.Payer != format.Address{}:
			return because(Refused, slip.Misrouted)
		case f.Account != nil:
			d.add(arrearsKey(slip.WalletOf(f.Self), s.Asset), amountOf(&s.Payment))
			d.collectOwn(s.Asset)
			if s.Trade == nil {
				d.notePossibleRefund(&s)
			}
		case !d.debit(s.Asset, amountOf(&s.Payment)): // a lone key can consume its funding first
			return because(Refused, slip.LowBalance)
		}
		if !record.open && !f.isTeller() && !s.Return {
			d.countSpent(s.Asset, s.Amount)
		}
		d.countSurvivor(&s)
		d.put(key, &record)
		d.markRebooked()
		if record.open {
			return Verdict{Outcome: Suspended}
		}
		return Verdict{Outcome: Paid}
	})
}

// countSurvivor notes the flow that the recipient's books have too. A return to an outsider was never the treasury's money.
func (d *Draft) countSurvivor(s *Survivor) {
	sum := amountOf(&s.Payment)
	if d.facts.inRoster(s.Mailbox) {
		d.flow(ToMember, s.Mailbox, 0, s.Asset, sum)
	} else if !s.Return {
		d.add(d.payoutKey(d.facts.Self, &s.Payment), sum)
		d.flow(PaidOut, s.Mailbox, 0, s.Asset, sum)
	}
}

// rebookOrder debits an account for an order whose transfer exists. No deadline, limit or balance can refuse it any more.
func (d *Draft) rebookOrder(from format.Address, o *slip.Order) {
	a := d.account(slip.WalletOf(from))
	d.add(arrearsKey(a.wallet, o.Asset), amount{Lo: o.Amount})
	d.collect(a, o.Asset)
	a.countSpent(d.facts.Now, o.Asset, o.Amount)
	if key := verdictKey(a.wallet, o.Ref); d.get(key) == nil {
		d.put(key, &pastVerdict{order: bareFingerprint(from, o), entry: a.Number + 1}) // its time is lost
	}
	d.loseGuard(a)
	a.Holder, a.Funded, a.Latest = &from, true, max(a.Latest, o.Ref.Time())
	d.enter(a, nil, slip.Advice{
		Event: slip.Paid, Ref: o.Ref, Party: o.Payee, Asset: o.Asset, Amount: ledger.Sum{Lo: o.Amount}, Terms: o.Terms(),
	})
}

// loseGuard has the next entry count as the order of a device of its own, since its guard is not known.
func (d *Draft) loseGuard(a *account) { d.put(guardKey(a.wallet), &guarded{last: d.nextEntry(a)}) }

// bareFingerprint is that of a rebooked order, whose enclosure only its payee could open.
func bareFingerprint(from format.Address, o *slip.Order) fingerprint {
	digest := sha256.Sum256(codec.Encode(new(o.Payment(from))))
	return fingerprint(digest[:])
}

// causedSurvivor reports whether a survivor has waited for this payment or its return, and ends that wait.
func (d *Draft) causedSurvivor(p *slip.Payment, isReturn bool) bool {
	if !d.awaitsCause(p, isReturn) {
		return false
	}
	key := survivorKey(p.Ref, isReturn)
	record, _ := load[rebooked](d, key)
	record.open = false
	d.put(key, &record)
	return true
}

// awaitsCause reports a survivor that waits for this payment or its return.
func (d *Draft) awaitsCause(p *slip.Payment, isReturn bool) bool {
	if !d.hasRebooked() {
		return false
	}
	record, _ := load[rebooked](d, survivorKey(p.Ref, isReturn))
	return record.open && record.is(p)
}

// wasSentBack reports a transfer that a lost transition has sent back, so that its payer has the money.
// All who pay one request of a shop's have the same Ref, so only a survivor that names its payer tells of those.
func (d *Draft) wasSentBack(note *Note, t *slip.Transfer) bool {
	shared := d.facts.Account != nil && t.Payer != note.From && till.IsRequest(t.Ref)
	p := t.Payment
	if shared && d.hasRebooked() {
		p.Ref = requestName(&p)
	}
	return d.awaitsCause(&p, true)
}

// hasSurvived is causedSurvivor for a return.
func (d *Draft) hasSurvived(r *slip.Return) bool {
	if !d.hasRebooked() {
		return false
	}
	p, byPayer := r.Payment, r.Payment
	p.Ref, byPayer.Ref = r.Name(), requestName(&r.Payment)
	return d.causedSurvivor(&byPayer, true) || d.causedSurvivor(&p, true)
}

// settleSurvivor makes a payment out of suspense with no note, if that has survived. A desk's balance gets back what Rebook took.
func (d *Draft) settleSurvivor(p *slip.Payment) (_ slip.Reason, survived bool) {
	if !d.hasRebooked() {
		return slip.None, false
	}
	record, survived := load[rebooked](d, survivorKey(p.Ref, false))
	switch {
	case !survived:
	case !record.is(p):
		return slip.OtherTerms, true
	case !d.causedSurvivor(p, false) && !d.credit(p.Asset, amountOf(p), ledger.MaxAssets):
		return slip.ManyAssets, true
	}
	return slip.None, survived
}

// collect takes an account's arrears out of its balance, as far as that goes. The caller stores the account.
func (d *Draft) collect(a *account, asset string) {
	if sum := d.takeArrears(a.wallet, asset, a.Balances.Of(asset)); !sum.IsZero() {
		d.debitAccount(a, asset, sum)
	}
}

// collectOwn is collect for a desk's balance.
func (d *Draft) collectOwn(asset string) {
	if sum := d.takeArrears(slip.WalletOf(d.facts.Self), asset, d.Balances.Of(asset)); !sum.IsZero() {
		d.debit(asset, sum)
		d.Collected++
	}
}

func (d *Draft) takeArrears(owner slip.Wallet, asset string, most amount) amount {
	key := arrearsKey(owner, asset)
	sum := d.sum(key)
	if sum.Cmp(most) > 0 {
		sum = most
	}
	if !sum.IsZero() {
		d.take(key, sum)
	}
	return sum
}

// Survived counts the payments of a batch that were rebooked. With differs, one of their Refs paid something else.
func Survived(register Register, batch []Payment) (count int, differs bool, _ error) {
	for _, p := range batch {
		value, err := register.Get(survivorKey(p.Ref, false))
		if err != nil {
			return 0, false, err
		}
		var record rebooked
		if value != nil && codec.Decode(value, &record) == nil {
			count++
			differs = differs || !record.is(&slip.Payment{Payee: p.To, Asset: p.Asset, Amount: p.Amount})
		}
	}
	return count, differs, nil
}
