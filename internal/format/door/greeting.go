package door

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Hello is the first frame of a wallet in every visit.
type Hello struct {
	wire.Hello
	Login *format.Credential // of the key that it wants a pass for; nil if it has shown a pass
}

// Code implements codec.Value.
func (h *Hello) Code(c *codec.Coder) {
	h.Hello.Code(c)
	codec.Option(c, &h.Login)
}

// A Greeting is the first frame of a door in every visit.
type Greeting struct {
	Now  Time
	Card *Card // if the door has a newer one than the visit used
	Pass *Pass // for the newest card, if the hello has earned one
}

// Code implements codec.Value.
func (g *Greeting) Code(c *codec.Coder) {
	codec.Uint(c, &g.Now)
	codec.Option(c, &g.Card)
	codec.Option(c, &g.Pass)
}
