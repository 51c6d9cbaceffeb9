// Package replica holds what a node knows of its own copy of one shard: how far
// the copy can be trusted, and which life of its operator it speaks for. Other
// packages read that, and change it only by the steps drawn here.
//
// A replica has a kind. Only a current one votes and answers clients.
//
//	       Found, Inherit
//	             |       Withhold: a reboot, after which a durable counter matches.
//	             |       MarkStop: a clean stop, which leaves a mark.
//	             v       Distrust: the write counter is gone. LearnEpoch: a mere claim.
//	   +---> CURRENT ------------------------------------> UNPROVEN
//	   |      |   ^                                         |    |
//	   |      |   +---- CaughtUp, or Resume with a mark ----+    |
//	CaughtUp  |                                                  |
//	   |      |  Distrust: the disk is known to be old.          |
//	   |      v  LearnEpoch, FreezeFor: it is outranked.         |
//	   +---- BAD <-----------------------------------------------+
//	          ^
//	          +---- New
//
// A replica also has an epoch, which names one life of its operator in the shard.
// Every message carries the newest epoch that its sender knows of each operator,
// and a reply stops counting once its sender is known to have a newer one. So a
// replica that may have forgotten something first takes a new epoch, and has its
// peers record it. Then nothing that it said before can complete a majority.
//
// An epoch's high half is a count. Its low half is random, so that two rivals
// never take the same one. These steps raise it:
//
//	Claim    count + 1     at a start that cannot prove its disk, or after being outranked
//	Leap     count + 256   twice in a catch-up, each time once enough peers have recorded the last
//	Resume   count + 192   twice, in spending a mark: see stopMark
//	Inherit  epoch + 1     in a planned move, which no peer records
//
// A replica that hears of a higher epoch of its own operator is outranked: some
// other disk has spoken for the operator since. It turns bad, and has no epoch
// until it claims one. Only if that disk cannot have voted yet is it unproven instead.
// After that claim its copy is suspect, until its peers have shown that no recovery gave it up: see lineage.
//
// These always hold, and are checked at each step:
//
//	Mine is 0, or it is both Last and the operator's entry in Epochs.
//	A replica with no epoch is bad, and so is a suspect one, unless it was only left out. That one is not current.
//	A replica that has a mark, or is counted, is unproven.
//	A replica that is frozen for an heir has no epoch, and no ticket of its own.
//	A ticket's mark goes with the ticket.
package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Node is what a replica needs of the node that holds it.
type Node struct {
	Operator  uint8
	Rand      *rand.Rand
	Save      func(*Replica)                   // writes a record in the present round
	AfterSync func(then func())                // calls then once that round is durable
	OnEpoch   func(r *Replica, operator uint8) // follows each epoch that is learnt
}

// A Replica is one node's copy of one shard.
type Replica struct {
	ID format.Shard

	node *Node

	// These are stored.
	kind      wire.Kind
	mine      format.Epoch
	epochs    format.Epochs // never changed in place, since messages share it
	last      format.Epoch
	ticket    uint64       // on the target of a planned move
	heir      uint64       // on its source: the ticket that it froze for
	heirKind  wire.Kind    // on both: the best kind that can be inherited
	inherited format.Epoch // that the source of the last move here froze in
	erased    bool
	mark      stopMark
	counted   format.Epoch // that it had when its durable counter matched after a reboot, or 0
	lineage   lineage

	ticketReferees wire.OperatorSet // that a clean stop named for the ticket; stored only if there are any
	era            uint64           // that a peer has told; likewise

	claimedSinceStart bool         // by this process, so a catch-up in that epoch owes nothing to the disk's past
	drewTicket        bool         // in this process, so a move for that ticket owes nothing to it either
	resumedAtStart    uint64       // the last resumption that the disk knew of
	renewed           bool         // by such a catch-up or move
	contests          int          // of rivals' claims, since it last caught up
	unsaved           int          // epochs taken in rounds that are not durable yet
	leap              format.Epoch // is stored in place of mine, and taken once that is durable
}

// New makes and saves an empty replica.
func New(node *Node, id format.Shard, operators int) *Replica {
	r := &Replica{ID: id, node: node, kind: wire.Bad, epochs: slices.Repeat(format.Epochs{format.FirstEpoch}, operators)}
	r.lineage.Admitted = blank
	r.save()
	return r
}

// Blank returns a replica for a stored record to be decoded into. Until then it is bad, and has no epochs.
// One with a nil node can only be read.
func Blank(node *Node, id format.Shard) *Replica { return &Replica{ID: id, node: node, kind: wire.Bad} }

