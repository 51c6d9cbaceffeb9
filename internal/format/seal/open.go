package seal

import (
	"crypto/rand"
	"errors"

	"github.com/cloudflare/circl/kem"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

var (
	errUnreadable = errors.New("it is not sealed to this key")
	errMalformed  = errors.New("its content is malformed")
	errForged     = errors.New("its sender's signature does not hold")
	errNotPayer   = errors.New("it is not signed by the partition that paid it")
)

// zip215 is the rule of format.Network.Verify. Under it, a batch and single checks agree.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// An Opener opens one key's notes. It is safe for concurrent use.
type Opener struct {
	net     *format.Network
	private kem.PrivateKey
}

// NewOpener returns the opener of key's notes.
func NewOpener(net *format.Network, key format.Key) *Opener {
	seed := key.Seed()
	private, _ := kemID.Scheme().UnmarshalBinaryPrivateKey(x25519.EdPrivateKeyToX25519(seed[:])) // fails only for a bad size
	private.Public()                                                                             // fills a cache that has no lock
	return &Opener{net, private}
}

// Opened is a note's content, or why it has none.
type Opened struct {
	Content
	Err error
}

// Open opens notes. It checks their signatures together, which halves the cost from about 32 notes on.
func (o *Opener) Open(notes []*format.Note) []Opened {
	opened := make([]Opened, len(notes))
	signed := make([]int, 0, len(notes))
	batch := ed25519.NewBatchVerifierWithCapacity(len(notes)).ForceNoPublicKeyExpansion()
	for i, note := range notes {
		plain, digest, err := o.decrypt(note)
		opened[i].Err = err
		if err == nil {
			opened[i].Content, signed = plain.Content, append(signed, i)
			batch.AddWithOptions(plain.From[:], digest[:], plain.Signature[:], zip215)
		}
	}
	_, valid := batch.Verify(rand.Reader)
	for j, i := range signed {
		if !valid[j] {
			opened[i] = Opened{Err: errForged}
		}
	}
	return opened
}

// decrypt checks all but the signature, and returns the digest that it must sign.
func (o *Opener) decrypt(note *format.Note) (plain plaintext, digest format.Hash, err error) {
	envelope := note.Envelope(o.net)
	encoded, err := o.unseal(note.Sealed, envelope)
	switch {
	case err != nil:
		return plain, digest, errUnreadable
	case codec.Decode(encoded, &plain) != nil || ledger.CheckAsset(plain.Asset, plain.Amount) != nil || CheckAddress(plain.From) != nil:
		return plain, digest, errMalformed
	case !plain.Route.fits(note.Stamp, plain.Amount):
		return plain, digest, errMalformed
	case note.Stamp != nil && note.Stamp.Partition != plain.From:
		return plain, digest, errNotPayer
	}
	return plain, plain.digest(o.net, envelope, note.Sealed[:encBytes]), nil
}

func (o *Opener) unseal(sealed []byte, envelope format.Hash) ([]byte, error) {
	if len(sealed) < encBytes {
		return nil, errUnreadable
	}
	receiver, err := suite.NewReceiver(o.private, envelope[:])
	if err != nil {
		return nil, err
	}
	opener, err := receiver.Setup(sealed[:encBytes])
	if err != nil {
		return nil, err
	}
	return opener.Open(sealed[encBytes:], nil)
}
