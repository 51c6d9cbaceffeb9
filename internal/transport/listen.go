//go:build linux

package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Listen opens a port for Serve or ServeWeb.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, socket syscall.RawConn) (err error) {
		failed := socket.Control(func(fd uintptr) { err = prepareListener(int(fd)) })
		return errors.Join(failed, err)
	}}
	config.SetMultipathTCP(false) // no client asks for it
	return config.Listen(context.Background(), "tcp", address)
}

func prepareListener(fd int) error {
	const probeSeconds = 15 // as Go's own
	return errors.Join(
		// A socket stays with the kernel until its dialer has sent something. Otherwise a crowd of
		// slow dialers push each other out of the lobby before any has spoken, and then all dial again.
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, int(handshakeTimeout.Seconds())),
		// Each connection inherits these, where Go would make four system calls for it.
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, probeSeconds),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, probeSeconds))
}
