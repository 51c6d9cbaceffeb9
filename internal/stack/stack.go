// Package stack gives a short-lived goroutine its whole stack at once.
//
// A goroutine begins with 2 KiB. Each time that runs out, Go doubles it and adjusts every frame, which deep in
// a signature's check costs half as much as the check. See journal/cheap-clients.md.
package stack

// frameBytes makes a stack of 32 KiB. A check just outgrows half of that.
const frameBytes = 20 << 10

// Reserve is for the top of a goroutine that will sign, seal or open. One of thousands that may only wait does without.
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
