package format

import (
	"crypto/rand"
	"encoding/base64"
	"errors"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Token lets its bearer use the network. Any one operator issues it, itself or through a Delegation, and all honour it.
type Token struct {
	Operator uint8
	ID       TokenID
	Rate     uint32 // notes and other requests a second, at each node

	// Its limits. A token with none is a plain one, which has a shorter encoding.
	Expires    Expiry
	Holder     Address    // whose key a connection must show; zero for a bearer's token
	Delegation Delegation // zero if the operator's own key signed

	Signature Signature
}

// A TokenID tells senders apart, for rate limits, fairness and revocation.
type TokenID [16]byte

// IssueToken returns a signed token with a random id. The key must be an operator's.
func IssueToken(net *Network, key Key, rate uint32) Token {
	token := Token{Operator: uint8(net.OperatorOf(key.Address())), Rate: rate}
	_, _ = rand.Read(token.ID[:]) // documented never to fail
	token.Sign(net, key)
	return token
}

// Bound reports whether the token works only with its holder's key.
func (t *Token) Bound() bool { return t.Holder != Address{} }

// Delegated reports whether an issuer signed the token.
func (t *Token) Delegated() bool { return t.Delegation != Delegation{} }

func (t *Token) limited() bool { return t.Expires != 0 || t.Bound() || t.Delegated() }

// limitedMark begins a token that has limits, where a plain one has its operator's number.
const limitedMark = 127

func (t *Token) codeGrant(c *codec.Coder) {
	first := t.Operator
	if t.limited() {
		first = limitedMark
	}
	codec.Uint(c, &first)
	if c.Decoding() {
		*t = Token{Operator: first}
	}
	if first == limitedMark {
		t.codeLimits(c)
		codec.Uint(c, &t.Operator)
	}
	c.Fixed(t.ID[:])
	codec.Uint(c, &t.Rate)
}

func (t *Token) codeLimits(c *codec.Coder) {
	codec.Uint(c, &t.Expires)
	t.Holder.Code(c)
	delegated := t.Delegated()
	c.Bool(&delegated)
	if delegated {
		t.Delegation.Code(c)
	}
	if c.Decoding() && (!t.limited() || delegated != t.Delegated()) {
		c.Fail(errors.New("a token is not in its shortest form"))
	}
}

// Code implements codec.Value.
func (t *Token) Code(c *codec.Coder) {
	t.codeGrant(c)
	t.Signature.Code(c)
}

// Sign signs the token with its operator's key, or its issuer's.
func (t *Token) Sign(net *Network, key Key) {
	t.Signature = net.Sign(key, net.Digest("token", t.codeGrant))
}

// Verify checks that an operator of this network issued the token with its present key, or let its issuer do so. It may have expired.
func (t *Token) Verify(net *Network) error {
	return t.VerifyWith(net, func(d *Delegation) error { return d.Verify(net) })
}

// VerifyWith is Verify for a caller that may have verified the token's delegation before.
func (t *Token) VerifyWith(net *Network, verify func(*Delegation) error) error {
	d, digest := &t.Delegation, net.Digest("token", t.codeGrant)
	if !t.Delegated() {
		return net.checkIssuer(t.Operator, digest, t.Signature)
	}
	if err := verify(d); err != nil {
		return err
	}
	if !d.allows(net, t) || !net.Verify(d.Issuer, digest, t.Signature) {
		return errors.New("the access token was not issued under the delegation that it shows")
	}
	return nil
}

const tokenPrefix = "nrtoken1."

// MarshalText returns the token as one line.
func (t Token) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode([]byte(tokenPrefix), codec.Encode(&t)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (t *Token) UnmarshalText(text []byte) error {
	return decodeLine(text, tokenPrefix, "an access token", t)
}

// A Credential shows, on one connection, that the client holds an address's key.
type Credential struct {
	Address   Address
	Signature Signature
	Custody   Custody // of a key that came from a recovery; a request codes it after the rest
}

// Code implements codec.Value.
func (k *Credential) Code(c *codec.Coder) {
	k.Address.Code(c)
	k.Signature.Code(c)
}

// A Challenge is fresh for each connection. It names the operator, so that one
// operator cannot pass another's challenge on to a client.
type Challenge struct {
	Operator uint8
	Nonce    Hash
}

// Code implements codec.Value.
func (x *Challenge) Code(c *codec.Coder) {
	codec.Uint(c, &x.Operator)
	x.Nonce.Code(c)
}

func (x *Challenge) digest(net *Network) Hash { return net.Digest("login", x.Code) }

// Answer returns key's credential for the challenge's connection.
func (x *Challenge) Answer(net *Network, key Key) *Credential {
	return &Credential{key.Address(), net.Sign(key.Signer(), x.digest(net)), key.Custody()}
}

// Accepts reports whether k answers the challenge.
func (x *Challenge) Accepts(net *Network, k *Credential) bool {
	return k.Custody.Signed(net, k.Address, x.digest(net), k.Signature)
}
