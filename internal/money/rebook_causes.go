package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// A teller's mailbox is mostly lost with its chain, so a desk's take or offer may never come again. But a desk that
// holds a leg of it has kept the debit, which was earlier, and the leg proves that the note had arrived. So that flow
// counts at once, and not again if the note does come.

const countedPrefix = ReconciledKey + "c" // how much of a desk's take or offer has been counted so

func countedKey(desk format.Address, ref slip.Ref) string {
	return countedPrefix + string(desk[:len(slip.Wallet{})]) + string(ref[:])
}

// countCause follows the rebooking of a desk's leg, release or refused take.
func (d *Draft) countCause(s *Survivor) {
	asset, paidOut := s.Asset, d.sum(goneKey(s.Payer, s.Ref)).Add(d.sum(goneKey(s.Payer, fillName(s.Ref))))
	switch leg := (&slip.Return{Payment: s.Payment, Trade: s.Trade}); {
	case s.Mailbox != s.Payer: // an heir has it
		return
	case s.Trade.Filled():
		asset = s.Trade.Asset
	case s.Trade.Taker && d.get(heldKey(s.Payer, causeOf(leg))) == nil: // or the chain has the take
		paidOut = amountOf(&s.Payment)
	}
	key := countedKey(s.Payer, s.Ref)
	counted := d.sum(key)
	if paidOut.Cmp(counted) <= 0 || !d.facts.inRoster(s.Payer) {
		return
	}
	d.setSum(key, paidOut)
	// The rest of an offer is lost with its note, which a close must go on missing.
	notes := uint64(flagIf(s.Trade.Taker, 1))
	if s.Trade.Taker { // which a take's change alone is not
		d.setSum(countedKey(s.Payer, fillName(s.Ref)), amount{Lo: 1})
	}
	d.addFlow(Flow{Channel: Channel{FromMember, s.Payer, asset}, Count: notes, Sum: paidOut.Sub(counted)})
}

// countRestOf notes the flow of a deal that countCause has counted some of, and reports whether it is one.
func (d *Draft) countRestOf(note *Note) bool {
	deal, isDeal := note.Slip.(slip.Deal)
	if !isDeal || !d.facts.isTeller() || !d.hasRebooked() {
		return false
	}
	o := deal.Order()
	key := countedKey(note.Stamp.Partition, o.Ref)
	counted := lesser(d.sum(key), amount{Lo: o.Amount})
	if counted.IsZero() {
		return false
	}
	d.set(key, nil)
	notes, rest := uint64(1), o.Amount-counted.Lo
	if d.take(countedKey(note.Stamp.Partition, fillName(o.Ref)), amount{Lo: 1}) {
		notes = 0
	}
	if notes+rest > 0 {
		d.addFlow(Flow{Channel{FromMember, note.Stamp.Partition, o.Asset}, note.Stamp.Number, notes, amount{Lo: rest}})
	}
	return true
}
