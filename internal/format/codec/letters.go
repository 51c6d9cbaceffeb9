package codec

import "unicode/utf8"

// WholeLetters drops the part of a letter in which a cut has ended a text. Bytes that were no text stay as they are.
func WholeLetters[T string | []byte](cut T) T {
	for end := len(cut); end >= 0 && end > len(cut)-utf8.UTFMax; end-- {
		if utf8.ValidString(string(cut[:end])) && !utf8.FullRuneInString(string(cut[end:])) {
			return cut[:end]
		}
	}
	return cut
}

// Clip returns at most so many bytes of a text, and cuts no letter.
func Clip[T string | []byte](text T, limit int) T {
	if len(text) <= limit {
		return text
	}
	return WholeLetters(text[:limit])
}
