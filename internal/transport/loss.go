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

// RepaceEvery is less than the 10 s after which BBR all but stops for 200 ms, to measure an empty line.
const RepaceEvery = 7 * time.Second

// Repace begins a connection's congestion control anew if that is BBR, which puts off its next stop.
// A connection with a backlog is left alone: its line is full, and must be measured. Only its worker may call it.
func (c *Conn) Repace() {
	if socket, direct := c.socket.stream.(*line).carrier.(*descriptor); direct {
		repace(socket.fd)
	}
}

func repace(fd int) {
	const level, option = unix.IPPROTO_TCP, unix.TCP_CONGESTION
	name, _ := unix.GetsockoptString(fd, level, option)
	info, err := unix.GetsockoptTCPInfo(fd, level, unix.TCP_INFO)
	if name != "bbr" || err != nil || info.Notsent_bytes > 0 || info.Lost > 0 {
		return
	}
	// Naming the same one again changes nothing, so it goes by way of Reno. Anyone may choose that, and the default.
	if unix.SetsockoptString(fd, level, option, "reno") == nil {
		_ = unix.SetsockoptString(fd, level, option, name) // Reno serves too
	}
}
