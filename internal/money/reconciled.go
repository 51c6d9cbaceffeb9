package money

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery from too many old disks can lose the end of a chain, and keep notes which that had paid. Nothing in the chain
// shows this. So a payer whose chain lacks the network's last recovery pays nothing, until it has rebooked those notes.

// ReconciledKey holds a chain's Reconciled.
const ReconciledKey = "R"

// FirstReconciledKey holds the Reconciled of a chain's first recovery, once there is a second. Rows of the first may still come.
const FirstReconciledKey = ReconciledKey + "f"

// A Reconciled says which recoveries a chain has answered for.
type Reconciled struct {
	Mark slip.Time // of the last one
	// The chain paid nothing new after transition From, up to Through. Lost transitions had those numbers.
	From, Through uint64
	Open          bool // a later recovery is being answered for, and From is that one's
	Rebooked      bool // the register has records of survivors
}

// Code implements codec.Value.
func (r *Reconciled) Code(c *codec.Coder) {
	codec.Uint(c, &r.Mark)
	codec.Uint(c, &r.From)
	codec.Uint(c, &r.Through)
	c.Bool(&r.Open)
	c.Bool(&r.Rebooked)
}

// ReconciledIn reads the record. One that is absent, or that only a thief could have written, answers for nothing.
func ReconciledIn(value []byte) (r Reconciled) {
	if value == nil || codec.Decode(value, &r) != nil {
		return Reconciled{}
	}
	return r
}

func (d *Draft) reconciled() Reconciled { return ReconciledIn(d.get(ReconciledKey)) }

// BeginReconciling notes where the chain stood, unless an earlier try has.
func (d *Draft) BeginReconciling(from uint64) {
	if r := d.reconciled(); !r.Open {
		if r.Mark > 0 && d.get(FirstReconciledKey) == nil {
			d.put(FirstReconciledKey, &r)
		}
		r.From, r.Open = from, true
		d.put(ReconciledKey, &r)
	}
}

// EndReconciling answers for all recoveries up to a mark. The draft's number must be past all that the survivors'
// stamps have: a close counts a note once the root has the payer's transition of that number.
func (d *Draft) EndReconciling(mark slip.Time, number uint64) {
	r := d.reconciled()
	r.Mark, r.Through, r.Open = mark, number, false
	d.put(ReconciledKey, &r)
	d.forgetOffers()
}

// AnswerFor answers for a recovery in which the chain has lost no payment, unless it has already.
func (d *Draft) AnswerFor(mark slip.Time) {
	if r := d.reconciled(); !r.Open && r.Mark < mark {
		r.Mark = mark
		d.put(ReconciledKey, &r)
		d.forgetOffers()
	}
}

func (d *Draft) markRebooked() {
	if r := d.reconciled(); !r.Rebooked {
		r.Rebooked, d.readReconciled, d.rebooks = true, true, true
		d.put(ReconciledKey, &r)
	}
}

// hasRebooked spares all other chains the reads of survivors and arrears.
func (d *Draft) hasRebooked() bool {
	if !d.readReconciled {
		d.readReconciled, d.rebooks = true, d.reconciled().Rebooked
	}
	return d.rebooks
}
