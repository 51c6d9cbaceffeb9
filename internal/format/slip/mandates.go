package slip

import (
	"cmp"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Mandate wraps a wallet's direct slip in its custody. In generation 0 that only names the recovery key. From then on
// it entitles another key to act for the wallet. Each slip has it whole, so a teller that has missed or lost it needs
// no other.
type Mandate struct {
	Wallet  format.Address
	Custody format.Custody
	Slip    Slip
}

// Signer returns the key that must sign m.
func (m *Mandate) Signer() format.Address { return cmp.Or(m.Custody.Signer, m.Wallet) }

// mandatedKinds has no Mandate, so that nothing nests.
var mandatedKinds = codec.NewUnion(map[uint8]codec.Value{
	1: new(Order), 2: new(Inquiry), 6: new(Recall), 11: new(Question),
	13: new(Offer), 14: new(Take), 16: new(Cancel), 17: new(Look), 20: new(Check),
})

// Code implements codec.Value.
func (m *Mandate) Code(c *codec.Coder) {
	m.Wallet.Code(c)
	m.Custody.Code(c)
	var value codec.Value = m.Slip
	mandatedKinds.Code(c, &value)
	if c.Decoding() {
		m.Slip, _ = value.(Slip)
	}
	require(c, m.Custody.Generation == 0 || m.Custody.Signer != format.Address{}, "a mandate names no signer")
	require(c, m.Custody.Recovery != format.Address{}, "a mandate names no recovery key")
}

func (*Mandate) fits(output bool) bool { return !output }

// From returns a direct slip as a key sends it. A first key names its recovery key only where that costs no payment
// anything.
func From(key format.Key, s Slip) Slip {
	custody := key.WalletCustody()
	switch s.(type) {
	case *Inquiry, *Check:
	default:
		if custody.Generation == 0 {
			return s
		}
	}
	if custody == (format.Custody{}) {
		return s
	}
	return &Mandate{key.Wallet(), custody, s}
}

// A Check asks a wallet's home which recovery key it has. It opens no account. The answer is a Denial,
// whose reason is WordsSet if that is the one in the Check's Mandate, and else OtherWords or NoWords.
type Check struct{ Ref Ref }

// Code implements codec.Value.
func (q *Check) Code(c *codec.Coder) { q.Ref.Code(c) }

func (*Check) fits(output bool) bool { return !output }
