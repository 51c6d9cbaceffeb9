// Package memory says how much memory the process may use, and keeps its heap within that.
package memory

import (
	"math"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Limit returns the least of the process's GOMEMLIMIT, its container's memory and its machine's, in bytes.
// It asks only once, since a limit that the process then gives its own heap would pass for GOMEMLIMIT.
var Limit = sync.OnceValue(func() int64 {
	limit := debug.SetMemoryLimit(-1)
	for _, provider := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if bytes, err := provider(); err == nil { // otherwise there is no such limit
			limit = min(limit, int64(min(bytes, math.MaxInt64)))
		}
	}
	return limit
})

// ForHeap returns the part of a limit that the heap may take. A container also counts the program, the sockets'
// buffers and files that are being written.
func ForHeap(limit int64) int64 { return limit / 4 * 3 }

// BoundHeap has garbage collected before the process passes its limit. By itself, Go lets a heap double.
func BoundHeap() { debug.SetMemoryLimit(ForHeap(Limit())) }
