//go:build !unix

package link

import "math"

// fileLimit is for a system on which sockets do not use up open files.
func fileLimit() int { return math.MaxInt32 }
