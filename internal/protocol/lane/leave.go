package lane

import (
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// A peer signs for a run only once it holds the whole lane before it. So if the majority comes to need a peer
// that is far behind, no note could be saved until that peer had fetched all that it missed, which takes a slow
// disk or link minutes. The writer therefore begins new lanes, as it would after a crash. Those have no past.
//
// The last runs of the old lanes, and of a writer that is gone, then stay on a minority. A fetch would wait at them just as long, so it has them written again too.

// leaveIfStuck takes a batch that has gone unsigned for a while, and reports whether it has been replaced or given up.
// Open batches are written again. Their senders would take a doubt for a reason to leave one of the few operators that can serve them.
func (l *Lanes) leaveIfStuck(b *batch) bool {
	if !l.h.NeedsNewLanes(b.shards[0]) || !l.h.LeaveLanes() {
		return false
	}
	for _, id := range slices.Sorted(maps.Keys(l.batches)) {
		old := l.batches[id]
		if len(old.Runs) == 0 || slices.ContainsFunc(old.shards, func(s *host.Replica) bool { return !s.Current() }) {
			l.doubt(old)
			continue
		}
		delete(l.batches, id)
		again := &batch{route: old.route}
		for i, run := range old.Runs {
			l.rewrite(again, old.shards[i], run, old.callers[len(again.callers):][:len(run.Notes)])
		}
		l.send(again, old.began)
	}
	return true
}

func (l *Lanes) rewrite(b *batch, s *host.Replica, run format.Run, callers []host.Caller) {
	own := l.of(s).lane(l.h.OwnLane(s))
	run.Position = format.Position{Lane: own.name, Seq: own.length + 1}
	l.OnRewrite(run.Notes)
	l.addNew(own, b.add(run, s, callers))
}

// forsaken reports whether no more of a lane will soon be on a majority, since that needs a laggard, and the lane's writer has left it or is gone.
func (l *Lanes) forsaken(s *host.Replica, name format.Lane) bool {
	if name == l.h.OwnLane(s) || name.Operator >= l.h.Operators() || !l.h.NeedsLaggard(s) {
		return false
	}
	if !l.h.Others(name.Operator) {
		return true
	}
	writer := l.h.Home(name.Operator, s.ID)
	return name.Epoch != s.Epochs()[name.Operator]+format.Epoch(l.salts[writer]) || l.h.Gone(writer)
}

// Stranded reports whether a reader should not wait for a run to become Stable, but have it rescued.
func (l *Lanes) Stranded(s *host.Replica, p format.Position) bool {
	return l.Space == Roomy && s.Current() && l.forsaken(s, p.Lane)
}

// Rescue sees to it that each note of these runs is also in one that has arrived later.
func (l *Lanes) Rescue(s *host.Replica, runs []mailbox.Stored) {
	var again batcher
	route, nobody := l.route(nil, s), []host.Caller{{Node: l.h.Self, Conn: wire.OutputsConn}}
	for _, r := range runs {
		var later format.Position
		r.Notes = slices.DeleteFunc(slices.Clone(r.Notes), func(n format.Note) bool {
			at, found := l.places.find(n.ID)
			if found && at != later && at != r.Position {
				if other, held := l.boxes.Find(n.To, at); held && other.Arrival > r.Arrival {
					later = at
				}
			}
			return found && at == later
		})
		if len(r.Notes) > 0 {
			l.load += r.Size()
			l.h.Spend(host.NoteCost*len(r.Notes) + r.Size())
			l.rewrite(again.on(route), s, r.Run, slices.Repeat(nobody, len(r.Notes)))
		}
	}
	for _, b := range again.batches {
		l.send(b, l.h.Now)
	}
}
