package chain

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A header is stored with its change, so a call of a few bytes can make the loop copy megabytes
// that no reply holds. A token's rate pays for a little of that in each call. For the rest it has an allowance.
// That is the node's: each of its loops is told what the token has used at the others.
const (
	freeCopy   = 64 << 10 // bytes, in one call
	copyRate   = 64 << 20 // bytes a second
	copyCredit = 4 * time.Second
)

type copying struct {
	OnDebit func(token format.TokenID, bytes int) // hears of the charges that this loop makes

	copied  int                              // bytes of stored transitions; only differences count
	paidOff map[format.TokenID]time.Duration // when each token will have its whole allowance again
}

// Metered does a call's work and charges its token, or declines the call if that has used up its allowance.
func (cs *Chains) Metered(caller host.Caller, token format.TokenID, work func()) {
	if problem := cs.Afford(token, work); problem != nil {
		cs.h.ReplyNow(caller, problem)
	}
}

// Afford is Metered that returns why the work was not done, or nil.
func (cs *Chains) Afford(token format.TokenID, work func()) *wire.Problem {
	if wait := cs.paidOff[token] - cs.h.Now - copyCredit; wait > 0 {
		return wire.Busy(wait, "this access token's calls make the node read too much")
	}
	cs.charge(token, work)
	return nil
}

// affordWaking reads the head and the binding of a desk's chain that has been idle, and charges a token for their transitions.
// It returns why not, or nil. So only the first call to such a chain can be told to wait.
func (c *chain) affordWaking(token format.TokenID) *wire.Problem {
	if c.committed() == 0 || c.Plain || c.head != nil && (c.account != nil || c.head.account == format.Hash{}) {
		return nil
	}
	return c.Afford(token, func() {
		c.committedHead()
		c.binding()
	})
}

// AffordRefusing does the same for what Refuses reads of the idle desks that are leaving, if direct notes are for any.
func (cs *Chains) AffordRefusing(token format.TokenID, notes []format.Note) *wire.Problem {
	if len(cs.leaving) == 0 {
		return nil
	}
	for i := range notes {
		n := &notes[i]
		if n.Stamp != nil || !cs.leaving[n.To] {
			continue
		}
		c, s := cs.loaded[n.To], cs.h.ShardOf(n.To)
		if !s.Current() || c != nil && c.head != nil && c.spent != nil {
			continue
		}
		problem := cs.Afford(token, func() { cs.Refuses(s, n) })
		if problem != nil {
			return problem
		}
	}
	return nil
}

// DeclinesOwner is DeniesOwner for a call that nothing else charges.
func (cs *Chains) DeclinesOwner(s *host.Replica, name format.Address, key *format.Custody, token format.TokenID) *wire.Problem {
	if !cs.mayBeReplaced(name, key) {
		return nil
	}
	if problem := cs.get(s, name).affordWaking(token); problem != nil {
		return problem
	}
	return cs.DeniesOwner(s, name, key)
}

// Sent takes the bytes that a reply holds off the charge for the work under way. The client's line paces those.
func (cs *Chains) Sent(bytes int) { cs.copied -= bytes }

// Copied adds to the charge for the work under way, for something that costs as much as copying so many bytes.
func (cs *Chains) Copied(bytes int) { cs.copied += bytes }

func (cs *Chains) charge(token format.TokenID, work func()) {
	before := cs.copied
	work()
	bytes := cs.copied - before - freeCopy
	cs.copied = before // so that work around this is not charged for it again
	if bytes <= 0 {
		return
	}
	cs.Debit(token, bytes)
	if cs.OnDebit != nil {
		cs.OnDebit(token, bytes)
	}
}

// Debit takes some bytes off a token's allowance.
func (cs *Chains) Debit(token format.TokenID, bytes int) {
	paidOff, owes := cs.paidOff[token]
	if cs.paidOff == nil {
		cs.paidOff = map[format.TokenID]time.Duration{}
	}
	cs.paidOff[token] = max(paidOff, cs.h.Now) + time.Duration(bytes)*time.Second/copyRate
	if !owes {
		cs.h.Repeat(copyCredit, func() bool {
			owes := cs.paidOff[token] > cs.h.Now
			if !owes {
				delete(cs.paidOff, token)
			}
			return owes
		})
	}
}
