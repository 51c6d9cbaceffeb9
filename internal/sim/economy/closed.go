package economy

import (
	"strings"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Nothing happens after a refusal or a saved cancel. This goes only by what the parties were told, and by no rule.

// A closedRef is a party's Ref in a treasury, under which it was told that nothing more would happen.
type closedRef struct {
	treasury *treasury
	by       *party
	ref      slip.Ref
}

// checkClosed follows a teller's step. What it releases was decided in an earlier one.
func (j judge) checkClosed() {
	if !j.p.isTeller() || j.release {
		return
	}
	for _, l := range j.outputs {
		switch s := l.slip.(type) {
		case *slip.Advice:
			at := closedRef{j.p.treasury, l.to.wallet(), s.Ref}
			switch {
			case s.Event == slip.Refused && s.Reason != slip.OtherTerms:
				j.close(at, "its refusal")
			case s.Event == slip.Sold, s.IsVerdict() && s.Event != slip.Refused && !s.Repeat:
				j.checkOpen(at, l)
			}
		case *slip.Offers:
			if cancel, is := j.arrival.slip.(*slip.Cancel); is {
				j.close(closedRef{j.p.treasury, j.arrival.from, cancel.Offer}, "its cancel")
			}
		case *slip.Return:
			if s.Trade.Filled() && s.By == s.Payer && !isReturn(j.arrival) {
				j.checkOpen(closedRef{j.p.treasury, j.e.byAddress[s.By], s.Ref}, l)
			}
		}
	}
}

// isReturn reports a note that a teller only passes on, as to an heir.
func isReturn(a *arrival) bool {
	if a == nil {
		return false
	}
	_, is := a.slip.(*slip.Return)
	return is
}

// heedEndings follows a desk's transition. Its cancel is saved, or its take refused, once that has recorded an ending.
func (o *oracle) heedEndings(desk *party, t *transition) {
	for key, value := range t.Edits {
		var ending money.Ending
		ref, isEnding := strings.CutPrefix(key, money.OutcomeTable)
		if isEnding && codec.Decode(value, &ending) == nil {
			o.close(closedRef{desk.treasury, desk, slip.Ref([]byte(ref))}, "its ending")
		}
	}
}

func (o *oracle) close(at closedRef, why string) {
	if o.closed[at] == "" {
		o.closed[at] = why
		o.e.counts["a Ref is closed by "+why]++
	}
}

func (o *oracle) checkOpen(at closedRef, l *letter) {
	if why := o.closed[at]; why != "" {
		fail("made after it was closed", "%v, after %v was told of %s", l, at.by, why)
	}
}
