package economy

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Now and then a member gets a twin from which a recovery has taken its last transitions. The twin rebooks the notes that
// those paid, and consumes again what they consumed. It must then have the member's money and flows, and have paid nobody anew.

// recoveries is the state of that.
type recoveries struct {
	rand  *rand.Rand // of its own, so that a twin changes no run
	twins map[*party]*twin
}

type twin struct {
	party
	lost []*transition
	// lostMailbox says that the desks' offers and takes do not come again.
	lostMailbox bool
}

func (w *twin) again() *twin { return &twin{party: w.copy(), lost: w.lost} }

func (w *twin) lostSteps(yield func(step) bool) {
	for _, t := range w.lost {
		for _, s := range t.steps {
			if !yield(s) {
				return
			}
		}
	}
}

// tendTwin follows each commit.
func (e *economy) tendTwin(p *party, t *transition) {
	r := &e.recoveries
	switch w := r.twins[p]; {
	case p == e.bank && p.treasury == nil:
		e.tendBanksTwin(p, t)
	case w != nil && (t.Draft == nil || p.recovered || slices.ContainsFunc(t.steps, func(s step) bool { return !canLose(p, s) })):
		delete(r.twins, p)
	case w != nil:
		w.lost = append(w.lost, t)
		e.recover(p, w.again())
		if p.isTeller() {
			e.giveUpOnDesks(w.again())
			e.giveUpOnPayees(p, w.again())
			e.recover(p, &twin{party: w.copy(), lost: w.lost, lostMailbox: true})
		}
	case p.treasury != nil && !p.forges && !p.recovered && p.register[money.FlowTable] != nil && r.rand.IntN(4) == 0:
		r.twins[p] = &twin{party: p.copy()}
	}
}

// copy returns a chain with nothing archived.
func (p *party) copy() party {
	c := *p
	c.balances, c.register, c.archive = slices.Clone(p.balances), maps.Clone(p.register), nil
	maps.Copy(c.register, p.archive)
	return c
}

// canLose reports a step whose money all comes to the same place when it is rebooked or taken again.
func canLose(p *party, s step) bool {
	if s.arrival == nil {
		return s.batch != nil || s.deal != nil || len(s.outputs) > 0 && len(parcelsOf(s)) == len(s.outputs)
	}
	note, paid := &s.arrival.note, len(survivorsOf(s)) > 0
	says := note.Slip
	if m, is := says.(*slip.Mandate); is && paid &&
		!slices.ContainsFunc(s.outputs, isStatement) { // so it has replaced no key
		says = m.Slip
	}
	switch says.(type) {
	case *slip.Take: // rebooking ends a wallet's offers, and a real teller's all end before a take could be judged anew
		legs := len(slices.DeleteFunc(survivorsOf(s), func(s money.Survivor) bool { return !s.Trade.Filled() }))
		isFill := s.verdict.Reason == slip.None
		return note.Stamp == nil && (paid || s.verdict.Outcome == money.Refused) || isFill && legs == 2 || !isFill && paid && s.verdict.Reason != slip.PayeeFull
	case *slip.Offer:
		return note.Stamp != nil && (s.verdict.Outcome == money.Credited || paid)
	case *slip.List:
		return !s.arrival.from.full
	case *slip.Order:
		return note.Bounce == nil && (paid || s.verdict.Outcome == money.Refused)
	case *slip.Transfer:
		return note.Bounce == nil && (s.verdict.Outcome == money.Credited || paid && !p.isTeller())
	}
	return note.Plain != nil && note.Stamp == nil
}

func isStatement(l *letter) bool {
	advice, is := l.slip.(*slip.Advice)
	return is && advice.Event == slip.Stated
}

func survivorsOf(s step) (all []money.Survivor) {
	for _, l := range s.outputs {
		if t, is := l.slip.(*slip.Transfer); is && t.Amount > 0 {
			request := l.from.isTeller() && paysRequest(l, t.Payment)
			all = append(all, money.Survivor{Payment: t.Payment, Mailbox: l.to.address, Request: request})
		} else if r, is := l.slip.(*slip.Return); is {
			all = append(all, money.Survivor{
				Payment: r.Payment, Mailbox: l.to.address, Return: true, Trade: r.Trade,
				Request: r.Trade == nil && l.to.isTeller() && paysRequest(l, r.Payment),
			})
		} else if d, is := l.slip.(slip.Deal); is {
			_, isTake := d.(*slip.Take)
			o := d.Order()
			o.Payee = l.to.address
			all = append(all, money.Survivor{Payment: o.Payment(l.from.address), Mailbox: l.to.address, Trade: &slip.Trade{Taker: isTake}})
		}
	}
	return all
}

