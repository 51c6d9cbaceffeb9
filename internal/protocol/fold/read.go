package fold

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Read calls done with the highest root that a majority has, once a majority has
// it. So no later read, at any operator, can return a lower one.
func (as *Accounts) Read(s *host.Replica, descriptor *format.Account, diskFull bool,
	done func(*format.Root, *wire.Problem)) {
	id := descriptor.ID(as.h.Net)
	if problem := as.admits(s, id, diskFull); problem != nil {
		done(nil, problem)
		return
	}
	loaded := as.loaded[id] != nil
	a := as.get(s, id, descriptor)
	stale := as.h.Now-a.looked >= lookEvery
	if stale {
		a.lookAround()
	}
	if stale || !loaded {
		as.chains.Copied(max(len(a.Cut)-freeLeaves, 0) * leafCopy)
	}
	var read uint64
	read = as.reads.Start(as.h, s, host.All, func(nonce uint64, wanted func(uint8) bool) {
		as.h.Broadcast(s, wanted, a.askRank(nonce))
	}, func(ok bool) {
		root := as.roots[read]
		delete(as.roots, read)
		if ok {
			done(root, nil)
		} else {
			done(nil, as.h.Unavailable(s))
		}
	})
}

// admits returns why a reader may not have an account loaded, or nil.
func (as *Accounts) admits(s *host.Replica, id format.Hash, diskFull bool) *wire.Problem {
	crowded := as.memory >= as.h.Scale(crowdedMemory)
	if as.loaded[id] != nil || !diskFull && !crowded {
		return nil
	}
	switch stored := as.State(s, id); {
	case diskFull && stored.Cut == nil:
		return wire.Problemf(wire.DiskFull, "this operator's disk is full, so it takes no new account")
	case crowded && blank(&stored):
		return wire.Problemf(wire.Overloaded, "too many accounts are being read")
	}
	return nil
}

func (a *account) askRank(nonce uint64) *wire.AskRank {
	return &wire.AskRank{Rank: wire.Rank{ID: a.id, Nonce: nonce, Rank: rank(a.Published)}}
}

// OnAskRank answers with this replica's rank, after its root if the reader's is lower.
func (as *Accounts) OnAskRank(from host.Source, m *wire.AskRank) {
	reply := &wire.Rank{ID: m.ID, Nonce: m.Nonce}
	if a := as.get(from.Shard, m.ID, nil); a != nil {
		reply.Rank = rank(a.Published)
		if reply.Rank > m.Rank.Rank {
			as.h.SendShard(a.shard, from.NodeID, a.news())
		}
	}
	as.h.SendShard(from.Shard, from.NodeID, reply)
}

// OnRank takes an answer to a read, and writes the root back to a replica that lacks it.
func (as *Accounts) OnRank(from host.Source, m *wire.Rank) {
	a, p := as.loaded[m.ID], as.reads.Get(from.Shard, m.Nonce)
	if a == nil || p == nil {
		return
	}
	p.Add(from, m.Rank)
	count := func(keep func(uint64) bool) int {
		return len(slices.DeleteFunc(p.Replies(a.shard), func(r uint64) bool { return !keep(r) }))
	}
	root, majority := as.roots[m.Nonce], as.h.Net.Majority()
	first := root == nil
	if first {
		root = a.Published
		if root == nil || count(func(r uint64) bool { return r <= rank(root) }) < majority {
			return
		}
		as.roots[m.Nonce] = root
	}
	if count(func(r uint64) bool { return r >= rank(root) }) >= majority {
		as.reads.Finish(m.Nonce)
		return
	}
	lacks := func(operator uint8) bool {
		r, counts := p.Get(a.shard, operator)
		return counts && r < rank(root) && (first || operator == from.Operator)
	}
	as.h.Broadcast(a.shard, lacks, a.news())
	as.h.Broadcast(a.shard, lacks, a.askRank(m.Nonce))
}

// Lists reports whether this replica knows of an account that has an address as a member.
func (as *Accounts) Lists(s *host.Replica, id format.Hash, member format.Address) bool {
	if as.admits(s, id, false) != nil {
		return false
	}
	a := as.get(s, id, nil)
	return a != nil && a.Account.Admits(member)
}
