// Package oracle checks the promises at every step of a simulation. It sees every
// call, reply, peer message and durable write, and takes no node's word for anything.
//
//	replica.go  reading a node's durable disk
//	notes.go    notes: saved on a majority, never from a refusal, deleted only when consumed
//	kept.go     consumed notes: on a majority and readable until the chain lets go, and then deleted
//	chains.go   commits: no fork, no gap, nothing consumed twice, fenced writers stay out
//	custody.go  recovery keys: a key that was replaced neither reads nor writes
//	members.go  amendments, and the chains of desks that have left
//	bounces.go  a payment is consumed or sent back, and never both
//	roots.go    roots: committed, consistent, in one chain
//	calls.go    replies: proofs hold, and reads are linearizable
//	told.go     a call gets one answer for each of its notes
//	images.go   the image of a stopped machine does not vote again
//	givenup.go  what a recovery has lost, which no node may store again
//	mail.go     peer messages: what they attest is durable
//	outcomes.go what clients report: saved and refused are true, and a key pays once
//	archive.go  history leaves a store only for a pack, and what an archive loses comes back
//	settled.go  what is left to do once the faults have ended
package oracle

import (
	"fmt"

	"noterelay.example/noterelay/internal/format"
)

// A Violation is a broken promise. The oracle panics with it.
type Violation struct {
	Rule   string // a short, stable name
	Detail string
}

func (v *Violation) Error() string { return v.Rule + ": " + v.Detail }

// Fail panics with a Violation.
func Fail(rule, detail string, args ...any) {
	panic(&Violation{rule, fmt.Sprintf(detail, args...)})
}

// An Oracle knows the truth about one network.
type Oracle struct {
	// MayDropKept allows nodes to let go of kept notes early, as they do past their limit.
	MayDropKept bool

	net      *format.Network
	replicas [][]*Replica     // by operator
	voted    [][]format.Epoch // by operator and shard: the highest epoch that has been current
	claimed  [][]format.Epoch // and the highest that any disk has claimed
	lost     [][]format.Epoch // and the highest of those that went with a disk

	notes       map[format.NoteID]*note
	saved       []*note // in the order that they were first vouched for
	entries     map[entry]entryTruth
	chains      map[format.Address]*chainTruth
	chainList   []*chainTruth
	transitions map[format.Hash]*transition
	accounts    map[format.Hash]*accountTruth
	accountList []*accountTruth
	batches     map[format.Hash][]format.Run
	pays        map[format.Hash][]Paid // by transition
	proposals   map[format.Hash]*format.Root
}

// New returns the oracle of a network that has no nodes yet.
func New(net *format.Network) *Oracle {
	o := &Oracle{
		net: net, replicas: make([][]*Replica, len(net.Operators)),
		notes: map[format.NoteID]*note{}, entries: map[entry]entryTruth{},
		chains: map[format.Address]*chainTruth{}, transitions: map[format.Hash]*transition{},
		accounts: map[format.Hash]*accountTruth{}, pays: map[format.Hash][]Paid{},
		batches: map[format.Hash][]format.Run{}, proposals: map[format.Hash]*format.Root{},
	}
	for range net.Operators {
		o.voted = append(o.voted, make([]format.Epoch, net.Shards))
		o.lost = append(o.lost, make([]format.Epoch, net.Shards))
		o.claimed = append(o.claimed, make([]format.Epoch, net.Shards))
	}
	return o
}

// Voter returns the disk that speaks for an operator in a shard. It is nil while
// the operator is catching up or moving the shard, or has lost the disk.
func (o *Oracle) Voter(operator uint8, shard format.Shard) *Replica {
	for _, r := range o.replicas[operator] {
		if s := &r.shards[shard]; s.Current() && !s.rolledBack && s.Mine() == o.voted[operator][shard] {
			return r
		}
	}
	return nil
}

// Claimed returns the highest epoch that an operator has ever claimed in a shard, even on a disk since lost.
func (o *Oracle) Claimed(operator uint8, shard format.Shard) format.Epoch {
	return o.claimed[operator][shard]
}

// deniers lists the operators that vote in a shard without holding something,
// if they are so many that a majority of them could ignore it.
func (o *Oracle) deniers(shard format.Shard, holds func(*Replica) bool) (operators []uint8) {
	for operator := range uint8(len(o.replicas)) {
		if r := o.Voter(operator, shard); r != nil && !holds(r) {
			operators = append(operators, operator)
		}
	}
	// Not Network.Majority, or a mistake there would fool the protocol and its judge alike.
	if majority := len(o.replicas)/2 + 1; len(o.replicas)-len(operators) >= majority {
		return nil
	}
	return operators
}

// checkShard checks that a majority still stands behind all that a shard has promised.
func (o *Oracle) checkShard(shard format.Shard) {
	for _, n := range o.saved {
		if o.net.ShardOf(n.To) == shard {
			o.checkSaved(n)
		}
	}
	for _, c := range o.chainList {
		if o.net.ShardOf(c.name) == shard {
			o.checkKept(c)
		}
	}
}

// Short names a note, a hash or an address in a trace.
func Short[T ~[32]byte](name T) string {
	return fmt.Sprintf("%x", [3]byte{name[29], name[30], name[31]})
}
