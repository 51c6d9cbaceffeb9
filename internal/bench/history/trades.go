package history

import "noterelay.example/noterelay/internal/format/codec"

// A Take says that the Try with its Payment buys from the offer of the desk that it pays.
type Take struct {
	Payment Ref
	Least   uint64
	Got     uint64 // as the wallet was told; 0 unless the try was saved
}

// Code implements codec.Value.
func (t *Take) Code(c *codec.Coder) {
	codec.Uint(c, &t.Payment)
	codec.Uint(c, &t.Least)
	codec.Uint(c, &t.Got)
}

// A Quote is a price that a desk has tried to give its offer.
type Quote struct {
	Maker      Party
	Give, Want uint64
	From       Time // before which no teller can have had it
}

// Code implements codec.Value.
func (q *Quote) Code(c *codec.Coder) {
	q.Maker.Code(c)
	codec.Uint(c, &q.Give)
	codec.Uint(c, &q.Want)
	codec.Uint(c, &q.From)
}
