package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/cloudflare/circl/dh/x25519"
	edwards "github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// This file is RFC 9180's base and PSK modes, with X25519, HKDF-SHA256 and AES-128-GCM.
// The curve, the hash and the cipher are the libraries'. Only the derivation of keys is written out: general
// HPKE libraries allocate for each of its hashes, which was a quarter of the time to open a note, and
// nearly all the garbage. The tests hold this code to the results of two of them.

// Each derivation names the version and the algorithms.
const (
	kemSuite  = "HPKE-v1KEM\x00\x20"
	hpkeSuite = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x01"

	pskMode = 1 // the base mode is 0

	encBytes   = x25519.Size
	keyBytes   = 16
	nonceBytes = 12
)

// A secret is an output of HKDF, or one of its salts. RFC 5869 reads an empty salt as the zero value.
type secret = [sha256.Size]byte

var noPresharedKey = extract(secret{}, hpkeSuite, "psk_id_hash", nil)

// A keyPair is an X25519 key.
type keyPair struct{ private, public x25519.Key }

// newKeyPair finds the public key from Ed25519's table of the base point, in half the time of a ladder.
func newKeyPair(private x25519.Key) *keyPair {
	pair := &keyPair{private: private}
	edwards.ScalarBaseMult((*[32]byte)(&pair.public), (*[32]byte)(&pair.private))
	return pair
}

// A box encrypts or decrypts one message. Using it for two would repeat its nonce.
type box struct {
	aead  cipher.AEAD
	nonce secret
}

// An exchange is the result of the RFC's KeySchedule, from which each key follows.
type exchange struct {
	root    secret
	context [1 + 2*sha256.Size]byte
}

// send is the RFC's SetupBaseS, with its random input given.
func send(random secret, recipient x25519.Key, info []byte) (enc x25519.Key, x exchange, ok bool) {
	return sendWith(PSK{}, random, recipient, info)
}

// A PSK is a secret that both ends hold already, and its name. The zero value stands for the base mode.
type PSK struct{ ID, Secret []byte }

// sendWith is the RFC's SetupPSKS.
func sendWith(psk PSK, random secret, recipient x25519.Key, info []byte) (enc x25519.Key, x exchange, ok bool) {
	seed := extract(secret{}, kemSuite, "dkp_prk", random[:])
	ephemeral := newKeyPair(expand(seed, kemSuite, "sk", nil, x25519.Size))
	var shared x25519.Key
	ok = x25519.Shared(&shared, &ephemeral.private, &recipient)
	return ephemeral.public, schedule(shared, ephemeral.public, recipient, info, psk), ok
}

// receive is the RFC's SetupBaseR.
func receive(recipient *keyPair, enc x25519.Key, info []byte) (x exchange, ok bool) {
	return receiveWith(PSK{}, recipient, enc, info)
}

// receiveWith is the RFC's SetupPSKR.
func receiveWith(psk PSK, recipient *keyPair, enc x25519.Key, info []byte) (x exchange, ok bool) {
	var shared x25519.Key
	ok = x25519.Shared(&shared, &recipient.private, &enc)
	return schedule(shared, enc, recipient.public, info, psk), ok
}

func senderBox(random secret, recipient x25519.Key, info []byte) (enc []byte, b *box, ok bool) {
	public, x, ok := send(random, recipient, info)
	return bytes.Clone(public[:]), x.box(), ok
}

func recipientBox(recipient *keyPair, enc x25519.Key, info []byte) (b *box, ok bool) {
	x, ok := receive(recipient, enc, info)
	return x.box(), ok
}

// schedule is the RFC's ExtractAndExpand, and then its KeySchedule.
func schedule(shared, enc, recipient x25519.Key, info []byte, psk PSK) exchange {
	keys := append(append(make([]byte, 0, 2*x25519.Size), enc[:]...), recipient[:]...)
	agreed := expand(extract(secret{}, kemSuite, "eae_prk", shared[:]), kemSuite, "shared_secret", keys, sha256.Size)

	x := exchange{root: extract(agreed, hpkeSuite, "secret", psk.Secret)}
	idHash := noPresharedKey
	if psk.Secret != nil {
		x.context[0], idHash = pskMode, extract(secret{}, hpkeSuite, "psk_id_hash", psk.ID)
	}
	infoHash := extract(secret{}, hpkeSuite, "info_hash", info)
	copy(x.context[1:], idHash[:])
	copy(x.context[1+sha256.Size:], infoHash[:])
	return x
}

// box returns the box of the exchange's first message.
func (x *exchange) box() *box {
	key := expand(x.root, hpkeSuite, "key", x.context[:], keyBytes)
	return newBox(key, expand(x.root, hpkeSuite, "base_nonce", x.context[:], nonceBytes))
}

// An exporter is the RFC's exporter_secret. It gives each of many messages a key of its own, in any order.
type exporter secret

func (x *exchange) exporter() exporter {
	return expand(x.root, hpkeSuite, "exp", x.context[:], sha256.Size)
}

// A messageKey encrypts one message.
type messageKey [keyBytes]byte

// key is the RFC's Export for a message's salt and name.
func (e exporter) key(salt []byte, name secret) messageKey {
	context := append(append(make([]byte, 0, saltBytes+len(name)), salt...), name[:]...)
	key := expand(e, hpkeSuite, "sec", context, keyBytes)
	return messageKey(key[:])
}

// box has a nonce of zero.
func (k messageKey) box() *box {
	var key secret
	copy(key[:], k[:])
	return newBox(key, secret{})
}

func newBox(key, nonce secret) *box {
	block, _ := aes.NewCipher(key[:keyBytes]) // fails only for another size of key
	aead, _ := cipher.NewGCM(block)           // or of block
	return &box{aead, nonce}
}

// seal appends the ciphertext to out.
func (b *box) seal(out, plain []byte) []byte {
	return b.aead.Seal(out, b.nonce[:nonceBytes], plain, nil)
}

func (b *box) open(sealed []byte) ([]byte, error) {
	return b.aead.Open(nil, b.nonce[:nonceBytes], sealed, nil)
}

// extract is the RFC's LabeledExtract.
func extract(salt secret, suite, label string, input []byte) secret {
	return hmac(salt, []byte(suite), []byte(label), input)
}

// expand is the RFC's LabeledExpand, for at most one block. Its result is the first size bytes.
func expand(key secret, suite, label string, info []byte, size byte) secret {
	const firstBlock = 1
	return hmac(key, []byte{0, size}, []byte(suite), []byte(label), info, []byte{firstBlock})
}

// hmac is HMAC-SHA256 of the joined parts, on the stack.
func hmac(key secret, parts ...[]byte) secret { return hmacOf(key[:], parts...) }

// hmacOf takes a key of up to one block.
func hmacOf(key []byte, parts ...[]byte) secret {
	inner := sha256.Sum256(padded(make([]byte, 0, 4*sha256.BlockSize), key, 0x36, parts...))
	return sha256.Sum256(padded(make([]byte, 0, 2*sha256.BlockSize), key, 0x5c, inner[:]))
}

// padded fills an empty buffer with a block of the key and the pad, and then the parts.
func padded(buffer, key []byte, pad byte, parts ...[]byte) []byte {
	for range sha256.BlockSize {
		buffer = append(buffer, pad)
	}
	subtle.XORBytes(buffer, buffer[:len(key)], key)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}
