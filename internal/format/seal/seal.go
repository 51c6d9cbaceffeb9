// Package seal encrypts a note to its recipient, with the sender's signature
// inside. docs/internals/encoding.md has the exact bytes.
package seal

import (
	"crypto/rand"
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// MaxMemo is the most bytes in a memo.
const MaxMemo = slip.MaxMemo

// Overhead is the most that a sealed note adds to its memo.
const Overhead = 384

// Content is what a note says.
type Content struct {
	From   format.Address
	Asset  string
	Amount uint64
	Memo   []byte
	Route  Route
}

// Code implements codec.Value. It leaves out the route, which follows the signature.
func (m *Content) Code(c *codec.Coder) {
	m.From.Code(c)
	c.Text(&m.Asset, ledger.MaxAsset)
	codec.Uint(c, &m.Amount)
	c.Bytes(&m.Memo, MaxMemo)
}

// digest is what the sender signs. It covers enc, or whoever knows the
// plaintext could seal it again, into a second valid note.
func (m *Content) digest(net *format.Network, envelope format.Hash, enc []byte) format.Hash {
	return net.Digest("content", func(c *codec.Coder) {
		envelope.Code(c)
		c.Fixed(enc)
		m.Code(c)
		m.Route.codeLast(c)
	})
}

type plaintext struct {
	Content
	Signature format.Signature
}

func (p *plaintext) Code(c *codec.Coder) {
	p.Content.Code(c)
	p.Signature.Code(c)
	p.Route.codeLast(c)
}

// ErrBadAddress reports an address that is no key's.
var ErrBadAddress = errors.New("the address is not a usable public key")

// point decodes an address. A small-order one has no secret: anyone could read and sign for it.
func point(a format.Address) (*curve.EdwardsPoint, error) {
	compressed := curve.CompressedEdwardsY(a)
	p, err := new(curve.EdwardsPoint).SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || p.IsSmallOrder() {
		return nil, ErrBadAddress
	}
	return p, nil
}

// CheckAddress checks that notes can be sealed to a.
func CheckAddress(a format.Address) error {
	_, err := point(a)
	return err
}

// Seal completes a note from format.NewNote. The content's From becomes from's address.
func Seal(net *format.Network, from format.Key, note *format.Note, content Content) error {
	var random secret
	_, _ = rand.Read(random[:]) // documented never to fail
	return sealWith(random, net, from, note, content)
}

// Keyed is Seal that always makes the same bytes from the same arguments.
//
// HPKE's key and nonce follow from its random input, so that input is a digest of all that
// the plaintext depends on. Two notes that share a key and a nonce are then the same note.
func Keyed(net *format.Network, from format.Key, note *format.Note, content Content, id string) error {
	content.From = from.Address()
	seed, envelope := from.Signer().Seed(), note.Envelope(net) // each generation countersigns in its own way
	random := net.Digest("keyed note", func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Text(&id, len(id))
		envelope.Code(c)
		content.Code(c)
		content.Route.codeLast(c)
	})
	return sealWith(random, net, from, note, content)
}

func sealWith(random secret, net *format.Network, from format.Key, note *format.Note, content Content) error {
	envelope := note.Envelope(net)
	enc, sealer, err := setup(random, note.To, envelope)
	if err != nil {
		return err
	}
	content.From = from.Address()
	if note.Stamp == nil && from.Custody().Generation > 0 {
		content.Route.Countersignature = format.Countersign(net, from, content.digest(net, envelope, enc))
	}
	plain := plaintext{content, net.Sign(from, content.digest(net, envelope, enc))}
	codec.Borrow(plain.Code, func(encoded []byte) { note.Sealed = sealer.seal(enc, encoded) })
	note.Identify(net)
	return nil
}

// exchangeKey returns the X25519 key of an address.
func exchangeKey(a format.Address) (x25519.Key, error) {
	p, err := point(a)
	if err != nil {
		return x25519.Key{}, err
	}
	return x25519.Key(*new(curve.MontgomeryPoint).SetEdwards(p)), nil
}

func setup(random secret, to format.Address, envelope format.Hash) (enc []byte, sealer *box, err error) {
	recipient, err := exchangeKey(to)
	if err != nil {
		return nil, nil, err
	}
	enc, sealer, ok := senderBox(random, recipient, envelope[:])
	if !ok {
		return nil, nil, ErrBadAddress
	}
	return enc, sealer, nil
}
