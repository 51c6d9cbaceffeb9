package web

import (
	"encoding/base64"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/files/loopback"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const passHeader = "Noterelay-Pass"

// A Pass lets its bearer watch an account's root for a while, as its signer could.
// So no key ever enters a page that an operator serves.
type Pass struct {
	Reader    format.Address
	Partition format.Address // one that is bound to the account, which is too long for a link
	Expires   uint64         // Unix seconds
	Signature format.Signature
}

// NewPass signs a pass with the key of a member or an auditor.
func NewPass(net *format.Network, key format.Key, partition format.Address, expires time.Time) *Pass {
	p := &Pass{Reader: key.Address(), Partition: partition, Expires: uint64(expires.Unix())}
	p.Signature = net.Sign(key, net.Digest("view", p.codeGrant))
	return p
}

func (p *Pass) codeGrant(c *codec.Coder) {
	p.Reader.Code(c)
	p.Partition.Code(c)
	codec.Uint(c, &p.Expires)
}

// Code implements codec.Value.
func (p *Pass) Code(c *codec.Coder) {
	p.codeGrant(c)
	p.Signature.Code(c)
}

// PassOf returns a request's pass, if it has one, and that is signed and has not expired.
func PassOf(r *http.Request, net *format.Network, now time.Time) (*Pass, error) {
	text, p := r.Header.Get(passHeader), new(Pass)
	if text == "" {
		return nil, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || codec.Decode(data, p) != nil || !net.Verify(p.Reader, net.Digest("view", p.codeGrant), p.Signature) {
		return nil, errors.New("the link's pass is damaged, or for another network; 'noterelay live' makes a new one")
	}
	if p.Expires <= uint64(now.Unix()) {
		return nil, errors.New("the link's pass has expired; 'noterelay live' makes a new one")
	}
	return p, nil
}

// TokenOf returns a request's access token, not yet verified.
func TokenOf(r *http.Request) (*format.Token, error) {
	text, found := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !found {
		return nil, errors.New("the figures need an access token")
	}
	token := new(format.Token)
	return token, token.UnmarshalText([]byte(text))
}

// Link returns the address of an operator's live page, or "" if it serves no browsers in private.
// The token and the pass, which may be nil, are in the fragment, which stays out of servers' logs.
func Link(operator format.Operator, token format.Token, pass *Pass) string {
	urls := slices.DeleteFunc(slices.Clone(operator.Web), loopback.Exposes)
	if len(urls) == 0 {
		return ""
	}
	relay, err := url.Parse(urls[0])
	if err != nil {
		return ""
	}
	page := relay.ResolveReference(&url.URL{Path: "./"})
	text, _ := token.MarshalText() // never fails
	page.Scheme, page.Fragment = strings.Replace(page.Scheme, "ws", "http", 1), "token="+string(text)
	if pass != nil {
		page.Fragment += "&pass=" + base64.RawURLEncoding.EncodeToString(codec.Encode(pass))
	}
	return page.String()
}
