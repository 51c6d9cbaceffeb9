package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A replica can miss writes and never notice, as in a short cut, or one from their writer alone. So before anyone gives up a disk on its word,
// it compares with a majority again. The pages name the recheck that asked for them, so none is older than the question.
// Only the asker waits for this. It changes no vote, and no readiness.

// recheckLasts is how long a result is of use to one who goes on asking, and how long a recheck outlives its last asker.
const recheckLasts = 30 * time.Second

// A recheck is one such comparison of a replica.
type recheck struct {
	nonce        uint64 // 0 unless it is under way
	began, ended time.Duration
	listed       host.Tally[*peerState]
}

// Uncompared returns the voting replicas that are not known to hold all that was saved before a question, which was asked so long ago. It has them compared.
func (u *CatchUp) Uncompared(ago time.Duration) (shards wire.ShardSet) {
	u.askedAt = u.h.Now
	for s := range u.h.Shards {
		r := u.of(s)
		if last := r.rechecked; !s.Current() || last.ended != 0 && last.began >= u.h.Now-ago && u.h.Now-last.ended < recheckLasts {
			continue
		}
		shards.Add(s.ID)
		if r.recheck.nonce == 0 {
			r.recheck = recheck{nonce: u.h.Nonce(), began: u.h.Now}
		}
	}
	if shards.Len() > 0 && !u.rechecking {
		u.rechecking = true
		u.h.After(0, u.advanceRechecks)
	}
	return shards
}

func (u *CatchUp) advanceRechecks() {
	left := 0
	for s := range u.h.Shards {
		r := u.of(s)
		if r.recheck.nonce == 0 {
			continue
		}
		if !s.Current() || u.h.Now-u.askedAt >= recheckLasts {
			r.recheck = recheck{}
		} else if held, _ := u.holdsListed(r, &r.recheck.listed); held >= u.h.Net.Majority() {
			r.recheck, r.rechecked = recheck{}, recheck{began: r.recheck.began, ended: u.h.Now}
		} else {
			left++
		}
	}
	u.rechecking = left > 0
	if u.rechecking {
		u.h.After(checkEvery*time.Duration(1+left/shardsInCheck), u.advanceRechecks)
	}
}

// onLastPage notes a voter's lanes, if it listed them for this recheck. Later pages would only move the goal.
func (c *recheck) onLastPage(r *shard, from host.Source, m *wire.Feed) {
	if c.nonce != 0 && m.Nonce == c.nonce && m.Kind == wire.Current && c.listed.Missing(r.Replica)(from.Operator) {
		c.listed.Add(from, &peerState{node: from.NodeID, lanes: slices.Clone(m.Lanes)}) // since fetchLanes reorders them
	}
}
