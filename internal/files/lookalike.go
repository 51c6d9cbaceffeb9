package files

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// lookalike names the first character of text that an editor or a web page put in place of a plain one, or returns "".
// Parsers report such a character as bytes, and its owner cannot see what is wrong with it.
func lookalike(text string) string {
	for i, r := range text {
		switch {
		case r < utf8.RuneSelf:
		case r == utf8.RuneError && !strings.HasPrefix(text[i:], string(utf8.RuneError)):
			return "a character in an older encoding: save the file as UTF-8"
		case unicode.Is(unicode.Quotation_Mark, r):
			return fmt.Sprintf("the curly quote %c, as a word processor leaves: type a straight quote instead", r)
		case unicode.Is(unicode.Zs, r):
			return fmt.Sprintf("a no-break space or the like (%U), as pasting from a web page leaves: type a plain space instead", r)
		case unicode.Is(unicode.Dash, r):
			return fmt.Sprintf("the long dash %c, as a word processor leaves: type plain hyphens instead", r)
		case unicode.Is(unicode.Cf, r):
			return fmt.Sprintf("an invisible character (%U), as pasting leaves: delete it", r)
		}
	}
	return ""
}

// withLookalike adds the likely cause to the error of parsing text.
func withLookalike(err error, text string) error {
	if cause := lookalike(text); cause != "" {
		return fmt.Errorf("%w. It holds %s", err, cause)
	}
	return err
}
