package fold

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Anyone with a token can make accounts, so those in memory have a budget. An account that has
// left it loses nothing: its next commit or read loads it again, and it then looks for what it missed.
const (
	unloadAfter   = time.Minute
	crowdedMemory = 32 << 20 // past this, readers cannot add blank accounts
	maxMemory     = 48 << 20 // past this, the least recently used leave

	accountBytes = 2 << 10
	leafBytes    = 1 << 10 // for each partition
	headerBytes  = 1 << 10 // with its certificate, and without its marks
)

// weigh brings the account's share of the memory up to date.
func (a *account) weigh() {
	bytes := accountBytes + leafBytes*len(a.Cut)
	for _, leaf := range a.Cut {
		bytes += len(leaf.Headers) * (headerBytes + 8*len(a.Cut))
	}
	a.memory += bytes - a.bytes
	a.bytes = bytes
}

// evict unloads accounts while they take too much memory. The one that was used last always stays.
func (as *Accounts) evict() {
	if as.memory <= as.h.Scale(maxMemory) {
		return
	}
	oldestFirst := slices.SortedFunc(maps.Values(as.loaded), func(a, b *account) int {
		return cmp.Or(cmp.Compare(a.used, b.used), slices.Compare(a.id[:], b.id[:]))
	})
	for _, a := range oldestFirst[:len(oldestFirst)-1] {
		if !a.unsaved && as.memory > as.h.Scale(maxMemory)*7/8 { // well under the limit, so that sorting is rare
			if a.ticking && a.hasCommits() {
				as.loadLater(a.id)
			}
			a.forget()
		}
	}
}

// hasCommits reports whether any of the account's chains is known to have begun.
func (a *account) hasCommits() bool {
	return slices.ContainsFunc(a.heads, func(head uint64) bool { return head > 0 })
}

func (a *account) stayLoaded() bool {
	if !a.gone && !a.unsaved && !a.ticking && a.h.Now-a.used >= unloadAfter {
		a.forget()
	}
	return !a.gone
}

// forget unloads the account. Timers still point to it, so it also lets go of its contents.
func (a *account) forget() {
	a.gone = true
	a.compete(false)
	a.memory -= a.bytes
	a.state, a.proposer, a.onDisk = state{}, proposer{}, nil
	delete(a.loaded, a.id)
}

// Memory is about how many bytes the loaded accounts take.
func (as *Accounts) Memory() int { return as.memory }