// paysRequest reports a wallet's payment of a request, or its return, between a teller and a shop.
func paysRequest(l *letter, p slip.Payment) bool {
	members := l.from.treasury != nil && l.from.treasury == l.to.treasury
	return members && money.PaysRequest(l.from.treasury.Account, l.from.address, l.to.address, &p)
}

// parcelsOf returns the sweeps and estates of a step.
func parcelsOf(s step) (all []held) {
	for _, l := range s.outputs {
		if p := money.ParcelOf(&money.Note{ID: sha256.Sum256(l.id[:]), Stamp: l.stamp, Slip: l.slip}); p != nil {
			all = append(all, held{p, l.to.address})
		}
	}
	return all
}

type held struct {
	*money.Parcel
	by format.Address
}

// rebookParcels gives each twice.
func (e *economy) rebookParcels(w *twin) {
	for _, t := range slices.Concat(w.lost, w.lost) {
		for _, s := range t.steps {
			for _, p := range parcelsOf(s) {
				verdict := w.step(t, func(d *money.Draft) money.Verdict { return d.RebookParcel(p.Parcel, p.by) })
				e.counts[fmt.Sprintf("%T rebooked: %v", p.Slip, verdict.Outcome)]++
			}
		}
	}
}

// sweepAgain takes the debts that a lost sweep took, some of which were void or a bank's.
func (w *twin) sweepAgain(t *transition, s step) {
	if parcels := parcelsOf(s); len(parcels) == 0 {
		return
	} else if _, is := parcels[0].Slip.(*slip.Sweep); !is {
		return
	}
	keys := slices.DeleteFunc(w.keysOf(ledger.OwedPrefix), func(key string) bool { value, edited := t.Edits[key]; return !edited || value != nil })
	w.step(t, func(d *money.Draft) money.Verdict { return d.Sweep(keys) })
}

func (e *economy) recover(p *party, w *twin) {
	var survivors []money.Survivor
	for s := range w.lostSteps {
		survivors = append(survivors, survivorsOf(s)...)
	}
	refs := map[slip.Ref]bool{}
	for _, s := range survivors {
		if refs[s.Name()] { // a forger has used another's
			return
		}
		refs[s.Name()] = true
	}
	held := w.keysOf(money.HeldTable)
	for _, i := range e.recoveries.rand.Perm(2 * len(survivors)) { // each is listed twice
		s := survivors[i/2]
		if i/2%2 == 0 && w.treasury.IsTeller(s.Mailbox) && !s.Request { // as that teller's chain tells of it
			s.Payer, s.Payee = format.Address{}, format.Address{}
		}
		verdict := w.step(w.lost[len(w.lost)-1], func(d *money.Draft) money.Verdict { return d.Rebook(s) })
		e.counts["survivor "+verdict.Outcome.String()]++
		if s.Trade.Filled() {
			e.counts["a trade is rebooked"]++
		}
	}
	for _, key := range w.keysOf(money.HeldTable) {
		if !slices.Contains(held, key) {
			w.step(w.lost[0], func(d *money.Draft) money.Verdict { return d.Release(key) })
		}
	}
	e.rebookParcels(w)
	// Notes come in any order, so a desk gets those first that it had sent back.
	comesFirst := func(s step) bool { return !p.isTeller() && s.arrival != nil && s.verdict.Outcome == money.SentBack }
	for _, t := range w.lost {
		for _, s := range t.steps {
			if comesFirst(s) {
				w.step(t, func(d *money.Draft) money.Verdict { return d.Book(new(s.arrival.note)) })
			}
		}
	}
	for _, t := range w.lost {
		for _, s := range t.steps {
			w.sweepAgain(t, s)
			if s.arrival == nil || s.verdict.Outcome == money.Refused || comesFirst(s) {
				continue
			}
			if _, isDeal := s.arrival.slip.(slip.Deal); isDeal && s.arrival.note.Stamp != nil && w.lostMailbox {
				e.counts["a deal is lost with its teller's chain"]++
				continue
			}
			t := t
			switch s.arrival.slip.(type) {
			case *slip.Offer, *slip.List: // which must find the offers that they did
				t = &transition{facts: new(*t.facts)}
				t.facts.Now -= lateness
			}
			if s.arrival.mandate != nil {
				e.counts["a mandate is booked again"]++
			}
			again := w.step(t, func(d *money.Draft) money.Verdict { return d.Book(new(s.arrival.note)) })
			if s.verdict.Outcome == money.Paid && again.Reason != slip.None {
				fail("wrong rebooking", "%v refuses an order that was paid: %v", p, again.Reason)
			}
		}
	}
	surplus := w.books()
	for entry, amount := range new(p.copy()).books() {
		surplus[entry] -= amount
	}
	for entry, amount := range surplus {
		// The rest of a lost offer is missing, but the flows must explain all that is there.
		if amount != 0 && (!w.lostMailbox || entry.channel.Way == money.OpeningIn) {
			fail("wrong rebooking", "%v has %d too much in %+.8x, having lost %v", p, amount, entry, w.lost)
		}
	}
}

