package access

import (
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A mark stops every payer and cannot be undone, so it takes a majority of the operators. A node whose administrator
// agrees says so to the holders of all shards, which answer with all who have lately done that. A consent names the
// least mark that it wants. So the first mark that reaches it uses it up, and no earlier mark passes for its result.

// ConsentLasts is how long an administrator's consent to a mark or a merge stands. Its command renews it.
const ConsentLasts = 10 * time.Second

var errUnsure = errors.New("this node has not heard from a majority of the operators since it started")

// A consent is one operator's, as this node last heard it.
type consent struct {
	wanted uint64
	until  time.Duration
}

// An accord is the operators that want a mark, and the least mark that satisfies them all.
type accord struct {
	Operators wire.OperatorSet
	Wanted    uint64
}

func (d *accord) Code(c *codec.Coder) {
	codec.Uint(c, &d.Operators)
	codec.Uint(c, &d.Wanted)
}

func (d *accord) join(more accord) {
	d.Operators, d.Wanted = d.Operators|more.Operators, max(d.Wanted, more.Wanted)
}

func (a *Access) hearConsent(operator uint8, wanted uint64) {
	if wanted > a.h.Mark().Fence {
		a.consents[operator] = consent{wanted, a.h.Now + ConsentLasts}
	}
}

// accord returns the consents that stand.
func (a *Access) accord() (d accord) {
	for operator := range a.h.Operators() {
		if c := a.consents[operator]; a.h.Now < c.until && c.wanted > a.h.Mark().Fence {
			d.join(accord{wire.OperatorSet(0).With(operator), c.wanted})
		}
	}
	return d
}

// A Marking is how far an administrator's wish for a mark has got.
type Marking struct {
	Wanted uint64  `json:"wanted"`           // to give to the next call, which renews the consent
	Agreed []int   `json:"agreed"`           // the operators that wait for a mark
	Spread *Spread `json:"spread,omitempty"` // once the mark has risen
}

// AgreeToMark is the administrator's word that the network has gone on from old disks, unnoticed. It raises the mark
// if a majority of the operators has given that word. The first call wants 0, which stands for the present.
func (a *Access) AgreeToMark(wanted uint64, done func(Marking)) error {
	if _, agreed := a.h.NetworkTime(); !agreed || a.unsure { // it may not know the last mark either
		return errUnsure
	}
	if wanted == 0 {
		wanted = a.h.NextMark()
	}
	spread := func(s Spread) { done(Marking{Wanted: wanted, Spread: &s}) }
	p := &poll{question: question{WantsMark: wanted}, wants: func(format.Shard) bool { return true }}
	p.enough = func() bool { return !slices.ContainsFunc(p.tallies, func(t tally) bool { return !a.hasMajority(t) }) }
	p.done = func() {
		switch operators := p.accord.Operators & wire.AllOperators(a.h.Net); {
		case a.h.Mark().Fence >= wanted:
			a.confirm(nil, spread)
		case operators.Len() >= a.h.Net.Majority():
			a.MarkRecovery(max(wanted, p.accord.Wanted), spread)
		default:
			waiting := Marking{Wanted: wanted}
			for operator := range operators.All {
				waiting.Agreed = append(waiting.Agreed, int(operator))
			}
			done(waiting)
		}
	}
	a.start(p)
	a.h.After(confirmAfter, func() { a.finish(p) })
	return nil
}

// MarkRecovery raises the mark to the present and at least to wanted, and spreads it. A majority must have agreed.
func (a *Access) MarkRecovery(wanted uint64, done func(Spread)) {
	a.h.MarkRecovery(wanted)
	a.confirm(nil, done)
}

// SpreadMark is Revoke for a mark that has been raised already.
func (a *Access) SpreadMark(mark wire.RecoveryMark, done func(Spread)) {
	a.h.LearnMark(mark)
	a.confirm(nil, done)
}
