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
	asked  atomic.Pointer[transport.Datagrams]
}

// begin returns the context to dial under.
func (r *reach) begin(ctx context.Context, visit bool) context.Context {
	r.began.CompareAndSwap(nil, new(time.Now()))
	return transport.WatchSocket(ctx, func(socket syscall.RawConn) {
		if visit {
			transport.SparePackets(socket)
		} else {
			transport.Persist(socket)
		}
		r.socket.Store(&socket)
	})
}

// ask follows a dial's first datagram.
func (r *reach) ask(asked *transport.Datagrams) {
	r.began.CompareAndSwap(nil, new(time.Now()))
	r.asked.Store(asked)
}

// held returns when this process last held the dial up.
func (r *reach) held() time.Time {
	began, socket, asked := r.began.Load(), r.socket.Load(), r.asked.Load()
	if began == nil || socket != nil && isConnected(*socket) || asked != nil && hasInput(asked) {
		return time.Now()
	}
	return *began
}
