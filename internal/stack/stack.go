// Package stack gives a short-lived goroutine its whole stack at once.
//
// A goroutine begins with 2 KiB. Each time that runs out, Go doubles it and adjusts every frame, which deep in
// a signature's check costs a third as much as the check. See journal/cheap-clients.md.
package stack

// frameBytes makes a stack of 16 KiB, which holds a check, and is the largest that Go keeps ready on each core.
const frameBytes = 10 << 10

// Reserve is for the first line of a goroutine that will sign, seal or open.
func Reserve() { reserve(false) }

// reserve has a large frame, which it is never asked to touch.
//
//go:noinline
func reserve(touch bool) {
	if touch {
		var frame [frameBytes]byte
		keep(frame[:])
	}
}

//go:noinline
func keep([]byte) {}
