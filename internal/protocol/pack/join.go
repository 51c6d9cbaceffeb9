package pack

import "noterelay.example/noterelay/internal/format"

// joinedBytes is the size at which a block has no other joined to it.
const joinedBytes = 256 << 10

// Blocks is Block, with those that follow joined on for as long as more says so of their count. It ends before one that
// cannot be read, whose error is for the reader that needs it.
func (r *Reading) Blocks(refs Forest, number uint64, more func(count int) bool) (b *Block, count int, err error) {
	b, err = r.Block(refs, number)
	if err != nil {
		return nil, 0, err
	}
	for count = 1; more(count) && r.join(refs, b); {
		count++
	}
	return b, count, nil
}

// join adds the next block to a small one, and reports whether it did.
func (r *Reading) join(refs Forest, b *Block) bool {
	if b.Size() >= joinedBytes || len(b.Transitions) > format.MaxHeaders/2 {
		return false
	}
	next, err := r.Block(refs, b.Certificate.Number+1)
	if err != nil || len(b.Transitions)+len(next.Transitions) > format.MaxHeaders {
		return false
	}
	b.Transitions, b.Certificate = append(b.Transitions, next.Transitions...), next.Certificate
	return true
}
