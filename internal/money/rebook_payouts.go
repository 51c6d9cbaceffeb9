package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can lose the transition in which a bank turned a payout down. The payout then waits again, and only its
// payer's chain has the return. So a lone key credits no payout from before the mark until that payer has listed.

// HeardKey holds the mark of the last recovery for which a lone key has rebooked the returns that a payer has.
func HeardKey(payer format.Address) string { return ReconciledKey + "h" + string(payer[:]) }

// Hear records that.
func (d *Draft) Hear(payer format.Address, mark slip.Time) {
	d.setSum(HeardKey(payer), amount{Lo: uint64(mark)})
}

// HasHeard reports whether the record under a HeardKey answers for a mark.
func HasHeard(record []byte, mark slip.Time) bool {
	var heard ledger.Sum
	return codec.Decode(record, &heard) == nil && heard.Lo >= uint64(mark)
}

// mayHaveReturned reports a payout that this key would credit, and that a lost transition may have sent back.
func (d *Draft) mayHaveReturned(note *Note) bool {
	f := d.facts
	isPayout := f.Account == nil && note.Stamp.Account != format.Hash{}
	return isPayout && MayBeLost(d.noteTime, f.Mark) && note.Refusal.Reason == slip.None && d.believes(note) &&
		!HasHeard(d.get(HeardKey(note.From)), f.Mark)
}