const lateness = slip.Time(10 * orderLife / time.Millisecond)

// step commits a rule with the facts of a lost transition, but once every deadline has passed.
func (w *twin) step(lost *transition, rule func(*money.Draft) money.Verdict) money.Verdict {
	facts := *lost.facts
	facts.Now, facts.Unread, facts.Strangers = facts.Now+lateness, false, 1
	facts.Full, facts.MayReturn = func(format.Address) bool { return false }, func(format.Address, bool) bool { return true }
	facts.Answers = maps.Clone(facts.Answers)
	facts.Answers[money.Need{Question: money.MoneyIn}] = money.Answer{}
	facts.Answers[money.Need{Question: money.PricesIn}] = money.Answer{}
	d := money.NewDraft(&facts, w.register, w.balances)
	verdict := rule(d)
	for _, out := range d.Outputs {
		switch out.Slip.(type) {
		case *slip.Transfer, *slip.Return, *slip.Sweep:
			fail("paid again after a recovery", "%v makes %T%+v, having lost %v", &w.party, out.Slip, out.Slip, w.lost)
		}
	}
	w.number++
	d.RecordFlows(w.number, foldEvery)
	w.balances = d.Balances
	maps.Copy(w.register, d.Edits)
	return verdict
}

// A bookEntry names one of a member's amounts: its balance, a wallet's, a record's sum, or the sum of a channel's flows.
type bookEntry struct {
	account string
	channel money.Channel
}

func (p *party) books() map[bookEntry]int64 {
	all := map[bookEntry]int64{}
	for asset, amount := range sumsOf(p.balances) {
		all[bookEntry{"own", money.Channel{Asset: asset}}] = amount
	}
	for _, key := range p.keysOf(money.AccountTable) {
		var a money.Account
		_ = codec.Decode(p.register[key], &a) // the oracle checks that
		for asset, amount := range sumsOf(a.Balances) {
			all[bookEntry{key, money.Channel{Asset: asset}}] = amount
		}
	}
	for _, key := range p.keysOf(money.SaleTable) {
		if sale := new(money.Sale); key[len(key)-1] == 0 && codec.Decode(p.register[key], sale) == nil {
			all[bookEntry{account: key + string(sale.Payer[:])}] = int64(sale.Amount)
		}
	}
	for _, key := range p.keysOf(ledger.OwedPrefix, ledger.PaidOutPrefix, money.SuspenseTable) {
		var sum ledger.Sum
		_ = codec.Decode(p.register[key], &sum) // the oracle checks that
		all[bookEntry{account: key}] = int64(sum.Lo)
	}
	for _, key := range p.keysOf(money.FlowTable) {
		for _, f := range money.FlowsIn(p.treasury.Account, key, p.register[key]) {
			amount := int64(f.Sum.Lo)
			if f.Way == money.OpeningOut {
				f.Way, amount = money.OpeningIn, -amount
			}
			all[bookEntry{channel: f.Channel}] += amount
			if f.Way == money.FromMember {
				all[bookEntry{"notes", f.Channel}] += int64(f.Count)
			}
		}
	}
	return all
}
