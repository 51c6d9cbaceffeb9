//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// Nodes run on Linux. Elsewhere each connection reads for itself.
type poller struct{}

func newPoller() (*poller, error) { return new(poller), nil }

func (*poller) close() {}

func (*poller) serve(_ *Conn, _ syscall.RawConn, step func() bool) {
	for step() {
	}
}

func hungUp(net.Conn) bool { return false }
