package codec_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format/codec"
)

func TestAClippedTextIsStillText(t *testing.T) {
	for text, want := range map[string]string{
		"abcde": "abcd", "abcä": "abc", "abäc": "abä", "ab€": "ab", "a😀": "a", "😀a": "😀",
		"abc\xc3": "abc\xc3", "\xffbcä": "\xffbc\xc3", "abc\xffd": "abc\xff",
	} {
		if got := codec.Clip(text, 4); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
}
