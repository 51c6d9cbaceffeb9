package pack

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A change begins with its public part, which is mostly as in the one before. The rest is encrypted.
const (
	comparedBytes = 128
	leastRepeat   = 3 // bytes, since a piece takes two of its own
)

// A piece of a change is some new bytes, and then so many that the last change has in the same place.
type piece struct {
	fresh    []byte
	repeated uint8
}

func piecesOf(change, last []byte) (pieces []piece) {
	start, end := 0, min(len(change), len(last), comparedBytes)
	for at := 0; at < end; at++ {
		from := at
		for at < end && change[at] == last[at] {
			at++
		}
		if at-from >= leastRepeat {
			pieces, start = append(pieces, piece{change[start:from], uint8(at - from)}), at
		}
	}
	return append(pieces, piece{fresh: change[start:]})
}

// codeChange codes pieces, up to the one that repeats nothing.
func codeChange(c *codec.Coder, change *[]byte, last []byte) {
	code := func(p *piece) {
		c.Bytes(&p.fresh, format.MaxChange)
		codec.Uint(c, &p.repeated)
	}
	if !c.Decoding() {
		for _, p := range piecesOf(*change, last) {
			code(&p)
		}
		return
	}
	for {
		var p piece
		code(&p)
		*change = append(*change, p.fresh...)
		from, to := len(*change), len(*change)+int(p.repeated)
		if p.repeated == 0 {
			return
		} else if to > len(last) {
			c.Fail(errors.New("a change repeats more than the last one has"))
			return
		}
		*change = append(*change, last[from:to]...)
	}
}
