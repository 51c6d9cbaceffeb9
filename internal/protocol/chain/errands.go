package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

const (
	maxErrands    = 32       // under way, for clients and for the node itself each
	errandCopy    = 64 << 10 // what a token is charged for a read, besides its bytes
	errandTimeout = wire.DoubtAfter * 2 / 3
)

// errands counts the reads of the archive that are under way, and keeps the clients' that wait for a place.
type errands struct {
	forClients, own int
	waiting         host.FairQueue[*errand]
}

// An errand is one read of a chain's forest.
type errand struct {
	shard *host.Replica
	name  format.Address
	token format.TokenID
	work  func(*pack.Reading, pack.Forest) error
	found func()
	then  func(*wire.Problem) // nil once it has been called

	begun, back bool
}

func (e *errand) end(problem *wire.Problem) {
	if then := e.then; then != nil {
		e.then = nil
		then(problem)
	}
}

// search has work read a chain's forest, and calls then once, with why it could not.
// A token pays for it, and does not wait long. The zero token is the node's own. Even a late success is given to found.
func (cs *Chains) search(s *host.Replica, name format.Address, token format.TokenID, work func(*pack.Reading, pack.Forest) error, found func(), then func(*wire.Problem)) {
	e := &errand{shard: s, name: name, token: token, work: work, found: found, then: then}
	switch {
	case token != format.TokenID{}:
		cs.queueErrand(e)
	case cs.errands.own >= maxErrands:
		e.end(unreadable())
	default:
		cs.errands.own++
		cs.runErrand(e, func(*pack.Reading) { cs.errands.own-- })
	}
}

func (cs *Chains) queueErrand(e *errand) {
	if problem := cs.Afford(e.token, func() {}); problem != nil {
		e.end(problem)
		return
	}
	cs.errands.waiting.Push(e.token, e)
	cs.beginErrands()
	if e.begun {
		return
	}
	cs.h.After(errandTimeout, func() {
		if !e.begun { // timers fire in order, so it is the token's oldest
			cs.errands.waiting.Pop(e.token)
		}
		e.end(unreadable())
	})
}

func (cs *Chains) beginErrands() {
	for q := &cs.errands.waiting; !q.Empty() && cs.errands.forClients < maxErrands; {
		e, _ := q.Pop(q.NextTurn())
		e.begun = true
		if e.shard.Erased() {
			e.end(unreadable())
			continue
		}
		cs.errands.forClients++
		cs.h.After(errandTimeout, func() {
			if !e.back {
				cs.h.OnArchiveError(host.ErrArchiveHung)
				e.end(unreadable())
			}
		})
		cs.runErrand(e, func(r *pack.Reading) {
			cs.errands.forClients--
			cs.charge(e.token, func() { cs.Copied(r.Bytes + errandCopy*r.Reads) })
			cs.beginErrands()
		})
	}
}

func (cs *Chains) runErrand(e *errand, release func(*pack.Reading)) {
	forest := cs.Forest(e.name)
	cs.h.Errand(func(r *pack.Reading) error { return e.work(r, forest) }, func(r *pack.Reading, err error) {
		e.back = true
		release(r)
		if err != nil || e.shard.Erased() {
			e.end(unreadable())
			return
		}
		e.found()
		e.end(nil)
	})
}
