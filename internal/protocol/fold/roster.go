package fold

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Amendments only add leaves, each starting at number 0. So a cut of an earlier version is a cut of every
// later one, and a root leaves out the empty leaves at its end. Replicas that know different
// versions therefore sign the same root for the same cut, and roots stay one chain.

// Amended takes the news that this replica has committed an amendment.
func (as *Accounts) Amended(id format.Hash) {
	if a := as.loaded[id]; a != nil {
		a.lookAround()
	}
}

// adopt moves on to a version of the account if that is later, and reports whether it was. It may be nil.
func (a *account) adopt(descriptor *format.Account) bool {
	if descriptor.Version() <= a.Account.Version() {
		return false
	}
	added := len(descriptor.Partitions) - len(a.Cut)
	a.Account = *descriptor
	a.Cut = slices.Concat(a.Cut, make(wire.Cut, added))
	a.heads = slices.Concat(a.heads, make([]uint64, added))
	a.gathered, a.missing = nil, nil
	a.changed()
	return true
}
