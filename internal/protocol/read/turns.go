package read

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A page costs far more to build than to ask for, so a round builds only so many.
const (
	roundBytes = 2 * wire.MaxPageBytes
	maxWaiting = 64 // of one connection's reads, for a later round
)

type turns struct {
	built   int // bytes, in this round
	queue   host.FairQueue[turn]
	waiting map[host.Caller]int // by connection
}

type turn struct {
	shard  *host.Replica
	caller host.Caller
	since  time.Duration
	build  func()
}

func connection(c host.Caller) host.Caller { return host.Caller{Node: c.Node, Conn: c.Conn} }

func overloaded() *wire.Problem {
	return wire.Problemf(wire.Overloaded, "too many pages are being read at once")
}

// inTurn calls build, which adds to built: at once if the round has room, and otherwise in a later one.
func (rs *Reads) inTurn(s *host.Replica, caller host.Caller, token format.TokenID, build func()) {
	switch t := (turn{s, caller, rs.h.Now, build}); {
	case rs.queue.Empty() && rs.built < roundBytes:
		rs.take(t)
	case rs.waiting[connection(caller)] >= maxWaiting:
		rs.h.ReplyNow(caller, overloaded())
	default:
		rs.waiting[connection(caller)]++
		rs.queue.Push(token, t)
	}
}

func (rs *Reads) take(t turn) {
	switch {
	case !t.shard.Current():
		rs.h.ReplyNow(t.caller, host.NotReady())
	case rs.h.Now-t.since >= wire.DoubtAfter:
		rs.h.ReplyNow(t.caller, overloaded())
	default:
		t.build()
	}
}

// Load counts the reads that are charged to their connections.
func (rs *Reads) Load() (reads int) {
	for _, waiting := range rs.waiting {
		reads += waiting
	}
	return reads
}

// Pending reports whether Flush has work.
func (rs *Reads) Pending() bool { return !rs.queue.Empty() }

// Flush ends the round, after filling it with reads that have waited. The tokens take turns, of a page's bytes each.
func (rs *Reads) Flush() {
	for !rs.queue.Empty() && rs.built < roundBytes {
		rs.takeTurn(rs.queue.NextTurn(), min(rs.built+wire.MaxPageBytes, roundBytes))
	}
	rs.built = 0
}

func (rs *Reads) takeTurn(token format.TokenID, until int) {
	for rs.built < until {
		t, found := rs.queue.Pop(token)
		if !found {
			return
		}
		conn := connection(t.caller)
		rs.waiting[conn]--
		if rs.waiting[conn] == 0 {
			delete(rs.waiting, conn)
		}
		rs.take(t)
	}
}
