package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A head is what a transition settles for those that follow it. A wallet's is
// zero, which its chain's record says, so that extending it reads no transition.
type head struct {
	account format.Hash
	marks   []uint64
	custody format.Custody
	roster  format.RosterPlace
	leaving *format.Leaving
	final   bool
}

// plainHead is the head of an empty log too. It is shared, and never changed.
var plainHead head

func headOf(t *format.Transition) head {
	public := t.Public()
	return head{t.Account, t.Marks, public.Custody, public.Roster, public.Leaving, public.Final && t.Account != format.Hash{}}
}

func (h *head) plain() bool {
	return h.account == format.Hash{} && len(h.marks) == 0 && h.custody == format.Custody{} && h.roster == format.RosterPlace{} && h.leaving == nil
}

// last returns the head of the whole log.
func (c *chain) last() head {
	if len(c.tail) > 0 {
		return headOf(c.tail[len(c.tail)-1].Transition)
	}
	return *c.committedHead()
}

func (c *chain) committedHead() *head {
	if c.committed() == 0 || c.Plain {
		return &plainHead
	}
	if c.head == nil {
		c.keepHead(headOf(c.loadBare(c.name, c.committed())))
	}
	return c.head
}

// setHead takes the last transition of a commit.
func (c *chain) setHead(t *format.Transition) {
	h := headOf(t)
	c.Plain = h.plain()
	if !c.Plain {
		c.keepHead(h)
	} else if t.Number > 1 && t.Public().Snapshot == t.Number { // the store no longer needs what came before
		c.Cold.Untidy = true
	}
}

func (c *chain) keepHead(h head) {
	if c.head == nil {
		c.head = new(head)
	}
	*c.head = h
	c.listIfLeaving(c.name, c.head)
}

// binding returns the account that the log is bound to, in the version that it follows, or nil.
func (c *chain) binding() *format.Account {
	if c.account == nil {
		if last := c.last(); last.account != (format.Hash{}) {
			c.account = c.loadBare(c.name, max(last.roster.Number, 1)).Binding
		}
	}
	return c.account
}

// Outlived reports whether a wallet's snapshot has passed a transition that is not archived.
func (cs *Chains) Outlived(s *host.Replica, name format.Address) bool {
	c := cs.get(s, name)
	return c.Plain && c.committed() > c.Cold.Archived+1 && c.firstNeeded(cs.h.Tiers.Pinned) > c.Cold.Archived+1
}
