package format

import "noterelay.example/noterelay/internal/format/codec"

// An Origin says who issued a token. With the token's id, it tells which revocations end it.
type Origin struct {
	Operator uint8
	Issuer   TokenID // zero if the operator's own key signed
}

// Code implements codec.Value.
func (o *Origin) Code(c *codec.Coder) {
	codec.Uint(c, &o.Operator)
	c.Fixed(o.Issuer[:])
}

// Origin returns who issued the token.
func (t *Token) Origin() Origin {
	if t.Delegated() {
		return Origin{t.Operator, IssuerID(t.Delegation.Issuer)}
	}
	return Origin{Operator: t.Operator}
}
