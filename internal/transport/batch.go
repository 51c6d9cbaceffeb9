//go:build linux

package transport

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/datagram"
)

// batchSize is the most datagrams in one system call.
const batchSize = 32

// A route is where a datagram came from and which of the machine's addresses it came to, as the system tells them.
// Given back, they send an answer the same way.
type route struct {
	far  unix.RawSockaddrInet6 // or the shorter form of IPv4
	near struct {
		unix.Cmsghdr
		info [24]byte // an Inet6Pktinfo or an Inet4Pktinfo, and padding
	}
	farBytes, nearBytes uint32
}

func (r *route) from() datagram.Address {
	if r.far.Family == unix.AF_INET {
		far := (*unix.RawSockaddrInet4)(unsafe.Pointer(&r.far))
		return datagram.Address{IP: netip.AddrFrom4(far.Addr).As16(), Port: far.Port}
	}
	return datagram.Address{IP: r.far.Addr, Port: r.far.Port}
}

// forgetInterface leaves the way back to the routing table, which may know a better one.
func (r *route) forgetInterface() {
	if info := unsafe.Pointer(&r.near.info); r.near.Level == unix.IPPROTO_IP {
		(*unix.Inet4Pktinfo)(info).Ifindex = 0
	} else {
		(*unix.Inet6Pktinfo)(info).Ifindex = 0
	}
}

// A batch is the datagrams of one recvmmsg or sendmmsg. The libraries for those calls work only on a socket
// in Go's poller, which wakes a thread for each datagram.
type batch struct {
	count   int
	headers [batchSize]struct {
		unix.Msghdr
		size uint32
	}
	vectors [batchSize]unix.Iovec
	routes  [batchSize]route
	buffers [batchSize][datagram.MaxSize + 1]byte // so that one which is too long shows
}

// describe readies a header for its route and so many bytes.
func (b *batch) describe(i, size int) {
	h, r := &b.headers[i], &b.routes[i]
	b.vectors[i].Base = &b.buffers[i][0]
	b.vectors[i].SetLen(size)
	h.Iov, h.Name, h.Namelen = &b.vectors[i], (*byte)(unsafe.Pointer(&r.far)), r.farBytes
	h.Control = (*byte)(unsafe.Pointer(&r.near))
	h.SetIovlen(1)
	h.SetControllen(int(r.nearBytes))
}

// call cannot wait, so the scheduler need not be told of it.
func (b *batch) call(call uintptr, fd, from, to int) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[from])), uintptr(to-from),
		unix.MSG_DONTWAIT, 0, 0)
	return int(n), errno
}

// receive replaces the batch with datagrams that have come.
func (b *batch) receive(fd int) {
	for i := range b.routes {
		if r := &b.routes[i]; i < b.count || r.farBytes == 0 {
			r.farBytes, r.nearBytes = uint32(unsafe.Sizeof(r.far)), uint32(unsafe.Sizeof(r.near))
			b.describe(i, len(b.buffers[i]))
		}
	}
	n, errno := b.call(unix.SYS_RECVMMSG, fd, 0, batchSize)
	b.count = n
	if errno != 0 {
		b.count = 0
	}
	for i := range b.count {
		r, h := &b.routes[i], &b.headers[i]
		r.farBytes, r.nearBytes = h.Namelen, uint32(h.Controllen)
		r.forgetInterface()
	}
}

func (b *batch) at(i int) ([]byte, *route) { return b.buffers[i][:b.headers[i].size], &b.routes[i] }

// add puts a datagram in a batch that is not full.
func (b *batch) add(p *datagram.Packet, to *route) {
	b.routes[b.count] = *to
	b.describe(b.count, len(p.Append(b.buffers[b.count][:0])))
	b.count++
}

// send empties the batch. A datagram that the system does not take is lost, as any may be.
func (b *batch) send(fd int) {
	for sent := 0; sent < b.count; {
		n, errno := b.call(unix.SYS_SENDMMSG, fd, sent, b.count)
		if errno != 0 {
			n = 1
		}
		sent += n
	}
	b.count = 0
}
