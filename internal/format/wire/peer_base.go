package wire

import (
	"errors"
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// MaxBaseItems is the most ids that a Base holds, and the most outputs.
const MaxBaseItems = 1 << 16

// A Base is all that still matters of the transitions before a page. With it a replica can take the page, and owe those.
// No certificate covers it, so it is taken on its sender's word.
type Base struct {
	After   uint64             // it is for a replica that has committed this much
	Hot     bool               // its sender has dropped nothing past After to the archive
	Binding *format.Transition // the earlier one that carries the chain's account, if any
	Horizon uint64             // a rank
	Spent   []format.NoteID    // all that were consumed before the page, from that rank on, in order
	Outputs []format.Note      // of the transitions between After and the page, that are not known to be delivered, in order
}

// Code implements codec.Value.
func (b *Base) Code(c *codec.Coder) {
	codec.Uint(c, &b.After)
	c.Bool(&b.Hot)
	codec.Option(c, &b.Binding)
	codec.Uint(c, &b.Horizon)
	codec.List(c, &b.Spent, MaxBaseItems)
	codec.List(c, &b.Outputs, MaxBaseItems)
}

// Size is what a base counts for in a page. It may be nil.
func (b *Base) Size() int {
	if b == nil {
		return 0
	}
	bytes := len(format.NoteID{})*len(b.Spent) + format.SizeOf(b.Outputs)
	if b.Binding != nil {
		bytes += b.Binding.Size()
	}
	return bytes
}

// BindingBefore returns the number of the earlier transition that carries the account which t follows, or 0.
func BindingBefore(t *format.Transition) uint64 {
	if t.Account == (format.Hash{}) || t.Binding != nil {
		return 0
	}
	return max(t.Public().Roster.Number, 1)
}

// check holds a base to the entries of its page, which have been checked.
func (b *Base) check(net *format.Network, entries []*format.Transition) error {
	if len(entries) == 0 || entries[0].Amends() || b.Horizon > math.MaxInt64 {
		return errors.New("a base is not of a page that can have one")
	}
	first := entries[0]
	for i := 1; i < len(b.Spent); i++ {
		if b.Spent[i-1].Compare(b.Spent[i]) >= 0 {
			return errors.New("the ids of a base are out of order")
		}
	}
	var number uint64
	for _, n := range b.Outputs {
		if n.Stamp == nil || n.Stamp.Partition != first.Partition || n.Stamp.Number < number || n.Stamp.Number >= first.Number {
			return errors.New("an output of a base does not carry the stamp of a transition before its page")
		}
		number = n.Stamp.Number
	}
	return errors.Join(b.checkBinding(net, first), format.CheckNotes(net, b.Outputs))
}

func (b *Base) checkBinding(net *format.Network, first *format.Transition) error {
	t, number := b.Binding, BindingBefore(first)
	if t == nil && number == 0 {
		return nil
	}
	if t == nil || t.Binding == nil || t.Partition != first.Partition || t.Number != number || t.Account != first.Account || t.Binding.Version() != first.Public().Roster.Version {
		return errors.New("a base lacks the binding that its page follows")
	}
	return t.CheckCommitted(net)
}
