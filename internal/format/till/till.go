// Package till encodes a shop's payment request, and the Ref under which a wallet pays it.
//
// A request is written nowhere. Its payment is an ordinary order, with the reference as its memo. The Ref says
// the rest: when the request expires, and by a tag that only the shop can make, that the shop asked for just this.
package till

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// Limits of a request.
const (
	MaxReference = 140 // bytes
	MaxLife      = 90 * 24 * time.Hour
	MaxTries     = 256 // by one wallet
)

// The parts of a request's Ref, after its time.
const (
	lifeAt = 6 // a bit that no drawn Ref has, and then the seconds
	tryAt  = 9
	tagAt  = 10

	marker = 1 << 23
)

const (
	prefix  = "nrreq1."
	maxLink = 4096
)

// Terms are what a shop asks for.
type Terms struct {
	Asset     string
	Amount    uint64
	Reference string // the shop's name for the sale
}

// Code implements codec.Value.
func (t *Terms) Code(c *codec.Coder) {
	c.Text(&t.Asset, ledger.MaxAsset)
	codec.Uint(c, &t.Amount)
	c.Text(&t.Reference, MaxReference)
}

// CheckReference refuses one that could be taken for another.
func CheckReference(reference string) error {
	if reference == "" || len(reference) > MaxReference {
		return fmt.Errorf("a reference has 1 to %d bytes, and this one has %d", MaxReference, len(reference))
	}
	if err := keyed.CheckSpelling(reference); err != nil {
		return fmt.Errorf("the reference %+q %w", reference, err)
	}
	return nil
}

func (t *Terms) check() error {
	if t.Amount == 0 {
		return errors.New("a request needs an amount above 0")
	}
	return errors.Join(ledger.CheckAsset(t.Asset, t.Amount), CheckReference(t.Reference))
}

func (t *Terms) tag(shop seal.OutputKey, ref slip.Ref) []byte {
	mac := hmac.New(sha256.New, shop[:])
	mac.Write(codec.Append(append([]byte("noterelay request"), ref[:tryAt]...), t))
	return mac.Sum(nil)[:len(ref)-tagAt]
}

// NewRef returns the Ref of a request that lasts for up to MaxLife.
func NewRef(shop seal.OutputKey, terms Terms, now slip.Time, life time.Duration) (ref slip.Ref) {
	binary.BigEndian.PutUint64(ref[:], uint64(now)<<16)
	binary.BigEndian.PutUint32(ref[lifeAt:], (marker|uint32(life/time.Second))<<8)
	copy(ref[tagAt:], terms.tag(shop, ref))
	return ref
}

// Answers reports whether a payment and its memo are those that the shop with this key has asked for.
func Answers(shop seal.OutputKey, p *slip.Payment, memo []byte) bool {
	if !IsRequest(p.Ref) || len(memo) == 0 || len(memo) > MaxReference {
		return false
	}
	return bytes.Equal(p.Ref[tagAt:], (&Terms{p.Asset, p.Amount, string(memo)}).tag(shop, p.Ref))
}

// IsRequest reports whether a wallet's Ref is from a request, and was not drawn.
func IsRequest(ref slip.Ref) bool { return lifeOf(ref)&marker != 0 }

func lifeOf(ref slip.Ref) uint32 { return binary.BigEndian.Uint32(ref[lifeAt:]) >> 8 }

func expiryOf(ref slip.Ref) slip.Time { return ref.Time() + 1000*slip.Time(lifeOf(ref)&^marker) }

// Deadline shortens the deadline of an order that pays a request. Only the teller can hold it to the expiry, since the shop may be offline.
func Deadline(ref slip.Ref, latest slip.Time) slip.Time {
	if !IsRequest(ref) {
		return latest
	}
	return min(latest, expiryOf(ref))
}

// A Request is a desk's signed wish to be paid.
type Request struct {
	Shop     format.Address
	Treasury format.Hash
	Ref      slip.Ref // of a wallet's first try
	Terms
	Signature format.Signature
}

// New signs a request that lasts for life, in whole seconds.
func New(net *format.Network, shop format.Key, treasury format.Hash, terms Terms, now time.Time, life time.Duration) (*Request, error) {
	if life < time.Second || life > MaxLife {
		return nil, fmt.Errorf("a request lasts from 1 second to %d days, and not %v", MaxLife/(24*time.Hour), life)
	}
	if err := terms.check(); err != nil {
		return nil, err
	}
	r := &Request{Shop: shop.Address(), Treasury: treasury, Ref: NewRef(seal.DeskOutputKey(net, shop.Signer()), terms, slip.At(now), life), Terms: terms}
	r.Signature = net.Sign(format.KeyFromSeed(shop.Seed()), r.digest(net)) // the first key, which needs no chain to check
	return r, nil
}

func (r *Request) codeSigned(c *codec.Coder) {
	r.Shop.Code(c)
	r.Treasury.Code(c)
	r.Ref.Code(c)
	r.Terms.Code(c)
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	r.codeSigned(c)
	r.Signature.Code(c)
}

func (r *Request) digest(net *format.Network) format.Hash { return net.Digest("request", r.codeSigned) }

// Expires is when tellers stop paying the request.
func (r *Request) Expires() time.Time { return time.UnixMilli(int64(expiryOf(r.Ref))).UTC() }

// Try returns the Ref of a wallet's try, from 0. A teller's refusal closes a Ref, and only then may a device take the next.
func (r *Request) Try(n int) slip.Ref {
	ref := r.Ref
	ref[tryAt] = byte(n)
	return ref
}

func (r *Request) String() string {
	return prefix + base64.RawURLEncoding.EncodeToString(codec.Encode(r))
}

// Link opens the request in a wallet page. It is in the fragment, which no server sees. With no page it is String.
func (r *Request) Link(page string) string { return strings.TrimPrefix(page+"#"+r.String(), "#") }

var errNoRequest = errors.New("this is not a payment request, or not all of one: copy the whole link again")

// Parse reads a Link, and checks its signature.
func Parse(net *format.Network, link string) (*Request, error) {
	if len(link) > maxLink {
		return nil, errNoRequest
	}
	text, marked := strings.CutPrefix(strings.TrimSpace(link[strings.LastIndexByte(link, '#')+1:]), prefix)
	raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
	r := new(Request)
	switch {
	case !marked, err != nil, codec.Decode(raw, r) != nil:
		return nil, errNoRequest
	case r.check() != nil, seal.CheckAddress(r.Shop) != nil, !IsRequest(r.Ref), r.Ref != r.Try(0):
		return nil, errNoRequest
	case !net.Verify(r.Shop, r.digest(net), r.Signature):
		return nil, errors.New("the request was altered, or is for another network: its shop has not signed it")
	}
	return r, nil
}
