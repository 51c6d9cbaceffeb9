package oracle

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/sim/disk"
)

// checkDropped fails a node that deletes a committed transition, unless it has stored a pack that gives it back.
func (r *Replica) checkDropped(w disk.Write) {
	name, number := format.Address(host.FirstName(w.Key)), host.LastUint(w.Key)
	if w.New != nil || !r.holdsShard(name) || number > r.Chain(name).Committed || r.Entry(name, number) != (format.Hash{}) {
		return
	}
	_, err := r.archived(r.EverArchived, name, number)
	lacks := r.chains.Lacks(name)
	wholeAfter, _ := r.Tiers(name)
	if skipped := errors.Is(err, pack.ErrSkipped) || 0 < lacks && lacks <= number && number <= wholeAfter; skipped && !r.votedFor(w.Old) { // one round can hold both the beating of a tail and a skip
		return
	}
	if err != nil {
		Fail("history lost", "node %v dropped transition %d of %s: %v", r.id, number, Short(name), err)
	}
}

// votedFor reports whether a stored transition was committed with this operator's vote.
func (r *Replica) votedFor(stored []byte) bool {
	var t format.Transition
	if stored == nil {
		return false
	}
	host.MustDecode(stored, &t)
	return slices.ContainsFunc(r.o.submitted(t.Hash(r.o.net)).voters, func(a format.Attestation) bool { return a.Operator == r.id.Operator })
}

// hadEntry reports whether a transition is in this replica's log. One long round can hold both a vote and the dropping of what it was for.
func (r *Replica) hadEntry(name format.Address, number uint64, hash format.Hash) bool {
	if dropped, _ := r.Tiers(name); number > 0 && number <= dropped {
		return r.o.Committed(name, number).Hash(r.o.net) == hash
	}
	return r.Entry(name, number) == hash
}

// archived reads a block of a chain's history, holds it to the truth, and returns the number that follows it.
func (r *Replica) archived(from pack.Bucket, name format.Address, number uint64) (next uint64, err error) {
	reading := pack.Reading{Archive: pack.Open(from, r.o.net, r.id.Operator)}
	block, err := reading.Block(r.chains.Forest(name), number)
	if err != nil {
		return 0, err
	}
	r.o.checkStretch(block.Stretch(nil), name)
	return block.Certificate.Number + 1, nil
}

// Owes returns something that a node's archive should hold, and does not.
func (r *Replica) Owes() error {
	for _, c := range r.o.chainList {
		if next := r.chains.Lacks(c.name); next > 0 && r.holdsShard(c.name) {
			return fmt.Errorf("node %v, chain %s: the store is owed transition %d", r.id, Short(c.name), next)
		}
		forest := r.chains.Forest(c.name)
		if len(forest) == 0 || !r.holdsShard(c.name) {
			continue
		}
		var err error
		if lost := forest.Owed(0); lost != nil {
			err = fmt.Errorf("transitions %d to %d are owed", lost.First, lost.Last)
		}
		for number := uint64(1); number <= forest.Last() && err == nil; {
			number, err = r.archived(r.Archive(), c.name, number)
		}
		if err == nil {
			err = r.findsIDs(c, forest)
		}
		if err != nil {
			return fmt.Errorf("node %v, chain %s: %w", r.id, Short(c.name), err)
		}
	}
	return nil
}

func (r *Replica) findsIDs(c *chainTruth, forest pack.Forest) error {
	var ids []format.NoteID
	for _, t := range c.log[:forest.Last()] {
		ids = append(ids, t.Consumed...)
	}
	reading := pack.Reading{Archive: pack.Open(r.Archive(), r.o.net, r.id.Operator)}
	found, err := reading.Spent(forest, ids)
	if err == nil && len(found) != len(ids) {
		Fail("history lost", "the archive of node %v finds %d of the %d ids that %s consumed", r.id, len(found), len(ids), Short(c.name))
	}
	return err
}

// Tiers returns how far a chain is dropped from this disk, and how far it is archived.
func (r *Replica) Tiers(name format.Address) (dropped, archived uint64) {
	dropped, archived, _ = r.chains.Tiers(name)
	return dropped, archived
}

// ConsumedNote returns any note that was saved, if that one is consumed by now.
func (o *Oracle) ConsumedNote(random *rand.Rand) *format.Note {
	if len(o.saved) > 0 {
		if n := o.saved[random.IntN(len(o.saved))]; n.consumer > 0 {
			return &n.Note
		}
	}
	return nil
}
