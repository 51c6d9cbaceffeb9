package transport

import "slices"

// joinBytes is the size up to which short writes share a piece, and so a system call.
const joinBytes = 64 << 10

// A backlog is the bytes that a socket had no room for. It is kept in pieces, so
// that its memory follows its length. One buffer would stay as large as it ever was.
type backlog struct {
	pieces [][]byte
	length int
	gone   int // from the front of the first piece, whose memory still has them
}

func (b *backlog) Len() int { return b.length }

func (b *backlog) add(p []byte) {
	b.length += len(p)
	if last := len(b.pieces) - 1; last >= 0 && len(b.pieces[last])+len(p) <= joinBytes {
		b.pieces[last] = append(b.pieces[last], p...)
	} else {
		b.pieces = append(b.pieces, slices.Clone(p))
	}
}

// drain offers the bytes to send until that takes only some, and returns how many it took.
func (b *backlog) drain(send func([]byte) (int, error)) (sent int, err error) {
	for len(b.pieces) > 0 {
		n, err := send(b.pieces[0])
		sent, b.length, b.gone = sent+n, b.length-n, b.gone+n
		if rest := b.pieces[0][n:]; len(rest) > 0 {
			if b.gone > len(rest) {
				rest, b.gone = slices.Clone(rest), 0
			}
			b.pieces[0] = rest
			return sent, err
		}
		b.pieces[0], b.pieces, b.gone = nil, b.pieces[1:], 0
	}
	b.pieces = nil // an idle connection holds nothing
	return sent, nil
}
