package web

import (
	"encoding/base64"
	"errors"
	"net/http"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// MaxTicketLife is the longest that a ticket lasts.
const MaxTicketLife = 31 * 24 * time.Hour

const ticketPrefix = "nrview1."

var (
	errDamaged  = errors.New("the link is damaged, or for another network; 'noterelay live' makes a new one")
	errReplaced = errors.New("the link has ended with an operator's key that was replaced, or it is damaged; 'noterelay live' makes a new one")
)

// A Ticket shows the live page for a while, and can do nothing else. So a link need not hold an access token.
// Any operator gives one to a token's holder, and all honour it until that token is revoked, or lapses with its operator's key.
// It also ends with the key that signed it, since whoever has a replaced key could make any ticket.
type Ticket struct {
	Token     format.Token // only its name and its rate: its signature is its secret
	Expires   uint64       // Unix seconds
	Signer    uint8
	Signature format.Signature
}

// NewTicket signs a ticket with an operator's key. It ends with the token at the latest. The caller has verified the token.
func NewTicket(net *format.Network, key format.Key, token format.Token, expires time.Time) (*Ticket, error) {
	if token.Expires.Passed(expires) {
		expires = token.Expires.Time()
	}
	t := &Ticket{
		Token:   format.Token{Operator: token.Operator, ID: token.ID, Rate: token.Rate},
		Expires: uint64(expires.Unix()), Signer: uint8(net.OperatorOf(key.Address())),
	}
	t.Signature = net.Sign(key, t.digest(net))
	if err := token.Verify(net); err != nil { // its seat may have changed hands just before the digest was made
		return nil, err
	}
	return t, nil
}

// digest covers the present tenure of the token's operator, so that a handover there voids the signature.
// That needs no field if the same operator signs, or the tenure is the first.
func (t *Ticket) digest(net *format.Network) format.Hash {
	since := net.Tenure(int(t.Token.Operator)).Since
	return net.Digest("ticket", func(c *codec.Coder) {
		t.codeGrant(c)
		if since > 0 && t.Signer != t.Token.Operator {
			codec.Uint(c, &since)
		}
	})
}

func (t *Ticket) codeGrant(c *codec.Coder) {
	codec.Uint(c, &t.Token.Operator)
	c.Fixed(t.Token.ID[:])
	codec.Uint(c, &t.Token.Rate)
	codec.Uint(c, &t.Expires)
	codec.Uint(c, &t.Signer)
}

// Code implements codec.Value.
func (t *Ticket) Code(c *codec.Coder) {
	t.codeGrant(c)
	t.Signature.Code(c)
}

func (t *Ticket) String() string {
	return ticketPrefix + base64.RawURLEncoding.EncodeToString(codec.Encode(t))
}

func parseTicket(net *format.Network, text string) (*Ticket, error) {
	t := new(Ticket)
	data, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, ticketPrefix))
	if err != nil || codec.Decode(data, t) != nil || int(max(t.Signer, t.Token.Operator)) >= len(net.Operators) {
		return nil, errDamaged
	}
	switch signer := net.Tenure(int(t.Signer)); {
	case net.Verify(signer.Key, t.digest(net), t.Signature):
		return t, nil
	case signer.Since > 0 || net.Tenure(int(t.Token.Operator)).Since > 0:
		return nil, errReplaced
	}
	return nil, errDamaged
}

func bearer(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// TokenOf returns a request's access token, verified. It may have expired, or been revoked.
func TokenOf(r *http.Request, net *format.Network) (*format.Token, error) {
	if bearer(r) == "" {
		return nil, errors.New("the figures need an access token")
	}
	token := new(format.Token)
	if err := token.UnmarshalText([]byte(bearer(r))); err != nil {
		return nil, err
	}
	if token.Bound() { // a request cannot show its key
		return nil, errors.New("the live page takes no token that is bound to an address")
	}
	return token, token.Verify(net)
}

// ViewerOf is TokenOf, but also takes a ticket that has not expired. It then returns the ticket's token, with no signature.
func ViewerOf(r *http.Request, net *format.Network) (*format.Token, error) {
	if !strings.HasPrefix(bearer(r), ticketPrefix) {
		return TokenOf(r, net)
	}
	ticket, err := parseTicket(net, bearer(r))
	if err != nil {
		return nil, err
	}
	if ticket.Expires <= uint64(time.Now().Unix()) {
		return nil, errors.New("the link has expired; 'noterelay live' makes a new one")
	}
	return &ticket.Token, nil
}
