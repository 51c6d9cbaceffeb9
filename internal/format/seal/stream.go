package seal

import (
	"crypto/sha256"
	"encoding/binary"
)

// This file is the whole of an HPKE context, for a stream of messages in each direction. Package door is its user.

// TagBytes is what sealing adds to one message of a Sequence.
const TagBytes = 16

// A StreamKey is a recipient's X25519 key. It holds no pointer, so to assign the zero value erases it.
type StreamKey struct{ pair keyPair }

// NewStreamKey returns the key with this private half.
func NewStreamKey(private [32]byte) StreamKey { return StreamKey{*newKeyPair(private)} }

// Public returns the half that senders need.
func (k *StreamKey) Public() [32]byte { return k.pair.public }

// A Stream is an HPKE context.
type Stream struct {
	Enc     [32]byte
	Forward Sequence // from the sender to the recipient

	exporter exporter
}

func newStream(enc [32]byte, x *exchange) *Stream {
	return &Stream{Enc: enc, Forward: Sequence{box: x.box()}, exporter: x.exporter()}
}

// StreamTo is a sender's setup. The random input must never be used again. It fails for a key of small order.
func StreamTo(recipient, random [32]byte, info []byte, psk PSK) (*Stream, bool) {
	enc, x, ok := sendWith(psk, random, recipient, info)
	return newStream(enc, &x), ok
}

// StreamFrom is the recipient's setup. Only a message that opens shows that the sender has the same context.
func (k *StreamKey) StreamFrom(enc [32]byte, info []byte, psk PSK) (*Stream, bool) {
	x, ok := receiveWith(psk, &k.pair, enc, info)
	return newStream(enc, &x), ok
}

// Export returns 32 bytes that only the two ends know.
func (s *Stream) Export(purpose string) [32]byte {
	return expand(s.exporter, hpkeSuite, "sec", []byte(purpose), sha256.Size)
}

// Back returns the sequence from the recipient to the sender, derived as in section 4.4 of RFC 9458.
// The recipient draws the nonce, so that no key is used twice even if a stream is replayed.
func (s *Stream) Back(purpose string, nonce [keyBytes]byte) Sequence {
	exported := expand(s.exporter, hpkeSuite, "sec", []byte(purpose), keyBytes)
	salt := append(append(make([]byte, 0, len(s.Enc)+len(nonce)), s.Enc[:]...), nonce[:]...)
	root := hmacOf(salt, exported[:keyBytes])
	return Sequence{box: newBox(hmac(root, []byte("key\x01")), hmac(root, []byte("nonce\x01")))}
}

// A Sequence seals or opens messages in order.
type Sequence struct {
	box   *box
	count uint64
	nonce [nonceBytes]byte
}

func (q *Sequence) nextNonce() []byte {
	copy(q.nonce[:], q.box.nonce[:])
	last := q.nonce[nonceBytes-8:]
	binary.BigEndian.PutUint64(last, binary.BigEndian.Uint64(last)^q.count)
	q.count++
	return q.nonce[:]
}

// Seal appends the next message to out.
func (q *Sequence) Seal(out, plain, aad []byte) []byte {
	return q.box.aead.Seal(out, q.nextNonce(), plain, aad)
}

// Open decrypts the next message in place. After an error the sequence is of no use.
func (q *Sequence) Open(sealed, aad []byte) ([]byte, error) {
	return q.box.aead.Open(sealed[:0], q.nextNonce(), sealed, aad)
}
