package link

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/transport"
)

// A reach is the first step of a dial. Like a line, it sees whether that waits for the node or for this process.
type reach struct {
	began  atomic.Pointer[time.Time]
	socket atomic.Pointer[syscall.RawConn]
}

// begin returns the context to dial under.
func (r *reach) begin(ctx context.Context, visit bool) context.Context {
	r.began.CompareAndSwap(nil, new(time.Now()))
	return transport.WatchSocket(ctx, func(socket syscall.RawConn) {
		if visit {
			transport.SparePackets(socket)
		}
		r.socket.Store(&socket)
	})
}

// held returns when this process last held the dial up.
func (r *reach) held() time.Time {
	began, socket := r.began.Load(), r.socket.Load()
	if began == nil || socket != nil && isConnected(*socket) {
		return time.Now()
	}
	return *began
}
