package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/node/parcel"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/transport"
)

const (
	firstRedial = 20 * time.Millisecond
	lastRedial  = 500 * time.Millisecond
)

// A route keeps one link open, from one worker to one node.
type route struct {
	gateway *Gateway
	address string
	counter *front.Counter
	logs    bool // it speaks for all the routes to its node

	link    atomic.Pointer[link] // nil while it is down
	failure atomic.Pointer[error]
}

func (r *route) keepUp(ctx context.Context) {
	var logged string
	for wait := time.Duration(0); pause.For(ctx, wait); wait = min(max(2*wait, firstRedial), lastRedial) {
		conn, err := r.dial(ctx)
		if err == nil {
			wait, logged = 0, ""
			err = r.serve(conn)
		}
		r.failure.Store(new(fmt.Errorf("%s: %w", r.address, err)))
		if r.logs && err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			r.gateway.Log.Warn("no link to a node", "node", r.address, "error", err)
		}
	}
}

// dial returns a connection on which the node has accepted the appointment.
func (r *route) dial(ctx context.Context) (_ *transport.Conn, err error) {
	g := r.gateway
	ctx, cancel := context.WithTimeout(ctx, parcel.DeadAfter)
	defer cancel()
	conn, err := transport.Dial(ctx, r.address, g.Network.Tenure(int(g.Appointment.Operator)).Key[:], g.Deputy.Key)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	hello := front.Hello{Hello: wire.Hello{Version: wire.PeerVersion, Network: g.Network.ID}, Gateway: &g.Appointment}
	_ = conn.Write(codec.Encode(&hello)) // if that fails, so does the read
	conn.SetReadLimit(wire.MaxFrame)
	answer, err := conn.Read()
	if err != nil {
		return nil, err
	}
	refusal, _, err := wire.ReadDismissal(answer)
	if refusal != nil {
		return nil, refusal
	} else if err != nil || !keep() {
		return nil, cmp.Or(err, ctx.Err())
	}
	return conn, nil
}

func (r *route) serve(conn *transport.Conn) error {
	if r.logs {
		r.gateway.Log.Info("linked to a node", "node", r.address)
	}
	defer r.gateway.counts.linksLost.Add(1)
	l := &link{route: r, sessions: map[uint64]*session{}, pages: map[uint64]chan<- []byte{}}
	l.Line = parcel.NewLine(conn, l.take)
	err := r.counter.Serve(conn, l)
	return cmp.Or(l.cause, err)
}
