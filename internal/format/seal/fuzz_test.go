package seal

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// FuzzPlaintext checks that a note's plaintext has one encoding.
func FuzzPlaintext(f *testing.F) {
	for _, route := range []Route{{}, {Returns: &Origin{Number: 1}, For: &Origin{Index: 2}}, {PassTo: new(format.Address), Whole: 9}} {
		f.Add(codec.Encode(&plaintext{Content: Content{Asset: "USD", Amount: 5, Memo: []byte("memo"), Route: route}}))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var plain plaintext
		if codec.Decode(input, &plain) == nil && !slices.Equal(codec.Encode(&plain), input) {
			t.Errorf("%x decodes, and encodes as %x", input, codec.Encode(&plain))
		}
	})
}
