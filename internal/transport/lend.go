package transport

import (
	"math/bits"
	"sync"
)

// buffers has a pool for each power of two up to 256 KiB.
var buffers [19]sync.Pool

// LendFrames says that the connection's Handler keeps no frame, so that a Worker can use their memory again.
func (c *Conn) LendFrames() { c.lends = true }

// buffer returns memory for a frame.
func (c *Conn) buffer(size int) []byte {
	class := bits.Len(uint(size - 1))
	if !c.lends || class >= len(buffers) {
		return make([]byte, size)
	}
	c.lent, _ = buffers[class].Get().(*[]byte)
	if c.lent == nil {
		c.lent = new(make([]byte, 1<<class))
	}
	return (*c.lent)[:size:size]
}

// takeBack ends the use of the last frame.
func (c *Conn) takeBack() {
	if c.lent != nil {
		buffers[bits.Len(uint(len(*c.lent)-1))].Put(c.lent)
		c.lent = nil
	}
}
