//go:build !linux

package transport

import "syscall"

// Nodes run on Linux. Elsewhere each connection reads for itself.
type poller struct{}

func newPoller() (*poller, error) { return new(poller), nil }

func (*poller) close() {}

func (*poller) serve(_ *Conn, _ syscall.RawConn, step func() bool) {
	for step() {
	}
}
