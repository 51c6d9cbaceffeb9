package read

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

const (
	// An Await looks back for one to two times this long. That covers its admission and a change of operator, and seldom reaches the disk.
	lookBack = 400 * time.Millisecond
	// Anyone may name a desk's mailbox, so it reads only this much of what has arrived.
	lookBytes = 64 << 10
)

// Awaits is the calls that wait for an output with their ticket.
type Awaits struct {
	*Reads
	open map[format.Address][]*await

	recent, next uint64 // the arrivals from which an Await looks now, and will after turnsAt
	turnsAt      time.Duration
}

type await struct {
	wire.Await
	shard  *host.Replica
	caller host.Caller
	unseen uint64 // the first arrival that it has not looked at
	read   int    // bytes
	found  bool
	ended  bool
}

// NewAwaits returns the awaits of a node.
func NewAwaits(rs *Reads) *Awaits {
	as := &Awaits{Reads: rs, open: map[format.Address][]*await{}}
	rs.onForsake = as.decline
	return as
}

// decline ends the calls that have found nothing in a shard.
func (as *Awaits) decline(s *host.Replica, problem *wire.Problem) {
	for _, mailbox := range inShard(as.h, s, as.open) {
		for _, a := range as.open[mailbox] {
			if !a.found {
				a.ended = true
				as.h.ReplyNow(a.caller, problem)
			}
		}
		as.drop(mailbox, nil)
	}
}

// Await replies with the outputs that bear a ticket, once there is one.
func (as *Awaits) Await(s *host.Replica, caller host.Caller, token format.TokenID, m *wire.Await) {
	as.turn(as.boxes.Arrived())
	as.h.Listen()
	a := &await{Await: *m, shard: s, caller: caller, unseen: as.recent}
	if !as.boxes.HasSince(a.Mailbox, a.unseen) { // as for most
		as.park(a)
		return
	}
	as.boxes.WhenWarm(a.Mailbox, a.unseen, func() {
		as.inTurn(s, caller, token, func() {
			as.boxes.Scan(a.Mailbox, a.unseen, as.boxes.Arrived(), func(r *mailbox.Stored) bool {
				a.read += r.Size()
				return !as.offer(a, &r.Run) && a.read < lookBytes
			})
			as.built += a.read
			as.park(a)
		})
	})
}

// turn moves on the arrivals that count as recent. It is called before each that it is told of.
func (as *Awaits) turn(arrived uint64) {
	switch late := as.h.Now - as.turnsAt; {
	case late < 0:
		return
	case late >= lookBack || as.turnsAt == 0:
		as.next = arrived
	}
	as.recent, as.next, as.turnsAt = as.next, arrived, as.h.Now+lookBack
}

// offer answers a call with a run's outputs that bear its ticket, and reports whether there were any.
func (as *Awaits) offer(a *await, r *format.Run) bool {
	found := format.Run{Position: r.Position}
	for i := range r.Notes {
		if r.Notes[i].Bears(a.Ticket) {
			note := r.Notes[i]
			note.Sealed = slices.Clone(note.Sealed) // it outlasts the scan
			found.Notes = append(found.Notes, note)
		}
	}
	if found.Notes != nil {
		a.found = true
		as.giveOnceStable(a, found, as.h.Now)
	}
	return a.found
}

// giveOnceStable waits until a run is on a majority, so that every device's next fetch finds what this one was told.
// If that takes too long it gives nothing. The caller then fetches, which has a stranded run copied.
func (as *Awaits) giveOnceStable(a *await, found format.Run, since time.Duration) {
	ends := func(ok bool) bool {
		switch {
		case a.ended:
		case a.shard.Current() && as.lanes.Stable(a.shard, found.Position):
			as.h.Reply(a.caller, &wire.Page{Runs: []format.Run{found}})
		case !ok || !a.shard.Current():
			as.h.ReplyNow(a.caller, as.h.Unavailable(a.shard))
		case as.h.Now-since >= wire.DoubtAfter:
			as.h.ReplyNow(a.caller, &wire.Page{})
		default:
			return false
		}
		a.ended = true
		return true
	}
	if ends(true) {
		return
	}
	then := func(ok bool) {
		if !ends(ok) {
			as.h.After(max(stableAfter, (as.h.Now-since)/2), func() { as.giveOnceStable(a, found, since) })
		}
	}
	if since == as.h.Now {
		as.lanes.AwaitStable(a.shard, found.Position, then)
	} else {
		as.lanes.Barrier(a.shard, then)
	}
}

func (as *Awaits) park(a *await) {
	if a.ended {
		return
	}
	if open := as.open[a.Mailbox]; len(open) < wire.MaxAwaiting {
		as.open[a.Mailbox] = append(open, a)
	}
	as.watch(a.shard, a.Held())
	as.h.After(a.Held(), func() {
		if !a.found && !a.ended {
			as.h.ReplyNow(a.caller, &wire.Page{})
		}
		as.drop(a.Mailbox, a)
	})
}

// drop forgets the calls that have ended, and one whose time is up.
func (as *Awaits) drop(mailbox format.Address, late *await) {
	if open := slices.DeleteFunc(as.open[mailbox], func(a *await) bool { return a.ended || a == late }); len(open) > 0 {
		as.open[mailbox] = open
	} else {
		delete(as.open, mailbox)
	}
}

// OnArrival answers the calls that wait for the run which a mailbox has just had.
func (as *Awaits) OnArrival(to format.Address) {
	last := as.boxes.Arrived() - 1
	as.turn(last)
	open := as.open[to]
	if open == nil {
		return
	}
	as.boxes.Scan(to, last, last+1, func(r *mailbox.Stored) bool {
		for _, a := range open {
			as.offer(a, &r.Run)
		}
		return false
	})
	as.drop(to, nil)
}
