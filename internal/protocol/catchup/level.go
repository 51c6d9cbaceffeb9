package catchup

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
)

// A node that was killed or paused has forgotten nothing, and votes at once. But it can sign for little
// until it has what it missed, so nobody should count on it yet. It reads a majority's feeds to their ends
// at once, and is level when it holds all that they listed. No promise rests on this.

// shardsInCheck is how many shards are worth a look in each checkEvery. More would take the time that their pages need.
const shardsInCheck = 128

// Level reports whether the node has compared all its voting replicas with a majority since it last fell behind.
func (u *CatchUp) Level() bool { return !u.comparing }

// compare begins such a comparison, unless one is under way.
func (u *CatchUp) compare() {
	if u.comparing {
		return
	}
	u.comparing = true
	for _, r := range u.shards {
		if r != nil {
			r.listed, r.level = host.Tally[*peerState]{}, false
		}
	}
	u.h.After(checkEvery, u.checkLevel)
}

func (u *CatchUp) checkLevel() {
	left := 0
	for s := range u.h.Shards {
		r := u.of(s)
		r.level = r.level || !s.Current() || u.isLevel(r) // one that is not current catches up by the stricter rule
		if !r.level {
			left++
		}
	}
	u.comparing = left > 0
	if u.comparing {
		u.h.After(checkEvery*time.Duration(1+left/shardsInCheck), u.checkLevel)
	} else {
		u.h.Levelled()
	}
}

// isLevel reports whether a replica holds all that a majority has listed, or all that can be had. Otherwise it asks for more.
func (u *CatchUp) isLevel(r *shard) bool {
	held, awaited := 1, false
	quickest := u.h.Quickest(r.Replica)
	for operator := range u.h.Operators() {
		home := u.h.Home(operator, r.ID)
		if !u.h.Others(operator) || !u.h.Votes(home, r.ID) || u.h.Silent(home) {
			continue
		}
		v, listed := r.listed.Get(r.Replica, operator)
		if listed && (u.lanes.Space >= lane.Critical || u.fetchLanes(r, v)) {
			held++
			continue
		}
		awaited = true
		if !listed && quickest(operator) {
			u.ask(r, home)
		}
	}
	return held >= u.h.Net.Majority() || !awaited
}

// onListed notes the lanes on the last page of a peer's feed. Later pages would only move the goal.
func (u *CatchUp) onListed(r *shard, from host.Source, m *wire.Feed) {
	if u.comparing && r.listed.Missing(r.Replica)(from.Operator) {
		r.listed.Add(from, &peerState{node: from.NodeID, lanes: m.Lanes})
	}
}
