package ledger

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// RemovedKey holds Removed. It is apart from the policy, which earlier releases must still decode.
// It names the signer, so that a replacement key inherits nothing from a thief.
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

// IsEmpty reports whether nothing was removed. So it is for nil.
func (r *Removed) IsEmpty() bool { return r == nil || !r.Anyone && len(r.Senders) == 0 }

// Equal reports whether r and s list the same, in the same order. Either may be nil.
func (r *Removed) Equal(s *Removed) bool {
	if r == nil || s == nil {
		return r.IsEmpty() && s.IsEmpty()
	}
	return r.Anyone == s.Anyone && slices.Equal(r.Senders, s.Senders)
}
