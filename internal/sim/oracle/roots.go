package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

type accountTruth struct {
	*format.Account
	id        format.Hash
	published []*format.Root // by height
	read      uint64         // the highest that a read has returned
}

func (o *Oracle) account(descriptor *format.Account) *accountTruth {
	id := descriptor.ID(o.net)
	if o.accounts[id] == nil {
		o.accounts[id] = &accountTruth{Account: descriptor, id: id}
		o.accountList = append(o.accountList, o.accounts[id])
	}
	o.accounts[id].Account = o.accounts[id].Newer(descriptor)
	return o.accounts[id]
}

// below reports whether a is no further than b in any partition.
func below(a, b *format.Root) bool {
	for i, leaf := range a.Leaves {
		if leaf.Number > b.Number(i) {
			return false
		}
	}
	return true
}

// publish checks a root that a node shows as published.
func (o *Oracle) publish(a *accountTruth, root *format.Root) {
	i, seen := slices.BinarySearchFunc(a.published, root.Height(), func(r *format.Root, height uint64) int { return int(r.Height()) - int(height) })
	if seen && slices.Equal(a.published[i].Leaves, root.Leaves) {
		return
	}
	if err := root.Verify(o.net, a.Account); err != nil {
		Fail("bad root", "%v", err)
	}
	if seen || i > 0 && !below(a.published[i-1], root) || i < len(a.published) && !below(root, a.published[i]) {
		Fail("roots diverge", "the root of height %d is not in one chain with the others", root.Height())
	}
	a.published = slices.Insert(a.published, i, root)
	for _, leaf := range root.Leaves {
		if leaf.Number > 0 {
			o.checkLeaf(a, root, leaf)
		}
	}
}

func (o *Oracle) checkLeaf(a *accountTruth, root *format.Root, leaf format.Leaf) {
	t := o.Committed(leaf.Partition, leaf.Number)
	if t == nil || t.Leaf(o.net) != leaf || t.Account != a.id {
		Fail("uncommitted leaf", "a root folds transition %d of %s", leaf.Number, Short(leaf.Partition))
	}
	needs := o.chain(leaf.Partition).log[leaf.Number-1].needs
	for i, other := range a.Partitions {
		if needs[other] > root.Number(i) {
			Fail("inconsistent cut", "a root folds %d of %s, which consumed from %d of %s, and only %d of that",
				leaf.Number, Short(leaf.Partition), needs[other], Short(other), root.Number(i))
		}
	}
}
