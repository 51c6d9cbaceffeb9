package seal

import (
	"crypto/rand"
	"errors"
	"sync"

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

// usableSigner is ZIP 215, the rule of format.Network.Verify, under which a batch and single checks agree.
// It also refuses the keys that CheckAddress does, so that a sender's key is decoded only once.
var usableSigner = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalR: true}}

// An Opener opens one key's notes, and remembers their lines. It is safe for concurrent use.
type Opener struct {
	net    *format.Network
	self   format.Address
	key    func() *keyPair // which a known line does not need
	lines  recent[[encBytes]byte, exporter]
	usable recent[format.Address, bool]
	first  *Opener // as in a Sealer
}

// NewOpener returns the opener of key's notes.
func NewOpener(net *format.Network, key format.Key) *Opener {
	var first *Opener
	if key.IsRecoveredWallet() {
		first = NewOpener(net, key.First())
	}
	return &Opener{net: net, self: key.Address(), first: first, key: sync.OnceValue(func() *keyPair {
		seed := key.Seed()
		public, _ := exchangeKey(key.Address()) // a key's own address is usable
		return &keyPair{secret(x25519.EdPrivateKeyToX25519(seed[:])), public}
	})}
}

// Opened is a note's content, or why it has none.
type Opened struct {
	Content
	Err error
}

// Open opens notes. It checks their signatures together, which halves the cost from about 32 notes on.
func (o *Opener) Open(notes []*format.Note) []Opened {
	if len(notes) == 0 {
		return nil
	}
	opened := make([]Opened, len(notes))
	signed := make([]int, 0, len(notes))
	batch := ed25519.NewBatchVerifierWithCapacity(len(notes)).ForceNoPublicKeyExpansion()
	for i, note := range notes {
		plain, digest, err := o.decrypt(note)
		opened[i].Err = err
		if err == nil {
			opened[i].Content, signed = plain.Content, append(signed, i)
			batch.AddWithOptions(plain.From[:], digest[:], plain.Signature[:], usableSigner)
		}
	}
	_, valid := batch.Verify(rand.Reader)
	for j, i := range signed {
		switch {
		case valid[j]:
		case CheckAddress(opened[i].From) != nil:
			opened[i] = Opened{Err: errMalformed}
		default:
			opened[i] = Opened{Err: errForged}
		}
	}
	return opened
}

// decrypt checks all but the signature and its key, and returns the digest that it must sign.
func (o *Opener) decrypt(note *format.Note) (plain plaintext, digest format.Hash, err error) {
	envelope := note.Envelope(o.net)
	encoded, err := o.unseal(note.Sealed, envelope)
	switch {
	case err != nil:
		return plain, digest, errUnreadable
	case codec.Decode(encoded, &plain) != nil || ledger.CheckAsset(plain.Asset, plain.Amount) != nil:
		return plain, digest, errMalformed
	case !plain.Route.fits(note.Stamp, plain.Amount):
		return plain, digest, errMalformed
	case note.Stamp != nil && note.Stamp.Partition != plain.From:
		return plain, digest, errNotPayer
	case !plain.countersignatureHolds(o.net, envelope, note.Sealed[:encBytes]):
		return plain, digest, errForged
	}
	return plain, plain.digest(o.net, envelope, note.Sealed[:encBytes]), nil
}

func (o *Opener) unseal(sealed []byte, envelope format.Hash) ([]byte, error) {
	if len(sealed) < encBytes {
		return nil, errUnreadable
	}
	opener, ok := recipientBox(o.key(), [encBytes]byte(sealed), envelope[:])
	if !ok {
		return nil, errUnreadable
	}
	return opener.open(sealed[encBytes:])
}

// countersignatureHolds checks the one in the route, if any. It is of the digest that the note would have without it.
func (m Content) countersignatureHolds(net *format.Network, envelope format.Hash, enc []byte) bool {
	signature := m.Route.Countersignature
	m.Route.Countersignature = nil
	return signature == nil || signature.Holds(net, m.digest(net, envelope, enc))
}
