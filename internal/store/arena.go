package store

const (
	chunkSize = 64 << 10
	aloneOver = 2 << 10 // a larger value has a chunk to itself, which is used again once the value goes
)

// A span is where some bytes are in an arena.
type span struct{ chunk, at, size uint32 }

func (s span) alone() bool { return s.size > aloneOver }

// An arena packs small byte strings into chunks.
type arena struct {
	chunks  [][]byte
	filling int // counts from 1
	used    int
}

func (a *arena) bytes(s span) []byte {
	if s.size == 0 {
		return nil
	}
	return a.chunks[s.chunk][s.at : s.at+s.size : s.at+s.size]
}

func (a *arena) store(b []byte) span {
	s := span{size: uint32(len(b))}
	if s.alone() {
		chunk := newChunk(b)
		s.chunk, a.chunks, a.used = uint32(len(a.chunks)), append(a.chunks, chunk), a.used+cap(chunk)
		return s
	}
	a.used += len(b)
	if a.filling == 0 || len(a.chunks[a.filling-1])+len(b) > chunkSize {
		a.chunks = append(a.chunks, make([]byte, 0, chunkSize))
		a.filling = len(a.chunks)
	}
	chunk := &a.chunks[a.filling-1]
	s.chunk, s.at, *chunk = uint32(a.filling-1), uint32(len(*chunk)), append(*chunk, b...)
	return s
}

// release frees a span that is alone.
func (a *arena) release(s span) {
	a.used -= cap(a.chunks[s.chunk])
	spareChunk(a.chunks[s.chunk])
	a.chunks[s.chunk] = nil
}
