package money

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// Before there were tellers, each desk recorded what it owed the wallets that it had paid. It moves those debts
// to the wallets' homes, and deletes them in the transition that sends them. So each is in one place at any time.

// Sweep moves the debts under these keys, of which a transition holds some thousands. One whose home is full stays,
// and so do all while a colleague is Unheard.
func (d *Draft) Sweep(keys []string) Verdict {
	return d.step(paymentRoom, func() Verdict {
		if !d.facts.hasTellers() {
			return because(Refused, slip.NoTellers)
		}
		if d.awaitsRows() {
			return Verdict{}
		}
		tellers, debts := d.facts.Account.Tellers.Addresses, map[format.Address][]slip.Holding{}
		for _, key := range keys {
			debt, ok := d.holding(key)
			if home := debt.Owner.Home(tellers); ok && d.isOwed(debt) {
				if d.facts.Full(home) {
					continue
				}
				debts[home] = append(debts[home], debt)
			}
			d.set(key, nil)
		}
		for _, home := range tellers {
			for part := range slices.Chunk(debts[home], slip.MaxSwept) {
				d.sendSweep(home, part, false)
			}
		}
		return Verdict{Outcome: Paid}
	})
}

// isOwed reports whether a debt is a wallet's. Only a person can tell whether one to a bank was settled outside, so that goes to suspense.
// One to an elder is void, since that desk credits the payments themselves. A desk that joined later does not.
func (d *Draft) isOwed(debt slip.Holding) bool {
	if d.facts.bankOf(debt.Owner) != (format.Address{}) {
		d.add(SuspenseKey(debt.Owner, debt.Asset), amount(debt.Amount))
		return false
	}
	return !d.isVoid(debt)
}

func (d *Draft) isElder(desk format.Address) bool {
	return d.ask(Need{Question: Elder, Desk: desk}).Yes
}

// EndSweep tells each teller that the desk has no debts left, unless it has told it so before.
// It reports NoRoom while one that must be told is full.
func (d *Draft) EndSweep() Verdict {
	return d.step(paymentRoom, func() Verdict {
		if !d.facts.hasTellers() {
			return because(Refused, slip.NoTellers)
		}
		for _, home := range d.facts.Account.Tellers.Addresses {
			if sent, _ := load[sweeps](d, sweepKey(home)); sent.total > 0 {
				continue
			}
			if d.facts.Full(home) {
				return Verdict{Outcome: NoRoom}
			}
			d.sendSweep(home, nil, true)
		}
		return Verdict{}
	})
}

func (d *Draft) sendSweep(home format.Address, debts []slip.Holding, last bool) {
	sent, _ := load[sweeps](d, sweepKey(home))
	sent.count++
	sweep := &slip.Sweep{Debts: debts}
	if last || sent.total > 0 { // or a later sweep would be counted in place of one that is still on its way
		sent.total, sweep.Total = sent.count, sent.count
	}
	d.put(sweepKey(home), &sent)
	d.send(home, sweep)
}

// swept credits a desk's debts to their accounts. Those credits are final.
func (d *Draft) swept(note *Note, sweep *slip.Sweep) Verdict {
	if !d.facts.isColleague(note.Stamp) {
		return because(Read, slip.Untrusted)
	}
	verdict := Verdict{Outcome: Credited}
	for _, debt := range sweep.Debts {
		advice := slip.Advice{Event: slip.Swept, Party: note.From, Asset: debt.Asset, Amount: debt.Amount}
		if !d.facts.keeps(debt.Owner) || !d.creditAccount(d.account(debt.Owner), nil, advice) {
			verdict = d.suspend(debt.Owner, debt.Asset, amount(debt.Amount), slip.ManyAssets)
		} else {
			d.noteSwept(debt)
		}
	}
	if len(sweep.Debts) == 0 { // as EndSweep's is, so no money waits for the answer
		d.markElder(note.From)
	}
	got, _ := load[sweeps](d, sweepKey(note.From))
	d.put(sweepKey(note.From), &sweeps{got.count + 1, max(got.total, sweep.Total)})
	return verdict
}
