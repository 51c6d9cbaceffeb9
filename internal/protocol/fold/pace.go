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
	foldRate = 10 << 10 // leaves a second, in equal parts for the accounts that are behind
	loadRate = 2 << 10  // leaves a second, of the accounts that this node's commits and readers have it load

	freeLeaves = 16  // of each load, which the call's own price covers
	wideLeaves = 128 // past which a reader waits for loads too

	// How far loads may run ahead of their rate. A reader waits for its root, so it comes before those that nobody has asked for.
	commitCredit = 2 * time.Second
	readCredit   = 2 * commitCredit
)

// loads is the accounts that have commits to fold, and wait for their turn in memory.
type loads struct {
	paidOff time.Duration // when the loads so far have had their time
	due     []format.Hash
	isDue   map[format.Hash]bool
}

// pause is the least time between the account's roots.
func (a *account) pause() time.Duration {
	return max(foldEvery, time.Duration(len(a.Cut)*a.behindCount)*time.Second/foldRate)
}

// turn is how long each operator leaves the account's next root to the one before it.
func (a *account) turn() time.Duration {
	return turnLength * time.Duration(1+len(a.Cut)/(2*wideLeaves))
}

// loadWait is how long it is until the next load may begin.
func (as *Accounts) loadWait(credit time.Duration) time.Duration {
	return max(as.paidOff-as.h.Now-credit, 0)
}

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
	if as.loaded[id] != nil || s.Erased() || as.loadWait(commitCredit) == 0 || descriptor != nil && len(descriptor.Partitions) <= freeLeaves {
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
	for ; len(as.due) > 0 && as.loadWait(commitCredit) == 0; as.due = as.due[1:] {
		id := as.due[0]
		delete(as.isDue, id)
		if s := as.h.ShardOf(id); s != nil && as.loaded[id] == nil {
			as.getPaced(s, id, nil)
		}
	}
	return len(as.due) > 0
}
