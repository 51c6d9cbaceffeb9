package format

import (
	"encoding/base64"
	"errors"

	"noterelay.example/noterelay/internal/format/codec"
)

// An Appointment is an operator's word, to its own nodes, that a key is one of its gateways.
// It lasts until it is revoked, or the operator's key is replaced.
type Appointment struct {
	Operator  uint8
	Gateway   Address
	Signature Signature
}

// Appoint returns a signed appointment. The key must be an operator's.
func Appoint(net *Network, key Key, gateway Address) Appointment {
	a := Appointment{Operator: uint8(net.OperatorOf(key.Address())), Gateway: gateway}
	a.Signature = net.Sign(key, a.digest(net))
	return a
}

func (a *Appointment) codeTerms(c *codec.Coder) {
	codec.Uint(c, &a.Operator)
	a.Gateway.Code(c)
}

func (a *Appointment) digest(net *Network) Hash { return net.Digest("gateway", a.codeTerms) }

// Code implements codec.Value.
func (a *Appointment) Code(c *codec.Coder) {
	a.codeTerms(c)
	a.Signature.Code(c)
}

// Verify checks that the operator signed the appointment with its present key.
func (a *Appointment) Verify(net *Network) error {
	if net.checkIssuer(a.Operator, a.digest(net), a.Signature) != nil {
		return errors.New("the gateway was not appointed with its operator's present key; make another with 'noterelay gateway new'")
	}
	return nil
}

// GatewayID returns the id under which a gateway is revoked, as if it were a token.
func GatewayID(gateway Address) TokenID { return IssuerID(gateway) }

const appointmentPrefix = "nrgateway1."

// MarshalText returns the appointment as one line.
func (a Appointment) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode([]byte(appointmentPrefix), codec.Encode(&a)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (a *Appointment) UnmarshalText(text []byte) error {
	return decodeLine(text, appointmentPrefix, "a gateway's appointment", a)
}
