package format

import (
	"encoding/base64"
	"fmt"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

// An Expiry is the Unix second from which something no longer holds. 0 means never.
type Expiry uint64

// lastExpiry is in the year 36812. Later ones count as it, so that no arithmetic overflows.
const lastExpiry = 1 << 40

// ExpiryAt returns the expiry at a time after 1970.
func ExpiryAt(t time.Time) Expiry { return Expiry(t.Unix()) }

// Time returns the moment of an expiry that is not 0.
func (e Expiry) Time() time.Time { return time.Unix(int64(min(e, lastExpiry)), 0).UTC() }

// Passed reports whether the expiry has come.
func (e Expiry) Passed(now time.Time) bool { return e != 0 && !now.Before(e.Time()) }

// A Delegation is an operator's word that another key, an issuer, may issue tokens in its name.
// Each such token is bound to an address, and expires with the delegation at the latest.
type Delegation struct {
	Operator  uint8
	Issuer    Address
	Rate      uint32 // the most that one token may have
	Expires   Expiry
	Signature Signature
}

// Delegate returns a signed delegation. The key must be an operator's.
func Delegate(net *Network, key Key, issuer Address, rate uint32, expires Expiry) Delegation {
	d := Delegation{Operator: uint8(net.OperatorOf(key.Address())), Issuer: issuer, Rate: rate, Expires: expires}
	d.Signature = net.Sign(key, net.Digest("delegation", d.codeGrant))
	return d
}

func (d *Delegation) codeGrant(c *codec.Coder) {
	codec.Uint(c, &d.Operator)
	d.Issuer.Code(c)
	codec.Uint(c, &d.Rate)
	codec.Uint(c, &d.Expires)
}

// Code implements codec.Value.
func (d *Delegation) Code(c *codec.Coder) {
	d.codeGrant(c)
	d.Signature.Code(c)
}

// Verify checks that an operator of this network signed the delegation, with its present key.
func (d *Delegation) Verify(net *Network) error {
	return net.checkIssuer(d.Operator, net.Digest("delegation", d.codeGrant), d.Signature)
}

// Issue returns a token for holder at the delegation's rate. The key must be the issuer's.
func (d *Delegation) Issue(net *Network, key Key, holder Address, expires Expiry) Token {
	token := Token{
		Operator: d.Operator, ID: DelegatedID(net, d.Issuer, holder), Rate: d.Rate,
		Expires: min(expires, d.Expires), Holder: holder, Delegation: *d,
	}
	token.Sign(net, key)
	return token
}

// allows reports whether a token keeps to the delegation's terms.
func (d *Delegation) allows(net *Network, t *Token) bool {
	return t.Operator == d.Operator && t.Rate <= d.Rate && t.Expires != 0 && t.Expires <= d.Expires &&
		t.Bound() && t.ID == DelegatedID(net, d.Issuer, t.Holder)
}

// DelegatedID returns the id of every token that an issuer makes for one holder. So a renewed token
// shares the old one's rate and its revocation, and an issuer cannot take the id of anyone else's token.
func DelegatedID(net *Network, issuer, holder Address) TokenID {
	digest := net.Digest("token id", func(c *codec.Coder) {
		issuer.Code(c)
		holder.Code(c)
	})
	return TokenID(digest[:])
}

// IssuerID returns the id under which an issuer is revoked, with all of its tokens.
func IssuerID(issuer Address) TokenID { return TokenID(issuer[:]) }

const delegationPrefix = "nrdelegation1."

// MarshalText returns the delegation as one line.
func (d Delegation) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode([]byte(delegationPrefix), codec.Encode(&d)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (d *Delegation) UnmarshalText(text []byte) error {
	return decodeLine(text, delegationPrefix, "a delegation", d)
}

// decodeLine reads a prefix, and then a value in base64url.
func decodeLine(text []byte, prefix, what string, value codec.Value) error {
	digits, found := strings.CutPrefix(strings.TrimSpace(string(text)), prefix)
	b, err := base64.RawURLEncoding.DecodeString(digits)
	if !found || err != nil || codec.Decode(b, value) != nil {
		return fmt.Errorf("not %s: one is a single line that starts with %q", what, prefix)
	}
	return nil
}
