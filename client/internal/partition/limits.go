package partition

import (
	"slices"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// SetLimits bounds what a desk pays from now on. The next transition records them, and Claim waits for that.
// They then bind every writer of the key, until one sets others. The chain has the day's total too.
func (w *Writer) SetLimits(limits []slip.Limit) error {
	err := wallets.CheckLimits(limits)
	if err == nil && !w.InLoop(func() {
		w.duties.limits, w.duties.limitsStated = slices.Clone(limits), true
		err = w.reviewLimits()
	}) {
		return link.ErrClosed
	}
	return err
}

type limitList []slip.Limit

func (l *limitList) Code(c *codec.Coder) { codec.List(c, (*[]slip.Limit)(l), slip.MaxLimits) }

// reviewLimits is a part of reviewDuties.
func (w *Writer) reviewLimits() error {
	value, err := w.Recorded(money.LimitsKey)
	var recorded limitList
	if codec.Decode(value, &recorded) != nil { // there is no record, or a thief's
		recorded = nil
	}
	if !w.duties.limitsStated && !w.duties.limitsWaived {
		w.duties.limits = recorded
	}
	w.duties.limitsDue = w.duties.limitsStated && !slices.Equal(w.duties.limits, recorded)
	return err
}

// WaiveRecordedLimits is for a desk that leaves, which must pay its heir all that it has.
func (w *Writer) WaiveRecordedLimits(waived bool) (err error) {
	w.InLoop(func() { // a closed writer pays nothing
		w.duties.limitsWaived = waived
		if waived && !w.duties.limitsStated {
			w.duties.limits = nil
		}
		err = w.reviewLimits()
	})
	return err
}

func (w *Writer) draftLimits(d *booking.Draft) {
	if !w.duties.limitsDue {
		return
	}
	var value []byte
	if len(w.duties.limits) > 0 {
		value = codec.Encode((*limitList)(&w.duties.limits))
	}
	d.Set(money.LimitsKey, value)
	d.Needed = true
}
