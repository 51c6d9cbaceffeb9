package store

import (
	"math/bits"
	"sync"
)

// spares keeps the chunks of large values that are gone, for later ones. There are eight
// sizes to each doubling: with powers of two, a layer would be full a third sooner.
var spares [8 * bits.UintSize]sync.Pool

// sizeClass rounds up a size of over 16 bytes.
func sizeClass(size int) (class, rounded int) {
	shift := bits.Len(uint(size-1)) - 4
	steps := (size - 1) >> shift
	return 8*shift + steps - 8, (steps + 1) << shift
}

func newChunk(b []byte) []byte {
	class, size := sizeClass(len(b))
	if spare, ok := spares[class].Get().(*[]byte); ok {
		return append((*spare)[:0], b...)
	}
	return append(make([]byte, 0, size), b...)
}

func spareChunk(chunk []byte) {
	class, _ := sizeClass(cap(chunk))
	spares[class].Put(&chunk)
}
