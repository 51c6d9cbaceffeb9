package seal

import (
	"crypto/rand"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// SealOwn encrypts what a key saves for itself, since a state folder has no key.
func SealOwn(net *format.Network, key format.Key, purpose string, code func(*codec.Coder)) (saved []byte) {
	codec.Borrow(code, func(plain []byte) {
		salt := make([]byte, saltBytes, saltBytes+len(plain)+TagBytes)
		_, _ = rand.Read(salt) // documented never to fail
		saved = savingBox(net, key, purpose, salt).seal(salt, plain)
	})
	return saved
}

// OpenOwn decodes what SealOwn returned for this key and purpose. It reports false for anything else.
func OpenOwn(net *format.Network, key format.Key, purpose string, saved []byte, code func(*codec.Coder)) bool {
	if len(saved) < saltBytes {
		return false
	}
	plain, err := savingBox(net, key, purpose, saved[:saltBytes]).open(saved[saltBytes:])
	return err == nil && codec.Decode(plain, coded(code)) == nil
}

type coded func(*codec.Coder)

func (code coded) Code(c *codec.Coder) { code(c) }

func savingBox(net *format.Network, key format.Key, purpose string, salt []byte) *box {
	seed := key.Seed()
	return newBox(net.Digest(purpose, func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Fixed(salt)
	}), secret{})
}
