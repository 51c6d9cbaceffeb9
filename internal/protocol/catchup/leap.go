package catchup

import (
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A lost disk's claim may arrive at any time, and must not outrank a catch-up
// that began after the loss. An epoch leaps only from one that enough peers have
// recorded, so that claim is at most one leap past what a later catch-up hears of.
const leaps = 2

// pastTheEnd is a place in no feed. Asking for it only has the peer record an epoch, and say its kind.
const pastTheEnd = math.MaxUint64

// climb leaps once as many peers have recorded the replica's epoch as a catch-up needs.
func (u *CatchUp) climb(r *replica) {
	if !u.heard(r, r.record) {
		u.askAround(r, &r.recorded, u.askToRecord)
	} else if epoch := u.h.Leap(r.Replica); epoch != 0 {
		u.h.SendShard(r.Replica, u.h.Self, askPastTheEnd(epoch)) // which arrives once the leap is durable
	}
}

func (r *replica) record(operator uint8) *peerState {
	v, _ := r.recorded.Get(r.Replica, operator)
	return v
}

func askPastTheEnd(epoch format.Epoch) *wire.AskFeed {
	return &wire.AskFeed{After: wire.FeedMark{Epoch: epoch, Seq: pastTheEnd}}
}

func (u *CatchUp) askToRecord(r *replica, node wire.NodeID) {
	u.windows[node.Operator].records.Ask(&r.peers[node.Operator].record, func() bool {
		if r.Mine == 0 || r.leapt == leaps || !u.h.Reach(node) {
			return false
		}
		u.h.SendShard(r.Replica, node, askPastTheEnd(r.Epochs[node.Operator]))
		return true
	})
}

// answerRecord reads nothing, so it need not wait behind pages.
func (u *CatchUp) answerRecord(from host.Source, m *wire.AskFeed) {
	if r := u.of(from.Shard); from.NodeID != u.h.Self {
		u.h.SendShard(r.Replica, from.NodeID, &wire.Feed{After: m.After, Through: m.After, Last: true, Kind: r.Kind})
	} else if u.h.Land(r.Replica, m.After.Epoch) {
		r.enter(r.leapt + 1)
		r.retryAt = 0
	}
}

func (u *CatchUp) onRecord(r *replica, from host.Source, m *wire.Feed) {
	u.windows[from.Operator].records.Done(&r.peers[from.Operator].record)
	if m.Last && r.claimed == r.Mine && from.Epochs[u.h.Self.Operator] == r.Mine {
		r.recorded.Add(from, &peerState{node: from.NodeID, kind: m.Kind})
	}
}
