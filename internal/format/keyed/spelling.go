package keyed

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// unseen holds the characters that show as nothing, or as a space.
var unseen = []*unicode.RangeTable{
	unicode.Cc, unicode.Cf, unicode.Z, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point,
	{R16: []unicode.Range16{{Lo: 0x2800, Hi: 0x2800, Stride: 1}}}, // the blank braille pattern
}

var commonNames = map[rune]string{
	'\t': "a tab", '\n': "a line feed", '\r': "a carriage return", '\u00a0': "a no-break space", '\ufeff': "a byte order mark",
}

// CheckSpelling says why an idempotency key may not be used for the first time: saving, copying or
// retyping it could give another key that reads the same, and that would pay again.
func CheckSpelling(id string) error {
	for _, r := range id {
		switch {
		case ' ' <= r && r <= '~':
		case r == utf8.RuneError: // which JSON and editors also leave in place of such bytes
			return errors.New("has bytes that are not UTF-8")
		case commonNames[r] != "":
			return fmt.Errorf("has %s (%U)", commonNames[r], r)
		case unicode.In(r, unseen...):
			return fmt.Errorf("has an invisible character (%U)", r)
		}
	}
	if strings.HasPrefix(id, " ") || strings.HasSuffix(id, " ") {
		return errors.New("has a space at its start or end")
	}
	if !norm.NFC.IsNormalString(id) {
		return errors.New("has a letter that is not in its composed form (NFC)")
	}
	return nil
}

// Cleaned returns an idempotency key as whoever reads it would type it.
func Cleaned(id string) string {
	return norm.NFC.String(strings.TrimSpace(strings.Map(func(r rune) rune {
		switch {
		case r == '\t', unicode.Is(unicode.Zs, r):
			return ' '
		case unicode.In(r, unseen...):
			return -1
		}
		return r
	}, id)))
}
