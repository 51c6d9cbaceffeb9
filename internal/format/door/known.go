package door

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
)

// Known is what a wallet keeps of one door between visits. The zero value knows none. It holds a secret.
type Known struct {
	card   *Card  // verified
	offset uint64 // of the door's clock from the wallet's, modulo 2^64

	pass    *Pass
	secret  [32]byte
	checked format.Hash // names the token and the key that the pass is for
}

// Code implements codec.Value.
func (k *Known) Code(c *codec.Coder) {
	codec.Option(c, &k.card)
	codec.Uint(c, &k.offset)
	codec.Option(c, &k.pass)
	if k.pass != nil {
		c.Fixed(k.secret[:])
		k.checked.Code(c)
	}
}

// Key names the key of the card, or is zero if none lasts.
func (k *Known) Key(holder *format.Tenure, now time.Time) ID {
	if k.card == nil || !k.card.Lasts(holder, now) {
		return ID{}
	}
	return idOf(k.card.Key)
}

// HasPass reports whether the door has given one for the token and the key that checked names. It may have expired.
func (k *Known) HasPass(checked format.Hash) bool { return k.pass != nil && k.checked == checked }

// See takes a door's answer to Ask.
func (k *Known) See(shown *Shown, net *format.Network, operator int, holder *format.Tenure, now time.Time) error {
	if k.card == nil || *k.card != shown.Card || !k.card.Lasts(holder, now) {
		if err := shown.Card.Verify(net, operator, holder, now); err != nil {
			return err
		}
		k.card, k.pass = &shown.Card, nil
	}
	k.setClock(shown.Now, now)
	return nil
}

func (k *Known) setClock(door Time, now time.Time) { k.offset = uint64(door) - uint64(now.UnixMilli()) }

// Knock begins a visit, just after See. It reports whether the visit has a pass for what is named.
func (k *Known) Knock(checked format.Hash, now time.Time) (_ *Guest, passed bool, err error) {
	var pass seal.PSK
	date := Time(uint64(now.UnixMilli()) + k.offset)
	passed = k.HasPass(checked) && date+2*FreshFor < k.pass.Until
	if passed {
		pass = seal.PSK{ID: k.pass.Sealed, Secret: k.secret[:]}
	}
	guest, err := Knock(k.card.Key, date, pass)
	return guest, passed, err
}

// Greeted takes the first frame of a visit that this value began.
func (k *Known) Greeted(g *Greeting, visit *Guest, checked format.Hash, net *format.Network, holder *format.Tenure, now time.Time) {
	k.setClock(g.Now, now)
	if g.Card != nil {
		if g.Card.Verify(net, int(k.card.Operator), holder, now) != nil {
			return
		}
		k.card = g.Card
	}
	k.pass, k.secret, k.checked = g.Pass, visit.PassSecret(), checked
}
