package seal

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/cloudflare/circl/hpke"

	"noterelay.example/noterelay/internal/testnet/try"
)

// A keyed note must stay the same bytes, so the random input has to be used exactly as this library uses it.
func TestHPKEMakesTheBytesOfALibrary(t *testing.T) {
	const kem = hpke.KEM_X25519_HKDF_SHA256
	suite := hpke.NewSuite(kem, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
	for size := range 300 {
		var private, random secret
		info, plain := make([]byte, size), make([]byte, size)
		for _, b := range [][]byte{private[:], random[:], info, plain} {
			try.Value(rand.Read(b))
		}
		recipient := newKeyPair(private)
		sender := try.Value(suite.NewSender(try.Value(kem.Scheme().UnmarshalBinaryPublicKey(recipient.public[:])), info))
		wantEnc, sealer, err := sender.Setup(bytes.NewReader(random[:]))
		if err != nil {
			t.Fatal(err)
		}
		want := try.Value(sealer.Seal(plain, nil))

		enc, sending, _ := senderBox(random, recipient.public, info)
		if got := sending.seal(nil, plain); !bytes.Equal(enc, wantEnc) || !bytes.Equal(got, want) {
			t.Fatalf("sealed %x and %x, want %x and %x", enc, got, wantEnc, want)
		}
		receiving, _ := recipientBox(recipient, x25519.Key(wantEnc), info)
		if got, err := receiving.open(want); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("opened %x, %v; want %x", got, err, plain)
		}
	}
}

func TestHPKERefusesKeysOfSmallOrder(t *testing.T) {
	for _, key := range []x25519.Key{{}, {1}} {
		if _, _, ok := senderBox(secret{1}, key, nil); ok {
			t.Errorf("sealed to %x", key)
		}
		if _, ok := recipientBox(newKeyPair(secret{1}), key, nil); ok {
			t.Errorf("opened from %x", key)
		}
	}
}
