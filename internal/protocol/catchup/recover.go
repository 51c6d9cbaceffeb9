package catchup

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

const (
	askEvery  = 100 * time.Millisecond
	shortPass = 150 * time.Millisecond // over a shard that is moving here
	briefPass = 500 * time.Millisecond // the longest that may come before the freeze in an optional move
)

// An Order is what placement wants of this node in one shard.
type Order struct {
	Hold bool
	From *uint32 // the node of this operator to take it over from, in a planned move

	Optional bool // that move only evens out the load, so it may never stop the shard for long
	Once     bool // the order lapses if another claim outranks this node's, so that two nodes never duel
	Replaces bool // the holder is silent, and is better left unfenced until there are peers to catch up from
	Stuck    bool // without Hold: the node would replace the holder, if there were such peers
}

// Place gives this node an order for a shard. Without Hold, a replica that is
// current goes on until it is outranked, and any other rests.
func (u *CatchUp) Place(id format.Shard, order Order) {
	old := u.orders[id]
	u.orders[id] = order
	if (old.From == nil) != (order.From == nil) || old.From != nil && *old.From != *order.From {
		if r := u.shards[id]; r != nil {
			r.vouched, r.copied, r.pass = host.Tally[*peerState]{}, false, pass{}
		}
	}
	if order.Hold && !u.h.Shard(id).Current() {
		u.recovering = u.recovering || order.From == nil
		u.Wake()
	}
}

// Wake makes sure that the replicas that are not current are being caught up.
func (u *CatchUp) Wake() {
	if u.ticking {
		return
	}
	u.ticking = true
	pass, turns := 0, u.h.Turns(len(u.orders))
	u.h.Repeat(checkEvery, func() bool {
		u.ticking, u.recovering = false, false
		left := 0
		for i, order := range u.orders {
			if id := format.Shard(i); order.Hold && !u.h.Shard(id).Current() {
				u.ticking = true
				u.recovering = u.recovering || order.From == nil
				left++
				if s := u.h.AddShard(id); s != nil && (u.succeeds(s) || (i+pass)%turns == 0) {
					u.recover(u.of(s), order)
				}
			}
		}
		pass, turns = pass+1, u.h.Turns(left)
		return u.ticking
	})
}

func (u *CatchUp) recover(r *shard, order Order) {
	if u.stop != nil && u.stop.ended {
		return
	}
	if r.claimed != r.Mine() {
		if r.Mine() == 0 { // outranked: let a rival for the shard finish, or learn that it has lost
			r.retryAt = u.h.Now + u.h.Jitter(askEvery)
		}
		u.enter(r, 0)
	}
	if r.Withholds() {
		u.confirm(r)
		return
	}
	if order.From != nil {
		u.inherit(r, wire.NodeID{Operator: u.h.Self.Operator, Index: *order.From})
		return
	}
	if r.Mine() == 0 {
		if u.h.Now >= r.retryAt && (!order.Replaces || u.couldFinish(r)) {
			r.Claim()
		}
		return
	}
	if r.Suspect() {
		u.judge(r)
		return
	}
	if r.Marked() {
		u.resume(r)
		return
	}
	if r.leapt < replica.Leaps {
		u.climb(r)
		return
	}
	if u.enough(r) {
		u.caughtUp(r)
		return
	}
	u.askAround(r, &r.vouched, u.ask)
}

// enter forgets the answers that were for an earlier epoch.
func (u *CatchUp) enter(r *shard, leapt int) {
	r.enteredAt, r.dropMarkAt = u.h.Now, 0
	r.claimed, r.leapt, r.vouched, r.recorded = r.Mine(), leapt, host.Tally[*peerState]{}, host.Tally[*peerState]{}
}

// couldFinish reports whether enough voting peers have just answered for a catch-up to finish, or the administrator agrees to a merge.
func (u *CatchUp) couldFinish(r *shard) bool {
	u.h.ProbeAll(r.Replica)
	return u.h.Answering(r.Replica) > len(r.Epochs())-u.h.Net.Majority() || u.agreesToMerge()
}

