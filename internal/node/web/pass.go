package web

import (
	"encoding/base64"
	"errors"
	"net/http"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/access"
)

const passHeader = "Noterelay-Pass"

// A Pass lets its bearer watch an account's root for a while, as its signer could.
// So no key ever enters a page that an operator serves.
type Pass struct {
	Reader    format.Address
	Partition format.Address // one that is bound to the account, which is too long for a link
	Token     access.Name    // the only one that it works with, so that revoking the token withdraws it
	Expires   uint64         // Unix seconds
	Signature format.Signature
	Custody   format.Custody // of a reader whose key came from a recovery

	closes []string // for the link alone: see ShowCloses
}

// NewPass signs a pass with the key of a member or an auditor.
func NewPass(net *format.Network, key format.Key, partition format.Address, token *format.Token, expires time.Time) *Pass {
	p := &Pass{Reader: key.Address(), Partition: partition, Token: access.NameOf(token), Expires: uint64(expires.Unix()), Custody: key.Custody()}
	p.Signature = net.Sign(key.Signer(), net.Digest("view", p.codeGrant))
	return p
}

func (p *Pass) codeGrant(c *codec.Coder) {
	p.Reader.Code(c)
	p.Partition.Code(c)
	p.Token.Code(c)
	codec.Uint(c, &p.Expires)
}

// Code implements codec.Value.
func (p *Pass) Code(c *codec.Coder) {
	p.codeGrant(c)
	p.Signature.Code(c)
	if c.More() || p.Custody.Generation > 0 {
		p.Custody.Code(c)
	}
}

// PassOf returns a request's pass, if it has one, and that is signed, is for this token and has not expired.
func PassOf(r *http.Request, net *format.Network, token *format.Token, now time.Time) (*Pass, error) {
	text, p := r.Header.Get(passHeader), new(Pass)
	if text == "" {
		return nil, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || codec.Decode(data, p) != nil || !p.Custody.Signed(net, p.Reader, net.Digest("view", p.codeGrant), p.Signature) {
		return nil, errors.New("the link's pass is damaged, or for another network; 'noterelay live' makes a new one")
	}
	if p.Token != access.NameOf(token) {
		return nil, errors.New("the link's pass is for another access token; 'noterelay live' makes a new one")
	}
	if p.Expires <= uint64(now.Unix()) {
		return nil, errors.New("the link's pass has expired; 'noterelay live' makes a new one")
	}
	return p, nil
}
