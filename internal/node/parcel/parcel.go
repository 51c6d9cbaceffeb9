// Package parcel is what a gateway and a node say over a link, once the gateway's Hello has shown its appointment.
// The node answers that as it would a client, with a dismissal or else with no replies. Each later frame is a run of parcels.
//
// A link carries many clients' sessions, each in order and at most once. None outlives its link.
// A change here needs a new wire.PeerVersion.
package parcel

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// DeadAfter is the silence after which either end closes a link.
const DeadAfter = 10 * time.Second

// A Kind says what a parcel's data is.
type Kind uint8

// From either end.
const (
	Frame Kind = 1 // a client's requests or replies, as they are
	End   Kind = 2 // the connection has closed, or must
	Page  Kind = 3 // an HTTP request with no body, or its response, under a number of its own
)

// From a gateway.
const (
	Open    Kind = 4 // an Opening
	Vouched Kind = 5 // a Frame whose credentials all answer the challenge
	Expel   Kind = 6 // the wire.Problem to end the session with
	Beat    Kind = 7 // asks for a Pulse; and for a Card, if it has the public key of the gateway's door
	Leave   Kind = 8 // has the node decline all further requests
)

// From a node.
const (
	Finish      Kind = 9  // the client has been told why its session ends
	Pulse       Kind = 10 // a State
	Certificate Kind = 11 // what the gateway shows to clients from now on
	Handovers   Kind = 12 // all the format.Handovers
	Card        Kind = 13 // a door.Card
)

// A Parcel is one message.
type Parcel struct {
	Kind    Kind
	Session uint64 // which the gateway numbers; 0 for the link itself
	Data    []byte
}

// Code implements codec.Value.
func (p *Parcel) Code(c *codec.Coder) {
	codec.Uint(c, &p.Kind)
	codec.Uint(c, &p.Session)
	c.Bytes(&p.Data, wire.MaxFrame)
}

// An Opening begins the session of a client whose token the gateway has verified.
type Opening struct {
	Token  format.Token
	Issuer uint32 // when the tenure began that it verified under
	Nonce  format.Hash
	Holder format.Address // as in a front.Caller
}

// Code implements codec.Value.
func (o *Opening) Code(c *codec.Coder) {
	o.Token.Code(c)
	codec.Uint(c, &o.Issuer)
	o.Nonce.Code(c)
	o.Holder.Code(c)
}

// A State is a node's answer to a Beat.
type State struct {
	Welcoming bool // it wants new sessions
	Settled   bool // the gateway is leaving, and all its clients' writes are answered
}

// Code implements codec.Value.
func (s *State) Code(c *codec.Coder) {
	c.Bool(&s.Welcoming)
	c.Bool(&s.Settled)
}