// inherit moves a shard from another node of this operator: copy it, show a
// ticket, which freezes the source for good, copy the rest, and take its kind.
// It needs no other operator, so any number of them may rebalance at once.
func (u *CatchUp) inherit(r *shard, source wire.NodeID) {
	if u.h.Stopping && r.Ticket() == 0 { // the stop would fall between the freeze and the inheritance
		return
	}
	if r.pass.began == 0 {
		r.pass.began = u.h.Now
	}
	switch v := u.merged(r, source.Operator); {
	case v == nil || v.node != source:
		if _, copying := r.vouched.Get(r.Replica, source.Operator); !copying || u.h.Now >= r.retryAt {
			r.retryAt = u.h.Now + wire.DoubtAfter
			u.ask(r, source)
		}
	case r.Ticket() == 0 && u.h.Owes(r.ID) && v.kind == wire.Current: // a source that votes can serve the past meanwhile, and this node could not
		if u.h.Now-r.pass.began >= shortPass {
			r.vouched, r.pass = host.Tally[*peerState]{}, pass{}
		}
	case r.Ticket() == 0 && u.copiesAgain(r):
		r.vouched = host.Tally[*peerState]{}
		u.ask(r, source)
	case v.ticket == 0 || v.ticket != r.Ticket():
		// A ticket from before a reboot or a clean stop inherits less.
		// While the source is not frozen, no ticket has been used.
		if r.Ticket() == 0 || !r.Inherits() && v.ticket == 0 && v.kind != wire.Bad {
			r.DrawTicket()
		}
		r.copied, r.vouched = true, host.Tally[*peerState]{}
		u.ask(r, source)
	default:
		// A source with nothing to leave may have a healthy heir elsewhere, which a claim would outrank.
		r.Inherit(v.epoch, v.kind, v.lineage)
		r.forgetNamed()
		r.trusted = r.trusted && v.kind == wire.Current && r.Kind() == wire.Unproven // the statement is not about the source's disk
		if r.Mine() == 0 && u.orders[r.ID].Once {
			u.orders[r.ID].Hold = false
		}
		u.orders[r.ID].From, r.retryAt, r.copied, r.vouched = nil, 0, false, host.Tally[*peerState]{}
		r.pass = pass{}
		u.h.Broadcast(r.Replica, u.h.Others, &wire.Changed{}) // so that they learn at once where the shard is
	}
}

// A pass is one copying of a source to its end. What reaches a busy shard meanwhile is left for the next.
type pass struct{ began, last time.Duration }

// copiesAgain ends a pass, and reports whether another should come before the freeze. The source is frozen for
// the last pass, and the heir then lacks all that came during it. So they go on while they get shorter,
// and in an optional move until one is brief.
func (u *CatchUp) copiesAgain(r *shard) bool {
	took, last := u.h.Now-r.pass.began, r.pass.last
	r.pass = pass{began: u.h.Now, last: took}
	return took > shortPass && (last == 0 || took < last*9/10 || u.orders[r.ID].Optional && !u.within(briefPass, took))
}

// TrustDisk is the administrator's statement that no unproven replica has forgotten anything.
// Each still waits until a majority has recorded its epoch, or its next life might not outrank it.
func (u *CatchUp) TrustDisk() {
	u.h.Trusted = true
	for s := range u.h.Shards {
		u.of(s).trusted = s.Kind() == wire.Unproven || s.Ticket() != 0 // a ticket that may have been used inherits only that
	}
}

// Trusts reports whether a replica is catching up on that statement.
func (u *CatchUp) Trusts(s *host.Replica) bool {
	return u.orders[s.ID].Hold && s.Kind() == wire.Unproven && u.of(s).trusted
}

// Done reports whether the node is current in all the shards that it should hold.
func (u *CatchUp) Done() bool { return !u.ticking }

// Recovering is the opposite of Done, but for the shards that a sibling serves while they are copied from it.
func (u *CatchUp) Recovering() bool { return u.recovering }

// Wanted returns the shards that this node should hold.
func (u *CatchUp) Wanted() (shards wire.ShardSet) {
	for id, order := range u.orders {
		if order.Hold {
			shards.Add(format.Shard(id))
		}
	}
	return shards
}

// Progress counts the shards that this node should hold, and those of them that are current.
func (u *CatchUp) Progress() (current, wanted int) {
	for id, order := range u.orders {
		if order.Hold {
			wanted++
			if u.h.Shard(format.Shard(id)).Current() {
				current++
			}
		}
	}
	return current, wanted
}
