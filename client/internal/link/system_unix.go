//go:build unix

package link

import (
	"net"
	"syscall"
)

// hasInput reports whether bytes have come that nobody has read.
func hasInput(conn net.Conn) (waiting bool) {
	socket, direct := conn.(syscall.Conn)
	if !direct {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // a socket that is closed has none
			n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) // Go's sockets never block
			waiting = n > 0
		})
	}
	return waiting
}

// isConnected reports whether the system has finished a dial.
func isConnected(socket syscall.RawConn) (connected bool) {
	_ = socket.Control(func(fd uintptr) { // a socket that is closed is not
		_, err := syscall.Getpeername(int(fd))
		connected = err == nil
	})
	return connected
}
