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

const (
	recheckLasts = 30 * time.Second // after its last asker
	stalledAfter = 6 * time.Second  // over two turns of advanceRechecks, with the most shards
)

// A recheck is one such comparison of a replica.
type recheck struct {
	nonce        uint64 // 0 unless it is under way
	mark         uint64 // of the last recovery, as it began
	began, ended time.Duration
	prior        time.Duration // once it has passed: when the one that passed before it began
	listed       host.Tally[*peerState]
}

// Uncompared returns the voting replicas that are not known to hold all that was saved before a question, which was asked so long ago. It has them compared.
func (u *CatchUp) Uncompared(ago time.Duration) (shards wire.ShardSet) {
	for s := range u.h.Shards {
		r := u.of(s)
		if last := r.rechecked; !s.Current() || last.ended != 0 && last.began >= u.h.Now-ago {
			continue
		}
		shards.Add(s.ID)
		u.beginRecheck(r)
	}
	return shards
}

// beginRecheck begins one, unless one is under way.
func (u *CatchUp) beginRecheck(r *shard) {
	u.askedAt = u.h.Now
	if r.recheck.nonce == 0 {
		r.recheck = recheck{nonce: u.h.Nonce(), mark: u.h.Mark().Last, began: u.h.Now}
	}
	if !u.rechecking {
		u.rechecking = true
		u.h.After(0, u.advanceRechecks)
	}
}

// Advancing reports whether a recheck that such a question needs has just begun or passed. Those for later questions do not count, or it might never end.
func (u *CatchUp) Advancing(ago time.Duration) bool {
	asked, lately := max(u.h.Now-ago, 1), max(u.h.Now-stalledAfter, 0) // a time of 0 means never
	for s := range u.h.Shards {
		next, last := &u.of(s).recheck, &u.of(s).rechecked
		if next.began > lately && last.began < asked || last.ended > lately && last.prior < asked {
			return true
		}
	}
	return false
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
			u.onCompared(r, r.recheck.mark)
			r.recheck, r.rechecked = recheck{}, recheck{began: r.recheck.began, ended: u.h.Now, prior: r.rechecked.began}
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
