// Package fold publishes account roots by lattice agreement. A replica signs a
// cut only if it is at least the last one that it accepted, in every partition.
// Any two majorities share a signer, so published roots form one chain, whoever folds.
package fold

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/feed"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Accounts is all the accounts of a node. Only those in use are in memory.
type Accounts struct {
	h      *host.Host
	chains *chain.Chains
	feeds  *feed.Feeds
	loaded map[format.Hash]*account
	memory int // bytes, of those loaded
	dirty  []*account
	reads  host.Polls[uint64]
	roots  map[uint64]*format.Root // what each read will return, once it has chosen
	told   map[format.Hash]bool    // accounts whose proposer has lately been sent the descriptor

	rivals rivals
	served served
	loads
}

type account struct {
	*Accounts
	state
	id    format.Hash
	shard *host.Replica
	proposer

	onDisk *onDisk // nil until it is first saved

	bytes         int // of memory
	used          time.Duration
	unsaved, gone bool
}

// New opens the accounts, and has each checked for commits that its root lacks.
func New(h *host.Host, chains *chain.Chains, feeds *feed.Feeds) *Accounts {
	as := &Accounts{
		h: h, chains: chains, feeds: feeds,
		loaded: map[format.Hash]*account{}, roots: map[uint64]*format.Root{}, told: map[format.Hash]bool{},
		loads: loads{isDue: map[format.Hash]bool{}},
	}
	for s := range h.Shards {
		var ids []format.Hash
		h.Disk.ScanAll(host.TableAccount.Key(s.ID), func(key, _ []byte) { ids = append(ids, host.FirstName(key)) })
		for _, id := range ids {
			h.Background(func() int {
				if stored := as.State(s, id); blank(&stored) {
					return stored.Account.Size()
				}
				as.get(s, id, nil)
				return host.RoundBudget / 8
			})
		}
	}
	h.OnErase = append(h.OnErase, func(s *host.Replica) {
		for _, a := range as.loaded {
			if a.shard == s {
				a.forget()
			}
		}
	})
	return as
}

// get loads an account. One that is new here needs its descriptor, or the result is nil.
func (as *Accounts) get(s *host.Replica, id format.Hash, descriptor *format.Account) *account {
	a := as.loaded[id]
	if a == nil {
		a = as.open(s, id, descriptor)
	}
	if a == nil {
		return nil
	}
	a.used = as.h.Now
	if a.adopt(descriptor) {
		a.lookAround()
	}
	return a
}

func (as *Accounts) open(s *host.Replica, id format.Hash, descriptor *format.Account) *account {
	if s.Erased() {
		return nil
	}
	stored, found := load(as.h.Disk, s.ID, id)
	if !found && descriptor == nil {
		return nil
	}
	as.evict()
	a := &account{Accounts: as, state: stored, id: id, shard: s}
	if found {
		a.onDisk = a.numbers()
	} else {
		a.Account, a.Cut = *descriptor, make(wire.Cut, len(descriptor.Partitions))
		a.changed()
	}
	a.heads = make([]uint64, len(a.Cut))
	as.loaded[id] = a
	a.weigh()
	as.h.Repeat(unloadAfter, a.stayLoaded)
	a.lookAround()
	return a
}

func (a *account) changed() {
	a.feeds.TouchAccount(a.shard, a.id, &a.FeedAt)
	if !a.unsaved {
		a.unsaved = true
		a.dirty = append(a.dirty, a)
	}
}

// Pending reports whether Flush has work.
func (as *Accounts) Pending() bool { return len(as.dirty) > 0 }

// Flush saves the changed accounts.
func (as *Accounts) Flush() {
	for _, a := range as.dirty {
		a.unsaved = false
		if !a.gone {
			a.save()
			a.weigh()
		}
	}
	as.dirty = nil
	as.evict()
}

// State returns all that this replica holds of an account in its feed.
func (as *Accounts) State(s *host.Replica, id format.Hash) wire.AccountState {
	if a := as.loaded[id]; a != nil {
		return a.AccountState
	}
	stored, _ := load(as.h.Disk, s.ID, id)
	return stored.AccountState
}

// blank reports whether no commit is known in an account. Any reader can invent such a one.
func blank(s *wire.AccountState) bool {
	return rank(s.Published) <= 1 && !slices.ContainsFunc(s.Cut, func(leaf format.Stretch) bool { return len(leaf.Headers) > 0 })
}

// rank is the published height plus one, or 0 if there is no root.
func rank(r *format.Root) uint64 {
	if r == nil {
		return 0
	}
	return r.Height() + 1
}

// join raises the accepted cut to the maximum of itself and another, which is
// consistent because both are. It reports whether the result is the other.
func (a *account) join(other wire.Cut) (same bool) {
	joined, grew := make(wire.Cut, len(a.Cut)), false
	same = true
	for i := range joined {
		joined[i] = a.Cut[i]
		if other.Number(i) > a.Cut.Number(i) {
			joined[i], grew = other[i], true
		}
		same = same && joined.Number(i) == other.Number(i)
	}
	if grew {
		a.Cut = joined
		a.changed()
		a.wake()
	}
	return same
}

func (a *account) publish(r *format.Root) {
	if rank(r) > rank(a.Published) {
		a.Published, a.behindSince = r, a.h.Now
		a.changed()
	}
}

// OnState merges a peer's accepted cut and published root.
func (as *Accounts) OnState(from host.Source, m *wire.AccountState) {
	a := as.get(from.Shard, m.Account.ID(as.h.Net), &m.Account)
	a.join(m.Cut)
	a.publish(m.Published)
	a.retry()
}

// OnPropose signs a cut that is at least the accepted one. Otherwise it returns their maximum.
func (as *Accounts) OnPropose(from host.Source, m *wire.Propose) {
	if len(m.Cut) == 0 {
		return
	}
	a := as.get(from.Shard, m.Account.ID(as.h.Net), &m.Account)
	a.lastFold = as.h.Now
	if !a.join(m.Cut) {
		state := a.AccountState
		as.h.SendShard(a.shard, from.NodeID, &state)
		return
	}
	reply := &wire.Accepted{ID: a.id, Statement: m.Cut.Root(as.h.Net, &a.Account).Statement(as.h.Net)}
	as.h.Attest(&reply.Attestation, a.shard.Epochs(), reply.Statement)
	as.h.SendShard(a.shard, from.NodeID, reply)
}
