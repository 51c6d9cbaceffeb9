// Package blocking makes system calls that are sure to wait, and gives the caller's core to other goroutines meanwhile.
//
// Go finds out that a call waits only after 0.1 to 10 ms, and until then the core stands idle. A node syncs
// hundreds of times a second, so on two cores that wasted an eighth of them. See journal/data-path.md.
package blocking

import (
	"syscall"
	_ "unsafe" // for linkname
)

// The runtime promises to keep these two, since gVisor uses them in the same way.

//go:linkname enter runtime.entersyscallblock
func enter()

//go:linkname exit runtime.exitsyscall
func exit()

// Syscall is syscall.Syscall6 for such a call. A pointer must be converted to uintptr among its arguments.
//
//go:uintptrescapes
//go:nosplit
//go:norace
func Syscall(call, a1, a2, a3, a4, a5, a6 uintptr) (uintptr, syscall.Errno) {
	enter()
	result, _, errno := syscall.RawSyscall6(call, a1, a2, a3, a4, a5, a6)
	exit()
	return result, errno
}
