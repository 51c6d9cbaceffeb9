//go:build !unix

package files

import (
	"math"
	"os"
)

// OpenLimit is how many files, sockets included, this process may have open.
func OpenLimit() int { return math.MaxInt32 }

// syncFolder does nothing, since Windows refuses to sync a folder that is open for reading.
func syncFolder(*os.File) error { return nil }
