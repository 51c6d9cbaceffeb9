//go:build linux

package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/datagram"
)

// udpBuffer holds what comes for a worker while that pauses for some tenths of a second.
const udpBuffer = 1 << 20

// OpenUDP has the port take visits in datagrams too, with a socket for each worker. Call it before the port serves.
func (p *Port) OpenUDP(workers int) error {
	var sockets []int
	for range workers {
		fd, err := listenUDP(p.address.String())
		if err != nil {
			return errors.Join(err, closeAll(sockets))
		}
		sockets = append(sockets, fd)
	}
	// The system picks the worker by the visit's ID, so a visit outlives a change of its wallet's address.
	// One that cannot, as in some sandboxes, picks by the address.
	steer := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: datagram.SteerAt},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(workers)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	program := unix.SockFprog{Len: uint16(len(steer)), Filter: &steer[0]}
	_ = unix.SetsockoptSockFprog(sockets[0], unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program)
	p.udp, p.cookies = sockets, datagram.NewCookies()
	return nil
}

// listenUDP returns a socket that is not in Go's poller.
func listenUDP(address string) (fd int, err error) {
	config := net.ListenConfig{Control: func(network, _ string, socket syscall.RawConn) (err error) {
		failed := socket.Control(func(fd uintptr) { err = prepareUDP(int(fd), network == "udp6") })
		return errors.Join(failed, err)
	}}
	conn, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close() }()
	err = withDescriptor(conn, func(own int) (err error) {
		fd, err = unix.FcntlInt(uintptr(own), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	return fd, err
}

func prepareUDP(fd int, v6 bool) error {
	// If these fail, bursts are lost sooner, and so are full datagrams on an IPv4 path that is too narrow for them.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, udpBuffer)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT)
	// A machine with several addresses must answer from the one that was asked.
	level, option := unix.IPPROTO_IP, unix.IP_PKTINFO
	if v6 {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	}
	return errors.Join(
		unix.SetsockoptInt(fd, level, option, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BROADCAST, 0), // which Go sets, and a forged source could name
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
}

// takeUDP gives a worker its socket, unless the port has none left.
func (p *Port) takeUDP() (fd int, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.udp) == 0 {
		return 0, false
	}
	fd, p.udp = p.udp[0], p.udp[1:]
	return fd, true
}

func closeAll(sockets []int) (err error) {
	for _, fd := range sockets {
		err = errors.Join(err, unix.Close(fd))
	}
	return err
}
