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

// Load is the bytes that are admitted and not yet answered.
func (l *Lanes) Load() int { return l.load }

// Admit takes notes into this node's lanes, or declines them. Each is answered once.
func (l *Lanes) Admit(caller host.Caller, sender format.TokenID, from format.Origin, notes []format.Note) {
	l.admit(caller, sender, from, notes, false)
}

// admit is Admit, and knows whether the peers have been asked about their room since the notes came.
func (l *Lanes) admit(caller host.Caller, sender format.TokenID, from format.Origin, notes []format.Note, askedForRoom bool) {
	if problem := l.h.Lapsed(caller, sender, from); problem != nil {
		l.h.ReplyNow(caller, problem.About(notes))
		return
	}
	var full, fullElsewhere, unready, closed []format.Note
	var checked *host.Replica
	waiting := map[*host.Replica]*[]format.Note{}
	for i := range notes {
		n := &notes[i]
		switch s := l.h.ShardOf(n.To); {
		case !s.Current() || n.Stamp == nil && l.Undecided(s, sender, n):
			unready = append(unready, *n)
		case n.Stamp == nil && l.Refuses(s, n): // a payment is committed already, so it is taken, and bounces
			closed = append(closed, *n)
		case s != checked && (waiting[s] != nil || !l.mayAdmit(s, caller)):
			if waiting[s] == nil {
				waiting[s] = l.hold(s, caller, sender, from, askedForRoom)
			}
			*waiting[s] = append(*waiting[s], *n)
			l.load += n.Size()
		case s != checked && l.Space == Roomy && !l.h.MajorityHasRoom(s):
			l.h.ProbeAll(s)
			fullElsewhere = append(fullElsewhere, *n)
		default:
			checked = s
			switch {
			case l.take(s, caller, sender, n):
			case l.Space == Roomy && n.Stamp == nil && l.Overcounts(n.To): // so its sender asks another operator
				unready = append(unready, *n)
			default:
				full = append(full, *n)
			}
		}
	}
	if len(closed) > 0 {
		l.h.ReplyNow(caller, wire.Problemf(wire.Closed, "the recipient is a desk that has left its account, or is leaving it").About(closed))
	}
	if len(unready) > 0 {
		l.h.ReplyNow(caller, host.NotReady().About(unready))
	}
	if len(fullElsewhere) > 0 && askedForRoom {
		l.h.ReplyNow(caller, wire.Problemf(wire.DiskFull, "too many operators' disks are full").About(fullElsewhere))
	} else if len(fullElsewhere) > 0 {
		l.awaitRoom(caller, sender, from, fullElsewhere)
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
func (l *Lanes) awaitRoom(caller host.Caller, sender format.TokenID, from format.Origin, notes []format.Note) {
	l.load += format.SizeOf(notes)
	l.h.After(roomNewsWithin+l.h.RoundTrip(), func() {
		l.load -= format.SizeOf(notes)
		l.admit(caller, sender, from, notes, true)
	})
}

func (l *Lanes) noRoom() *wire.Problem {
	if l.Space != Roomy {
		return wire.Problemf(wire.DiskFull, "this operator's disk is full")
	}
	return wire.Problemf(wire.MailboxFull, "the recipient's mailbox is too full to take more from this sender")
}

// hold returns a list of notes that will be admitted once the shard's majority answers.
func (l *Lanes) hold(s *host.Replica, caller host.Caller, sender format.TokenID, from format.Origin, askedForRoom bool) *[]format.Note {
	notes := new([]format.Note)
	l.h.AwaitMajority(s, func(ok bool) {
		l.load -= format.SizeOf(*notes)
		if ok {
			l.admit(caller, sender, from, *notes, askedForRoom)
		} else {
			l.h.ReplyNow(caller, l.h.Unavailable(s).About(*notes))
		}
	})
	return notes
}

func (l *Lanes) take(s *host.Replica, caller host.Caller, sender format.TokenID, n *format.Note) bool {
	g := l.intake.groupOf(n.To, s)
	if l.Space != Roomy || !l.PastQuota(s, sender, n) && !l.fits(n, sender, &g.used) {
		return false
	}
	l.intake.add(g, n, caller)
	l.load += n.Size()
	l.h.Spend(host.NoteCost + n.Size())
	return true
}

func (l *Lanes) fits(n *format.Note, sender format.TokenID, used *uint64) bool {
	if n.Stamp != nil {
		return l.boxes.RoomForPayment(n.To, sender, used, n.Size()) || l.Overcounts(n.To) && l.boxes.RoomBesideConsumed(used, n.Size())
	}
	return l.boxes.Room(n.To, sender, used, n.Size())
}

// Unsent reports whether any admitted notes are in no lane yet.
func (l *Lanes) Unsent() bool { return len(l.intake.taken) > 0 }

// Append writes the admitted notes to this node's lanes, and sends them. Runs that go to
// the same nodes share a batch, and so a message and a signature.
func (l *Lanes) Append() {
	fresh, repeats := batcher{runs: len(l.intake.groups), notes: len(l.intake.taken)}, batcher{}
	var route []wire.NodeID
	l.intake.empty(func(s *host.Replica, notes []format.Note, callers []host.Caller) {
		if !s.Current() {
			l.load -= format.SizeOf(notes)
			for i, caller := range callers {
				l.h.ReplyNow(caller, host.NotReady().About(notes[i:i+1]))
			}
			return
		}
		route = l.route(route[:0], s)
		own := l.of(s).lane(l.h.OwnLane(s))
		for len(notes) > 0 {
			count := runLength(notes)
			run := format.Run{Position: format.Position{Lane: own.name, Seq: own.length + 1}, Notes: notes[:count:count]}
			first := l.sift(s, &run, callers[:count], func(r wire.Repeat, caller host.Caller) {
				repeats.on(route).addRepeat(r, s, caller)
			})
			if len(first) > 0 {
				l.add(own, fresh.on(route).add(run, s, first))
			}
			notes, callers = notes[count:], callers[count:]
		}
	})
	for _, b := range append(fresh.batches, repeats.batches...) { // repeats apart, since they may wait for another writer's lane
		l.send(b, l.h.Now)
	}
}

// A batcher is the batches of one Append.
type batcher struct {
	batches     []*batch
	runs, notes int // about how many there will be
}

// on returns a batch for a route that has room for another run.
func (bs *batcher) on(route []wire.NodeID) *batch {
	for _, b := range bs.batches {
		if !b.full() && slices.Equal(b.route, route) {
			return b
		}
	}
	b := &batch{route: slices.Clone(route)}
	if len(bs.batches) == 0 { // most often it is the only one
		b.Runs, b.shards = make([]format.Run, 0, bs.runs), make([]*host.Replica, 0, bs.runs)
		b.callers = make([]host.Caller, 0, bs.notes)
	}
	bs.batches = append(bs.batches, b)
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
