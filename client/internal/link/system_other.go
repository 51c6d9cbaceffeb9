//go:build !unix

package link

import (
	"math"
	"net"
	"syscall"
)

// fileLimit is for a system on which sockets do not use up open files.
func fileLimit() int { return math.MaxInt32 }

// hasInput cannot look into a socket here.
func hasInput(net.Conn) bool { return false }

// isConnected cannot either.
func isConnected(syscall.RawConn) bool { return false }
