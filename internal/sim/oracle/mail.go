package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Sent takes a message as it leaves the node. All that it vouches for must be durable by now.
func (r *Replica) Sent(m *wire.Message) {
	o := r.o
	if len(m.Epochs) > 0 && !r.shards[m.Shard].held() {
		return // erased in the very round of the message
	}
	switch b := m.Body.(type) {
	case *wire.Append:
		o.batches[b.Tree().Root()] = b.Runs
		if !r.willLeave(b.Salt) {
			r.checkRuns(b)
		}
	case *wire.Held:
		r.checkHeld(b)
	case *wire.Runs:
		lane := b.After.Lane
		ahead := lane.Operator == r.id.Operator && r.willLeave(uint64(lane.Epoch-r.shards[m.Shard].Last()))
		r.durable(ahead || r.Length(m.Shard, lane) >= b.Through, "a page of a lane")
	case *wire.Lengths:
		for _, end := range b.Lanes {
			r.durable(r.Length(m.Shard, end.Lane) >= end.Seq, "a lane's length")
		}
	case *wire.ChainState:
		r.durable(r.Chain(b.Tail.Partition).Promise.Compare(b.Promise) >= 0, "a promise")
	case *wire.Vote:
		s := r.Chain(b.Partition)
		later := s.Tail.Term.Compare(b.Term)
		r.durable(s.Claim.Compare(b.Claim) >= 0 && (later > 0 || later == 0 && r.hadEntry(b.Partition, b.Number, b.Hash)), "a vote")
	case *wire.Commit:
		o.Certified(&b.Certificate)
		for _, number := range b.Delivered {
			o.delivered(&wire.Delivered{OfChain: wire.OfChain{Partition: b.Partition}, Number: number})
		}
	case *wire.Delivered:
		o.delivered(b)
	case *wire.Propose:
		root := b.Cut.Root(o.net, &b.Account)
		o.proposals[root.Statement(o.net)] = root
	case *wire.Accepted:
		state := r.Account(b.ID)
		r.durable(state.Cut != nil && below(o.proposals[b.Statement], state.Cut.Root(o.net, &state.Account)), "an accepted cut")
	case *wire.Rank:
		root := r.Account(b.ID).Published
		r.durable(b.Rank == 0 || root != nil && root.Height()+1 >= b.Rank, "a published root")
	case *wire.AccountState:
		if b.Published != nil {
			o.publish(o.account(&b.Account), b.Published)
		}
	}
}

func (r *Replica) durable(holds bool, what string) {
	if !holds {
		Fail("not durable", "node %v vouches for %s that is not on its disk", r.id, what)
	}
}

func (r *Replica) checkHeld(m *wire.Held) {
	for _, run := range r.o.batches[m.Root] {
		r.checkNotes(&run)
	}
}

// willLeave reports whether a start from this disk would leave the lanes with a salt. Only then may an Append be ahead of it.
func (r *Replica) willLeave(salt uint64) bool {
	var lanes host.LaneRecord
	r.disk.Load(host.TableOwnLanes.Key(0), &lanes)
	return lanes.Ahead && lanes.Salt == salt
}

func (r *Replica) checkRuns(m *wire.Append) {
	for i := range m.Runs {
		run := &m.Runs[i]
		// An Append may be repeated after its replica is gone.
		if shard := r.o.net.ShardOf(run.Mailbox()); r.shards[shard].held() && r.shards[shard].Last() == m.EpochOf(run) {
			r.checkNotes(run)
			r.durable(r.Length(shard, run.Lane) >= run.Seq, "a lane entry")
		}
	}
}

func (r *Replica) checkNotes(run *format.Run) {
	for i := range run.Notes {
		n := &run.Notes[i]
		r.durable(r.Holds(n.ID) || r.o.Consumed(n.ID) || !r.holdsShard(n.To), "a note")
	}
}

// delivered holds a node to its word that outputs are saved, since its peers now drop theirs.
func (o *Oracle) delivered(m *wire.Delivered) {
	t := o.Committed(m.Partition, m.Number)
	if t == nil {
		Fail("output before commit", "the outputs of transition %d of %s are called delivered", m.Number, Short(m.Partition))
	}
	for i := range t.Outputs {
		if n := &t.Outputs[i]; !slices.Contains(m.Waiting, n.Stamp.Index) {
			o.vouched(o.known(n))
		}
	}
}

// Paying takes outputs that a node is about to put into their mailboxes.
func (o *Oracle) Paying(outputs []format.Note) {
	for i := range outputs {
		o.known(&outputs[i])
	}
}
