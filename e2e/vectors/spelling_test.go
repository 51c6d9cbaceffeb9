package vectors

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/testnet/try"
)

var errTooLong = errors.New("the id is too long")

func spellings() []vector {
	spelt := func(name, id, flaw string) vector {
		if flaw == "" {
			return good(name, hex.EncodeToString([]byte(id)), nil)
		}
		return good(name, hex.EncodeToString([]byte(id)), fields{"flaw": flaw})
	}
	vectors := []vector{
		spelt("plain", "march-1", ""),
		spelt("spaces inside", "order  17 of March", ""),
		spelt("other scripts", "M\u00e4rz/\u4e09\u6708/\u092e\u093e\u0930\u094d\u091a/\U0001f4b8", ""),
		spelt("256 bytes", strings.Repeat("\u00e9", 128), ""),
		bad("257 bytes", hex.EncodeToString([]byte(strings.Repeat("\u00e9", 128)+"e")), "bad_payment"),
		spelt("a Windows line's end", "march-1\r", "has a carriage return (U+000D)"),
		spelt("a line's end", "march-1\n", "has a line feed (U+000A)"),
		spelt("a tab", "march\t1", "has a tab (U+0009)"),
		spelt("a file's start", "\ufeffmarch-1", "has a byte order mark (U+FEFF)"),
		spelt("a no-break space", "march\u00a01", "has a no-break space (U+00A0)"),
		spelt("a space before", " march-1", "has a space at its start or end"),
		spelt("a space after", "march-1 ", "has a space at its start or end"),
		spelt("Latin-1", "M\xe4rz", "has bytes that are not UTF-8"),
		spelt("what JSON makes of that", "M\ufffdrz", "has bytes that are not UTF-8"),
		spelt("a decomposed accent", "Ma\u0308rz", "has a letter that is not in its composed form (NFC)"),
	}
	for _, r := range []rune{
		0, 0x1b, 0x7f, 0x85, 0xad, 0x34f, 0x61c, 0x115f, 0x1680, 0x17b4, 0x180e, 0x180f, 0x2003, 0x200b, 0x200d, 0x200e, 0x2028, 0x2029, 0x202e,
		0x202f, 0x2060, 0x2065, 0x2066, 0x2800, 0x3000, 0x3164, 0xfe0f, 0xffa0, 0xfffb, 0x1d173, 0xe0041, 0xe0100, 0xe0fff,
	} {
		vectors = append(vectors, spelt(fmt.Sprintf("%U", r), "a"+string(r)+"b", fmt.Sprintf("has an invisible character (%U)", r)))
	}
	return vectors
}

func readSpelling(_ *testing.T, input string) (fields, error) {
	id := string(try.Value(hex.DecodeString(input)))
	if len(id) > client.MaxID {
		return nil, errTooLong
	}
	if flaw := keyed.CheckSpelling(id); flaw != nil {
		return fields{"flaw": flaw.Error()}, nil
	}
	return fields{}, nil
}
