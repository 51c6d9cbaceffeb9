package partition

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// openBounce completes a bounced slip, so that the loop need not open it. It runs outside the loop.
func (w *Writer) openBounce(note *api.Incoming) {
	bounce, key := api.BookingOf(note).Opened.Bounce, seal.DeskOutputKey(w.Client.Net, w.Key)
	if payer := bounce.Paid.Partition; payer != w.Key.Address() {
		copy(key[:], w.ReadRecord(ledger.OutputKeyKey(payer)))
	}
	open := bounce.Open
	if s := open(key); s != nil {
		api.DescribeBounced(note, s)
		bounce.Open = func(with seal.OutputKey) slip.Slip {
			if with == key {
				return s
			}
			return open(with)
		}
	}
}

// ReadRecord reads a record from outside the loop.
func (w *Writer) ReadRecord(key string) (value []byte) {
	w.InLoop(func() {
		var err error
		value, err = w.recorded(key)
		if err != nil {
			w.Core.Stop(err) // so that the note is not consumed unread
		}
	})
	return value
}
