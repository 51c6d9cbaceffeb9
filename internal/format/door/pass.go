package door

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const (
	maxPassBytes = 255
	passSecret   = "noterelay/1/visit pass"
)

// A Pass spares the next visit the checks of its token's signatures and its login. Only the door that made it
// can read it, and it is of no use without the secret that was exported from the visit in which it was given.
type Pass struct {
	Sealed []byte
	Until  Time
}

// Code implements codec.Value.
func (p *Pass) Code(c *codec.Coder) {
	c.Bytes(&p.Sealed, maxPassBytes)
	codec.Uint(c, &p.Until)
}

// Checked is what a door has verified the signatures of. Whether a token has expired or was revoked is no part of it.
type Checked struct {
	Token  format.Hash    // from TokenDigest
	Holder format.Address // whose own key has logged in
}

// TokenDigest names a token, and the tenure of the seat under which it was verified. So a pass ends with the seat's handover.
func TokenDigest(net *format.Network, token *format.Token, issuer *format.Tenure) format.Hash {
	return net.Digest("pass", func(c *codec.Coder) {
		token.Code(c)
		codec.Uint(c, &issuer.Since)
	})
}

// inside is what a pass holds. Each visit gets a new one, so that no onlooker can link two.
// Until stays the same, so that whoever learns a door's keys cannot keep a forged pass alive.
type inside struct {
	Checked
	secret [32]byte
	until  Time
}

func (in *inside) Code(c *codec.Coder) {
	in.Token.Code(c)
	in.Holder.Code(c)
	c.Fixed(in.secret[:])
	codec.Uint(c, &in.until)
}

func (k *key) issue(in *inside) *Pass {
	pass := &Pass{Until: in.until}
	codec.Borrow(in.Code, func(plain []byte) { pass.Sealed = k.passes.Seal(nil, nil, plain, nil) })
	return pass
}

// read returns nil unless this key has made the pass, and it lasts.
func (k *key) read(sealed []byte, now Time) *inside {
	plain, err := k.passes.Open(nil, nil, sealed, nil)
	in := new(inside)
	if err != nil || codec.Decode(plain, in) != nil || now > in.until {
		return nil
	}
	return in
}
