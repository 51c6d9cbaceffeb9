package fold

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// To fold or to load an account costs every operator work for each of its leaves, and anyone with a token can found
// wide ones. Roots may lag, so that work is paced. Each account waits in proportion to its own width.
const (
	foldRate = 10 << 10 // leaves a second, shared by the accounts that are behind
	loadRate = 2 << 10  // leaves a second, of the accounts that commits have this node load

	loadCredit = 2 * time.Second // by which those may run ahead of their rate
	freeLeaves = 16              // of each load, which the call's own price covers
	leafCopy   = 32 << 10        // bytes that a reader's token is charged, for each further leaf that it has the node look at
)

// rivals is the accounts that share foldRate.
type rivals struct{ accounts, leaves int }

// loads is the accounts that have commits to fold, and wait for their turn in memory.
type loads struct {
	paidOff time.Duration // when the loads so far have had their time
	due     []format.Hash
	isDue   map[format.Hash]bool
}

// compete counts the account among the rivals, or takes it out.
func (a *account) compete(competing bool) {
	if a.counted > 0 {
		a.rivals = rivals{a.rivals.accounts - 1, a.rivals.leaves - a.counted}
	}
	a.counted = 0
	if competing {
		a.counted = len(a.Cut)
		a.rivals = rivals{a.rivals.accounts + 1, a.rivals.leaves + a.counted}
	}
}

// pause is the least time between the account's folds. That is what an equal share allows, or what a root of each rival takes, if that is less.
func (a *account) pause() time.Duration {
	leaves := min(len(a.Cut)*a.rivals.accounts, a.rivals.leaves)
	return max(foldEvery, 2*a.givesWay(), time.Duration(leaves)*time.Second/foldRate)
}

// turn is how long each operator leaves the account's next root to the one before it.
func (a *account) turn() time.Duration {
	return turnLength*time.Duration(1+len(a.Cut)/256) + a.givesWay()
}

// givesWay is how much longer each step of a fold waits while a laggard sets the pace of writes. At full speed, proposals would take a fifth of its line.
func (a *account) givesWay() time.Duration {
	if a.h.Lagging() || a.h.NeedsLaggard(a.shard) {
		return time.Second / 2
	}
	return 0
}

func (as *Accounts) mayLoad() bool { return as.paidOff-as.h.Now <= loadCredit }

// getPaced is get that counts a load against the pace.
func (as *Accounts) getPaced(s *host.Replica, id format.Hash, descriptor *format.Account) *account {
	loaded := as.loaded[id] != nil
	a := as.get(s, id, descriptor)
	if a != nil && !loaded {
		as.paidOff = max(as.paidOff, as.h.Now) + time.Duration(max(len(a.Cut)-freeLeaves, 0))*time.Second/loadRate
	}
	return a
}

// postpones reports whether an account that has a new commit must wait to be loaded, and then sees to that.
// The commit need not be remembered, since a load looks for all that the account has missed.
func (as *Accounts) postpones(s *host.Replica, id format.Hash, descriptor *format.Account) bool {
	if as.loaded[id] != nil || s.Erased() || as.mayLoad() || descriptor != nil && len(descriptor.Partitions) <= freeLeaves {
		return false
	}
	if key := host.TableAccount.Key(s.ID).Name(id); descriptor != nil && as.h.Disk.Get(key) == nil {
		as.h.Disk.Save(key, &state{AccountState: wire.AccountState{Account: *descriptor, Cut: make(wire.Cut, len(descriptor.Partitions))}})
	}
	as.loadLater(id)
	return true
}

func (as *Accounts) loadLater(id format.Hash) {
	if !as.isDue[id] {
		as.isDue[id], as.due = true, append(as.due, id)
		if len(as.due) == 1 {
			as.h.Repeat(turnLength, as.loadDue)
		}
	}
}

func (as *Accounts) loadDue() (again bool) {
	for ; len(as.due) > 0 && as.mayLoad(); as.due = as.due[1:] {
		id := as.due[0]
		delete(as.isDue, id)
		if s := as.h.ShardOf(id); s != nil && as.loaded[id] == nil {
			as.getPaced(s, id, nil)
		}
	}
	return len(as.due) > 0
}
