//go:build !unix

package link

import (
	"net"
	"syscall"
)

// hasInput cannot look into a socket here.
func hasInput(net.Conn) bool { return false }

// isConnected cannot either.
func isConnected(syscall.RawConn) bool { return false }
