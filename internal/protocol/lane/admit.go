package lane

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	maxRunBytes   = 256 << 10
	maxBatchBytes = 1 << 20

	roomNewsWithin = 100 * time.Millisecond
)

// intake holds the admitted notes by mailbox, so that each mailbox gets one run.
type intake struct {
	groups []*group
	index  map[format.Address]*group
}

type group struct {
	shard   *host.Replica
	notes   []format.Note
	callers []host.Caller
	used    uint64 // of the mailbox, with these notes; 0 until looked up
}

// Load is the bytes that are admitted and not yet answered.
func (l *Lanes) Load() int { return l.load }

// Admit takes notes into this node's lanes, or declines them. Each is answered once.
func (l *Lanes) Admit(caller host.Caller, sender format.TokenID, notes []format.Note) {
	l.admit(caller, sender, notes, false)
}

// admit is Admit, and knows whether the peers have been asked about their room since the notes came.
func (l *Lanes) admit(caller host.Caller, sender format.TokenID, notes []format.Note, askedForRoom bool) {
	var full, fullElsewhere, unready, closed []format.Note
	var checked *host.Replica
	waiting := map[*host.Replica]*[]format.Note{}
	for i := range notes {
		n := &notes[i]
		switch s := l.h.ShardOf(n.To); {
		case !s.Current():
			unready = append(unready, *n)
		case n.Stamp == nil && l.Closed(n.To): // a payment is committed already, so it is taken, and bounces
			closed = append(closed, *n)
		case s != checked && (waiting[s] != nil || !l.mayAdmit(s, caller)):
			if waiting[s] == nil {
				waiting[s] = l.hold(s, caller, sender, askedForRoom)
			}
			*waiting[s] = append(*waiting[s], *n)
			l.load += n.Size()
		case s != checked && l.Space == Roomy && !l.h.MajorityHasRoom(s):
			l.h.ProbeAll(s)
			fullElsewhere = append(fullElsewhere, *n)
		default:
			checked = s
			if !l.take(s, caller, sender, n) {
				full = append(full, *n)
			}
		}
	}
	if len(closed) > 0 {
		l.h.ReplyNow(caller, wire.Problemf(wire.Closed, "the recipient is a desk that has left its account").About(closed))
	}
	if len(unready) > 0 {
		l.h.ReplyNow(caller, host.NotReady().About(unready))
	}
	if len(fullElsewhere) > 0 && askedForRoom {
		l.h.ReplyNow(caller, wire.Problemf(wire.DiskFull, "too many operators' disks are full").About(fullElsewhere))
	} else if len(fullElsewhere) > 0 {
		l.awaitRoom(caller, sender, fullElsewhere)
	}
	if len(full) > 0 {
		l.h.ReplyNow(caller, l.noRoom().About(full))
	}
}

// mayAdmit reports whether a note need not wait for a probe. A client's note does unless a majority has just
// answered, so that it can be refused for certain. An output is never refused, only sent again, and on a
// quiet node its probe would cost as many frames as its delivery.
func (l *Lanes) mayAdmit(s *host.Replica, caller host.Caller) bool {
	return l.h.HasMajority(s) || !caller.IsClient() && l.h.Reachable(s)
}

// awaitRoom gives the peers a moment to answer a probe, since what is known of their disks may be old.
func (l *Lanes) awaitRoom(caller host.Caller, sender format.TokenID, notes []format.Note) {
	l.load += format.SizeOf(notes)
	l.h.After(roomNewsWithin+l.h.RoundTrip(), func() {
		l.load -= format.SizeOf(notes)
		l.admit(caller, sender, notes, true)
	})
}

func (l *Lanes) noRoom() *wire.Problem {
	if l.Space != Roomy {
		return wire.Problemf(wire.DiskFull, "this operator's disk is full")
	}
	return wire.Problemf(wire.MailboxFull, "the recipient's mailbox is too full to take more from this sender")
}

// hold returns a list of notes that will be admitted once the shard's majority answers.
func (l *Lanes) hold(s *host.Replica, caller host.Caller, sender format.TokenID, askedForRoom bool) *[]format.Note {
	notes := new([]format.Note)
	l.h.AwaitMajority(s, func(ok bool) {
		l.load -= format.SizeOf(*notes)
		if ok {
			l.admit(caller, sender, *notes, askedForRoom)
		} else {
			l.h.ReplyNow(caller, l.h.Unavailable(s).About(*notes))
		}
	})
	return notes
}

func (l *Lanes) take(s *host.Replica, caller host.Caller, sender format.TokenID, n *format.Note) bool {
	in := &l.intake
	g := in.index[n.To]
	if g == nil {
		g = &group{shard: s}
	}
	if l.Space != Roomy || !l.boxes.Room(n.To, sender, &g.used, n.Size()) {
		return false
	}
	if len(g.notes) == 0 {
		if in.index == nil {
			in.index = map[format.Address]*group{}
		}
		in.index[n.To], in.groups = g, append(in.groups, g)
	}
	g.notes, g.callers = append(g.notes, *n), append(g.callers, caller)
	l.load += n.Size()
	l.h.Spend(host.NoteCost + n.Size())
	return true
}

// Unsent reports whether any admitted notes are in no lane yet.
func (l *Lanes) Unsent() bool { return len(l.intake.groups) > 0 }

// Append writes the admitted notes to this node's lanes, and sends them. Runs that go to
// the same nodes share a batch, and so a message and a signature.
func (l *Lanes) Append() {
	var fresh, repeats batcher
	var route []wire.NodeID
	for _, g := range l.intake.groups {
		if !g.shard.Current() {
			l.load -= format.SizeOf(g.notes)
			for i, caller := range g.callers {
				l.h.ReplyNow(caller, host.NotReady().About(g.notes[i:i+1]))
			}
			continue
		}
		route = l.route(route[:0], g.shard)
		own := l.of(g.shard).lane(l.h.OwnLane(g.shard))
		for len(g.notes) > 0 {
			count := runLength(g.notes)
			run := format.Run{Position: format.Position{Lane: own.name, Seq: own.length + 1}, Notes: g.notes[:count]}
			callers := l.sift(&run, g.callers[:count], func(r wire.Repeat, caller host.Caller) {
				repeats.on(route).addRepeat(r, g.shard, caller)
			})
			if len(callers) > 0 {
				l.add(own, &run)
				fresh.on(route).add(run, g.shard, callers, run.Size())
			}
			g.notes, g.callers = g.notes[count:], g.callers[count:]
		}
	}
	for _, b := range append(fresh, repeats...) { // repeats apart, since they may wait for another writer's lane
		l.send(b)
	}
	l.intake.groups = nil
	clear(l.intake.index)
}

// A batcher is the batches of one Append.
type batcher []*batch

// on returns a batch for a route that has room for another run.
func (bs *batcher) on(route []wire.NodeID) *batch {
	for _, b := range *bs {
		if !b.full() && slices.Equal(b.route, route) {
			return b
		}
	}
	b := &batch{route: slices.Clone(route)}
	*bs = append(*bs, b)
	return b
}

func runLength(notes []format.Note) (count int) {
	for bytes := 0; count < min(len(notes), format.MaxRun) && bytes < maxRunBytes; count++ {
		bytes += notes[count].Size()
	}
	return count
}

// route appends the nodes that can vote in a shard. The others catch up by repair.
func (l *Lanes) route(nodes []wire.NodeID, s *host.Replica) []wire.NodeID {
	for operator := range l.h.Operators() {
		if home := l.h.Home(operator, s.ID); l.h.Votes(home, s.ID) {
			nodes = append(nodes, home)
		}
	}
	return nodes
}
