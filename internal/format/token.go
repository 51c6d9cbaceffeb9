package format

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Token lets its bearer use the network. Any one operator issues it, and all honour it.
type Token struct {
	Operator  uint8
	ID        TokenID
	Rate      uint32 // notes and other requests a second, at each node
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

func (t *Token) codeGrant(c *codec.Coder) {
	codec.Uint(c, &t.Operator)
	c.Fixed(t.ID[:])
	codec.Uint(c, &t.Rate)
}

// Code implements codec.Value.
func (t *Token) Code(c *codec.Coder) {
	t.codeGrant(c)
	t.Signature.Code(c)
}

// Sign signs the token with its operator's key.
func (t *Token) Sign(net *Network, key Key) {
	t.Signature = net.Sign(key, net.Digest("token", t.codeGrant))
}

// Verify checks that an operator of this network issued the token, with its present key.
func (t *Token) Verify(net *Network) error {
	return net.checkIssuer(t.Operator, net.Digest("token", t.codeGrant), t.Signature)
}

const tokenPrefix = "nrtoken1."

// MarshalText returns the token as one line.
func (t Token) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode([]byte(tokenPrefix), codec.Encode(&t)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (t *Token) UnmarshalText(text []byte) error {
	digits, found := strings.CutPrefix(strings.TrimSpace(string(text)), tokenPrefix)
	b, err := base64.RawURLEncoding.DecodeString(digits)
	if !found || err != nil || codec.Decode(b, t) != nil {
		return fmt.Errorf("not an access token: one is a single line that starts with %q", tokenPrefix)
	}
	return nil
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

// Answer returns key's credential for the challenge's connection.
func (x *Challenge) Answer(net *Network, key Key) *Credential {
	return &Credential{key.Address(), net.Sign(key.Signer(), net.Digest("login", x.Code)), key.Custody()}
}

// Accepts reports whether k answers the challenge.
func (x *Challenge) Accepts(net *Network, k *Credential) bool {
	return k.Custody.Signed(net, k.Address, net.Digest("login", x.Code), k.Signature)
}
