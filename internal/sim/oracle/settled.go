package oracle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// Unconsumed returns a note that was saved or paid to a mailbox for which wanted holds, and is still waiting.
func (o *Oracle) Unconsumed(wanted func(format.Address) bool) error {
	for _, n := range o.saved {
		if !n.settled() && wanted(n.To) {
			return fmt.Errorf("note %s waits in mailbox %s", Short(n.ID), Short(n.To))
		}
	}
	for _, c := range o.chainList {
		for _, t := range c.log {
			for _, n := range t.Outputs {
				if !o.notes[n.ID].settled() && wanted(n.To) {
					return fmt.Errorf("output %s of transition %d of %s has not reached %s", Short(n.ID), t.Number, Short(c.name), Short(n.To))
				}
			}
		}
	}
	return nil
}

// Unfolded returns a committed transition that the highest root read so far lacks.
func (o *Oracle) Unfolded() error {
	for _, a := range o.accountList {
		height := uint64(0)
		for _, partition := range a.Partitions {
			if t := o.Committed(partition, 1); t != nil && t.Account == a.id {
				height += o.Head(partition)
			}
		}
		if a.read < height {
			return fmt.Errorf("reads of account %s reach height %d of %d", Short(a.id), a.read, height)
		}
	}
	return nil
}

// Unconverged returns something in which a replica is behind, or that it has yet to finish or delete.
func (o *Oracle) Unconverged() error {
	for operator := range uint8(len(o.replicas)) {
		for shard := range format.Shard(o.net.Shards) {
			r := o.Voter(operator, shard)
			if r == nil {
				return fmt.Errorf("operator %d is not current in shard %d", operator, shard)
			}
			if err := r.unconverged(shard); err != nil {
				return fmt.Errorf("node %v, shard %d: %w", r.id, shard, err)
			}
		}
	}
	return nil
}

func (r *Replica) unconverged(shard format.Shard) error {
	o := r.o
	for _, c := range o.chainList {
		if s := r.Chain(c.name); o.net.ShardOf(c.name) == shard && (s.Committed != c.head() || s.Tail.Number != c.head()) {
			return fmt.Errorf("chain %s is at %d with a tail to %d, and its head is %d", Short(c.name), s.Committed, s.Tail.Number, c.head())
		}
	}
	for _, n := range o.saved {
		if o.net.ShardOf(n.To) == shard && (n.consumer == 0 || o.owed(n)) && !r.Holds(n.ID) {
			return fmt.Errorf("note %s is missing", Short(n.ID))
		}
	}
	for _, a := range o.accountList {
		if root := r.Account(a.id).Published; o.net.ShardOf(a.id) == shard && a.read > 0 && (root == nil || root.Height() < a.read) {
			return fmt.Errorf("the root of %s is behind", Short(a.id))
		}
	}
	if r.Keys(host.TableTail, shard)+r.Keys(host.TableOutputs, shard) > 0 {
		return fmt.Errorf("%d tails and %d transitions' outputs are left", r.Keys(host.TableTail, shard), r.Keys(host.TableOutputs, shard))
	}
	if r.Keys(host.TableFresh, 0) > 0 {
		return errors.New("some runs are not filed yet")
	}
	return cmp.Or(r.unswept(shard), r.unreleased(shard), r.Owes())
}

// unswept reads the disk again, and so also finds a block whose segment has gone.
func (r *Replica) unswept(shard format.Shard) (err error) {
	r.disk.ScanAll(host.TableBlock.Key(0), func(key, _ []byte) {
		for _, run := range mailbox.ReadBlock(r.disk, host.LastUint(key)) {
			waits := slices.ContainsFunc(run.Notes, func(n format.Note) bool { return !r.o.Consumed(n.ID) })
			switch its := r.o.net.ShardOf(run.Mailbox()); {
			case r.shards[its].Epochs() == nil:
				err = fmt.Errorf("note %s is left of a shard that was erased", Short(run.Notes[0].ID))
			case its == shard && !waits:
				err = fmt.Errorf("consumed note %s for %s is not deleted", Short(run.Notes[0].ID), Short(run.Mailbox()))
			}
		}
	})
	return err
}
