// Package fold publishes account roots by lattice agreement. A replica signs a
// cut only if it is at least the last one that it accepted, in every partition.
// Any two majorities share a signer, so published roots form one chain, whoever folds.
package fold

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/feed"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	unloadAfter = time.Minute
	maxLoaded   = 32 << 20 // bytes of accounts in memory, after which readers cannot add blank ones
)

// Accounts is all the accounts of a node. Only those in use are in memory.
type Accounts struct {
	h      *host.Host
	chains *chain.Chains
	feeds  *feed.Feeds
	loaded map[format.Hash]*account
	bytes  int // of those loaded
	dirty  []*account
	reads  host.Polls[uint64]
	roots  map[uint64]*format.Root // what each read will return, once it has chosen
	told   map[format.Hash]bool    // accounts whose folder has lately been sent the descriptor
}

// state is an account's record on disk.
type state struct {
	wire.AccountState
	FeedAt uint64
}

func (s *state) Code(c *codec.Coder) {
	s.AccountState.Code(c)
	codec.Uint(c, &s.FeedAt)
}

type account struct {
	*Accounts
	state
	id    format.Hash
	shard *host.Replica
	proposer

	used          time.Duration
	unsaved, gone bool
}

// New opens the accounts, and has each checked for commits that its root lacks.
func New(h *host.Host, chains *chain.Chains, feeds *feed.Feeds) *Accounts {
	as := &Accounts{
		h: h, chains: chains, feeds: feeds,
		loaded: map[format.Hash]*account{}, roots: map[uint64]*format.Root{}, told: map[format.Hash]bool{},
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
		a = &account{Accounts: as, id: id, shard: s}
		if s.Erased() || !as.h.Disk.Load(a.key(), &a.state) && descriptor == nil {
			return nil
		}
		if a.Cut == nil {
			a.Account, a.Cut = *descriptor, make(wire.Cut, len(descriptor.Partitions))
			a.changed()
		}
		a.heads = make([]uint64, len(a.Cut))
		as.loaded[id], as.bytes = a, as.bytes+a.Account.Size()
		as.h.Repeat(unloadAfter, func() bool {
			if !a.gone && !a.unsaved && !a.ticking && as.h.Now-a.used >= unloadAfter {
				a.forget()
			}
			return !a.gone
		})
		a.lookAround()
	}
	a.used = as.h.Now
	return a
}

func (a *account) key() host.Key { return host.TableAccount.Key(a.shard.ID).Name(a.id) }

func (a *account) forget() {
	a.gone, a.bytes = true, a.bytes-a.Account.Size()
	delete(a.loaded, a.id)
}

func (a *account) changed() {
	a.feeds.Touch(a.shard, feed.Item{Account: true, Name: a.id}, &a.FeedAt)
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
		if a.gone {
			continue
		}
		data := codec.Encode(&a.state)
		as.h.Disk.Put(a.key(), data)
		a.state = state{} // decoded again, so that it keeps no frame alive
		host.MustDecode(data, &a.state)
	}
	as.dirty = nil
}

// State returns all that this replica holds of an account in its feed.
func (as *Accounts) State(s *host.Replica, id format.Hash) wire.AccountState {
	if a := as.loaded[id]; a != nil {
		return a.AccountState
	}
	var stored state
	as.h.Disk.Load(host.TableAccount.Key(s.ID).Name(id), &stored)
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
	joined, grew := make(wire.Cut, len(other)), false
	same = true
	for i := range other {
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
