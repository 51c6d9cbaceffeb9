package ledger

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// RemovedKey holds Removed. It names the signer, so that a replacement key inherits nothing from a thief.
func RemovedKey(key format.Key) string {
	signer := key.Signer().Address()
	return "x" + string(signer[:])
}

// MaxRemoved is the most senders in Removed. With a full policy, they still fit a transition on low disks.
const MaxRemoved = 256

// Removed is what was taken out of a Policy on purpose, so that an old copy of a setting does not put it back.
type Removed struct {
	Anyone  bool
	Senders []format.Address // the latest last
}

// Code implements codec.Value.
func (r *Removed) Code(c *codec.Coder) {
	c.Bool(&r.Anyone)
	codec.List(c, &r.Senders, MaxRemoved)
}

// After returns what has been removed once one policy has replaced another. The receiver and before may be nil.
func (r *Removed) After(before, after *Policy) *Removed {
	if before == nil {
		before = new(Policy)
	}
	return r.With(&Removed{Anyone: before.Anyone, Senders: before.Senders}, after)
}

// With returns r and later together, less what a policy lists. Either may be nil.
func (r *Removed) With(later *Removed, listed *Policy) *Removed {
	all := new(Removed)
	for _, part := range []*Removed{r, later} {
		if part == nil {
			continue
		}
		all.Anyone = (all.Anyone || part.Anyone) && !listed.Anyone
		for _, sender := range part.Senders {
			if !slices.Contains(listed.Senders, sender) && !slices.Contains(all.Senders, sender) {
				all.Senders = append(all.Senders, sender)
			}
		}
	}
	all.Senders = all.Senders[max(0, len(all.Senders)-MaxRemoved):]
	return all
}

// IsEmpty reports whether nothing was removed. So it is for nil.
func (r *Removed) IsEmpty() bool { return r == nil || !r.Anyone && len(r.Senders) == 0 }

// Equal reports whether r and s list the same, in the same order. Either may be nil.
func (r *Removed) Equal(s *Removed) bool {
	if r == nil || s == nil {
		return r.IsEmpty() && s.IsEmpty()
	}
	return r.Anyone == s.Anyone && slices.Equal(r.Senders, s.Senders)
}
