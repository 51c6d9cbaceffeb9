package seal

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Output is Seal for a note that its payer can open again, should it bounce. Each transition needs a new random salt.
func Output(net *format.Network, from format.Key, note *format.Note, content Content, salt []byte) error {
	return sealWith(outputSecret(net, from, note, salt), net, from, note, content)
}

// outputSecret differs for each output of a transition, since the envelope holds the stamp.
func outputSecret(net *format.Network, from format.Key, note *format.Note, salt []byte) secret {
	seed, envelope := from.Seed(), note.Envelope(net)
	return net.Digest("output secret", func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Fixed(salt)
		envelope.Code(c)
	})
}

// OpenOwn opens a note that Output made with this key and salt.
func OpenOwn(net *format.Network, from format.Key, note *format.Note, salt []byte) (Content, error) {
	envelope := note.Envelope(net)
	enc, opener, err := setup(outputSecret(net, from, note, salt), note.To, envelope)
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
	if !net.Verify(from.Address(), plain.digest(net, envelope, enc), plain.Signature) {
		return Content{}, errForged
	}
	return plain.Content, nil
}
