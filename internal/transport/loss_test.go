//go:build linux

package transport

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestRepaceBeginsBBRAnewAndChangesNoOtherControl(t *testing.T) {
	const level, option = unix.IPPROTO_TCP, unix.TCP_CONGESTION
	listener := try.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	ours := try.Value(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { _ = ours.Close() })
	theirs := try.Value(listener.Accept())
	t.Cleanup(func() { _ = theirs.Close() })
	var fd int
	try.OK(t, try.Value(ours.SyscallConn()).Control(func(raw uintptr) { fd = int(raw) }))
	expectControl := func(want string) {
		t.Helper()
		if got := try.Value(unix.GetsockoptString(fd, level, option)); got != want {
			t.Errorf("the control is %q, want %q", got, want)
		}
	}

	try.OK(t, unix.SetsockoptString(fd, level, option, "reno"))
	repace(fd)
	expectControl("reno")

	if unix.SetsockoptString(fd, level, option, "bbr") != nil {
		t.Skip("this system has no BBR")
	}
	measured := func() bool {
		info := try.Value(unix.GetsockoptTCPCCBBRInfo(fd, level, unix.TCP_CC_INFO))
		return info.Bw_lo|info.Bw_hi != 0
	}
	eventually(t, "BBR has measured the line", func() bool {
		try.Value(ours.Write(make([]byte, 1000)))
		try.Value(io.ReadFull(theirs, make([]byte, 1000)))
		return measured()
	})
	eventually(t, "BBR has begun anew", func() bool { repace(fd); return !measured() })
	expectControl("bbr")
}
