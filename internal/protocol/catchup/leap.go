package catchup

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// climb leaps once as many peers have recorded the replica's epoch as a catch-up needs.
func (u *CatchUp) climb(r *shard) {
	if !u.heard(r, r.record) {
		u.askAround(r, &r.recorded, u.askToRecord)
		return
	}
	r.Leap(func() {
		u.enter(r, r.leapt+1)
		r.retryAt = 0
	})
}

func (r *shard) record(operator uint8) *peerState {
	v, _ := r.recorded.Get(r.Replica, operator)
	return v
}

func (u *CatchUp) askToRecord(r *shard, node wire.NodeID) {
	u.windows[node.Operator].records.Ask(&r.peers[node.Operator].record, func() bool {
		node := u.h.Home(node.Operator, r.ID) // it may have been learnt while this waited, and a wrong one holds the slot for a second
		if r.Mine() == 0 || r.leapt == replica.Leaps || !u.h.Reach(node) {
			return false
		}
		u.h.SendShard(r.Replica, node, &wire.AskRecord{Spends: r.Spends()})
		return true
	})
}

// OnAskRecord answers at once: the asker's epoch is saved in this round, and no page has to be read.
func (u *CatchUp) OnAskRecord(from host.Source, m *wire.AskRecord) {
	r := u.of(from.Shard)
	u.tellLastVoter(r, from.NodeID)
	u.giveNodesBack(from.NodeID)
	if !r.Current() {
		u.gather(r) // the asker will want its last page next
	}
	u.h.SendShard(r.Replica, from.NodeID, &wire.Record{
		Kind: r.Kind(), Mark: r.markState(), SpentByRival: u.spentByRival(r, from, m), Counted: r.Counted(),
		AskerVoted: u.votedBy(r, from.Operator), Lineage: r.Lineage(),
	})
}

// OnRecord notes a peer that knows this replica's epoch.
func (u *CatchUp) OnRecord(from host.Source, m *wire.Record) {
	r := u.of(from.Shard)
	u.windows[from.Operator].records.Done(&r.peers[from.Operator].record)
	u.hearLineage(r, from.NodeID, m)
	if r.claimed == r.Mine() && from.Epochs[u.h.Self.Operator] == r.Mine() {
		if !r.Current() { // the last peer may answer after it has begun to vote
			r.company = sortedSet(r.company, u.listedBy(from.NodeID))
		}
		r.recorded.Add(from, &peerState{
			node: from.NodeID, kind: m.Kind, epochs: from.Epochs, mark: m.Mark, rival: m.SpentByRival,
			counted: m.Counted, lineage: m.Lineage,
		})
		if r.Marked() && !r.Proven() {
			u.doubt(r, r.recorders(func(v *peerState) bool { return v.mark.Referees != 0 }))
		}
	}
}
