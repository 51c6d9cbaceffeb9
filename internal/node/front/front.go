// Package front is the near end of clients' connections, in a node or in a gateway. It hears a hello, checks
// the token, and shares out the memory for frames and replies. What the frames mean is a Session's business.
package front

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// A Front is all the connections of one process.
type Front struct {
	Counters []*Counter // one for each worker

	network    *format.Network
	operator   uint8
	queueBytes int64
	began      time.Time
	frames     *frames
	laggards   atomic.Int64 // tokens that have unread replies
	verified   verified
	shares     *Shares[share]
}

// New returns an operator's front, with no connections. On a small machine, queueBytes lowers the limit of each queue.
func New(network *format.Network, operator uint8, queueBytes int64, workers ...*transport.Worker) *Front {
	f := &Front{network: network, operator: operator, queueBytes: queueBytes, began: time.Now()}
	f.shares = NewShares(newShare, f.rested)
	f.frames = newFrames(max(min(frameRoom, queueBytes), wire.MaxFrame))
	for _, w := range workers {
		f.Counters = append(f.Counters, &Counter{Worker: w, front: f, behind: map[*Conn]bool{}})
	}
	return f
}

// A Counter is one worker, and the connections that it serves.
type Counter struct {
	*transport.Worker
	front  *Front
	behind map[*Conn]bool // those that have unread replies
}

// Clock is when the worker last woke, on a clock that all counters share.
func (k *Counter) Clock() time.Duration { return k.Now.Sub(k.front.began) }
