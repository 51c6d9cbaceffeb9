package stack

import (
	"testing"
	"unsafe"
)

// moves reports whether the stack moves under a call that is so many frames of 1 KiB deep.
func moves(depth int) bool {
	var mark byte
	before := uintptr(unsafe.Pointer(&mark))
	descend(depth)
	return uintptr(unsafe.Pointer(&mark)) != before
}

//go:noinline
func descend(depth int) {
	var frame [1 << 10]byte
	if depth > 1 {
		descend(depth - 1)
	}
	keep(frame[:])
}

func TestAReservedStackDoesNotMove(t *testing.T) {
	moved := make(chan bool)
	go func() {
		Reserve()
		moved <- moves(20)
	}()
	if <-moved {
		t.Error("it had to grow")
	}
}
