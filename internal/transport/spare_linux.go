package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// SparePackets prepares a socket that is yet to connect for a visit, which has so little to say that most of its packets would
// be TCP's own. The handshake's last packet then carries the first write, and a close is one reset in place of three packets.
func SparePackets(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { // if any of this fails, it only costs those packets
		_ = delayAcks(int(fd))
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

// delayAcks keeps a new connection from acknowledging each of its first packets at once.
func delayAcks(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }
