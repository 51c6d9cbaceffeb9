package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Every note asks whether its mailbox is closed, so the few chains that are have a list of their own, which stays in memory.

// Closed reports whether this replica knows that a chain has the closing claim.
func (cs *Chains) Closed(name format.Address) bool { return len(cs.closed) > 0 && cs.closed[name] }

// ResumeClosed reads the list, and tells OnClosed of each.
func (cs *Chains) ResumeClosed() {
	for s := range cs.h.Shards {
		cs.h.Disk.ScanAll(host.TableClosed.Key(s.ID), func(key, _ []byte) {
			cs.closed[host.FirstName(key)] = true
			cs.OnClosed(host.FirstName(key))
		})
	}
}

// listIfClosed takes a chain's claim.
func (cs *Chains) listIfClosed(name format.Address, claim format.Claim) {
	if claim == format.Closing && !cs.closed[name] {
		cs.closed[name] = true
		cs.h.Disk.Save(cs.key(host.TableClosed, name), new(host.Count))
		cs.OnClosed(name)
	}
}

// Standing returns what anyone may know of a chain, as far as this replica has it.
func (cs *Chains) Standing(name format.Address) *wire.Standing {
	var last head
	if c := cs.loaded[name]; c != nil {
		last = *c.committedHead()
	} else if number := cs.Committed(name); number > 0 {
		last = headOf(cs.loadBare(name, number))
	}
	return &wire.Standing{Account: last.account, Closed: cs.Closed(name), Leaving: last.leaving}
}
