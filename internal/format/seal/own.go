package seal

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// An OutputKey opens a chain's outputs, given their salts, and does nothing else.
type OutputKey [32]byte

// DeskOutputKey returns the key of a desk's outputs, which it leaves to its heir. A wallet's is its seed.
func DeskOutputKey(net *format.Network, desk format.Key) OutputKey {
	seed := desk.Seed()
	return OutputKey(net.Digest("output key", func(c *codec.Coder) { c.Fixed(seed[:]) }))
}

// Output is Seal for a note that its payer can open again, should it bounce. Each transition needs a new random salt.
func Output(net *format.Network, from format.Key, key OutputKey, note *format.Note, content Content, salt []byte) error {
	return sealWith(outputSecret(net, key, note, salt), net, from, note, content)
}

// outputSecret differs for each output of a transition, since the envelope holds the stamp.
func outputSecret(net *format.Network, key OutputKey, note *format.Note, salt []byte) secret {
	envelope := note.Envelope(net)
	return net.Digest("output secret", func(c *codec.Coder) {
		c.Fixed(key[:])
		c.Fixed(salt)
		envelope.Code(c)
	})
}

// OpenOutput opens a stamped note that Output made with this key and salt.
func OpenOutput(net *format.Network, key OutputKey, note *format.Note, salt []byte) (Content, error) {
	envelope := note.Envelope(net)
	enc, opener, err := setup(outputSecret(net, key, note, salt), note.To, envelope)
	if err != nil || len(note.Sealed) < len(enc) {
		return Content{}, errUnreadable
	}
	encoded, err := opener.open(note.Sealed[len(enc):])
	if err != nil {
		return Content{}, errUnreadable
	}
	var plain plaintext
	if err := codec.Decode(encoded, &plain); err != nil {
		return Content{}, errMalformed
	}
	// The recipient knows the cipher's key too.
	if !net.Verify(note.Stamp.Partition, plain.digest(net, envelope, enc), plain.Signature) {
		return Content{}, errForged
	}
	return plain.Content, nil
}
