//go:build linux

package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// leastResend is longer than the 40 ms for which the other end may hold back an acknowledgment. The system's is 200 ms.
const leastResend = 50 * time.Millisecond

// Persist has a lasting connection repeat lost packets soon. On a full link, the few
// that finish work then keep their share against a crowd of visits.
func Persist(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { persist(int(fd)) }) // a socket that is closed needs none
}

// persist does what the system allows. The least wait can be set from Linux 6.15.
func persist(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastResend.Microseconds()))
}

// Packets counts those with data that a connection has sent, and how many of them were lost. Both wrap around.
type Packets struct{ Sent, Lost uint32 }

// Packets returns zeros unless the connection is TCP. Only its worker may call it.
func (c *Conn) Packets() Packets {
	socket, direct := c.socket.stream.(*line).carrier.(*descriptor)
	if !direct {
		return Packets{}
	}
	info, err := unix.GetsockoptTCPInfo(socket.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Packets{}
	}
	return Packets{Sent: info.Data_segs_out, Lost: info.Total_retrans - info.Dsack_dups} // a needless copy shows no loss
}