// Code implements codec.Value. The records of earlier releases end early.
func (r *Replica) Code(c *codec.Coder) {
	codec.Uint(c, &r.kind)
	codec.Uint(c, &r.mine)
	r.epochs.Code(c)
	codec.Uint(c, &r.last)
	codec.Uint(c, &r.ticket)
	codec.Uint(c, &r.heir)
	codec.Uint(c, &r.heirKind)
	codec.Uint(c, &r.inherited)
	c.Bool(&r.erased)
	more := func() bool { return !c.Decoding() || c.More() }
	if more() {
		r.mark.code(c)
	}
	if more() {
		codec.Uint(c, &r.counted)
	}
	if more() {
		r.lineage.code(c)
	} else { // nothing says which recoveries it has been through
		r.lineage = lineage{suspect: r.kind == wire.Bad}
	}
	if r.ticketReferees != 0 || r.era != 0 || c.Decoding() && c.More() {
		codec.Uint(c, &r.ticketReferees)
	}
	if r.era != 0 || c.Decoding() && c.More() {
		codec.Uint(c, &r.era)
	}
	if c.Decoding() {
		r.resumedAtStart = r.lineage.Resumed.Last
	}
}

// Current reports whether the replica may vote and answer. r may be nil.
func (r *Replica) Current() bool { return r != nil && r.kind == wire.Current }

// Kind says how far the replica can be trusted.
func (r *Replica) Kind() wire.Kind { return r.kind }

// Mine is the replica's epoch. It is 0 if the replica has none yet, or is outranked.
func (r *Replica) Mine() format.Epoch { return r.mine }

// Last is the last epoch that the replica had, which names its feed.
func (r *Replica) Last() format.Epoch { return r.last }

// Epochs is the newest known epoch of each operator. The caller may keep it, and must not change it.
func (r *Replica) Epochs() format.Epochs { return r.epochs }

// Erased reports whether the replica's keys are being deleted, so that nothing may use it.
func (r *Replica) Erased() bool { return r.erased }

// Saved reports whether Mine is durable. Gossip of an epoch that a crash undid would come back to outrank the disk.
func (r *Replica) Saved() bool { return r.unsaved == 0 }

// Found makes a new replica one of its operator's first, which vote at once.
func (r *Replica) Found() {
	r.assert(r.last == 0, "only a new replica is founded")
	r.kind, r.mine, r.last = wire.Current, format.FirstEpoch, format.FirstEpoch
	r.lineage = lineage{}
	r.save()
}

// CaughtUp lets a replica vote, once it has merged all that it may have vouched for in earlier lives.
func (r *Replica) CaughtUp() {
	r.kind, r.contests, r.counted = wire.Current, 0, 0
	r.renewed = r.renewed || r.claimedSinceStart
	r.save()
}

// Renewed reports whether this process has had the whole replica from other nodes. How old a disk it found then does not matter.
func (r *Replica) Renewed() bool { return r.renewed }

// Distrust lowers the replica to kind, since its disk may be old.
func (r *Replica) Distrust(kind wire.Kind) {
	r.kind = max(r.kind, kind)
	// Every image of a frozen source holds all that it had when it froze, so a reboot casts no doubt on that.
	frozenWhole := r.heir != 0 && kind == wire.Unproven
	if !r.DrewTicket() && !frozenWhole { // the source may be frozen for a new ticket already, and has all that this disk lacks
		r.heirKind = max(r.heirKind, kind)
	}
	r.counted = 0
	r.doubtMark()
	r.save()
	if r.mine != 0 {
		r.Claim() // so that nothing it says now is taken for its past life's word
	}
}

// Erase gives the replica up for good.
func (r *Replica) Erase() {
	r.kind, r.mine, r.heir, r.erased = wire.Bad, 0, 0, true
	r.setTicket(0)
	r.mark, r.counted = stopMark{}, 0
	r.save()
}

func (r *Replica) save() {
	r.assert(r.mine == 0 || r.mine == r.last && r.mine == r.epochs[r.node.Operator], "its epoch is its operator's newest")
	r.assert(r.mine != 0 || r.kind == wire.Bad, "with no epoch it is bad")
	r.assert(!r.lineage.suspect || r.kind == wire.Bad, "a suspect one is bad")
	r.assert(!r.lineage.LeftOut || !r.Current(), "one that was left out does not vote")
	r.assert(r.heir == 0 || r.mine == 0 && r.ticket == 0, "once frozen it has no epoch and no ticket")
	r.assert(!r.TicketMarked() || r.ticket != 0, "a ticket's mark goes with the ticket")
	r.assert(!r.Returning() || r.kind == wire.Unproven, "marked or counted, it is unproven")
	record := *r
	if r.mine != 0 && r.leap != 0 {
		record.become(r.leap)
	}
	r.node.Save(&record)
}

// assert stops the node before a broken rule reaches its disk.
func (r *Replica) assert(holds bool, rule string) {
	if !holds {
		panic(fmt.Sprintf("the replica of shard %d breaks a rule (%s): %+v", r.ID, rule, *r))
	}
}
