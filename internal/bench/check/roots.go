package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

// A root is one read of a root.
type root struct {
	*history.RootRead
	height uint64
}

func (r root) String() string {
	return fmt.Sprintf("the root of height %d (read from %v to %v)", r.height, r.Start, r.End)
}

// extends reports whether r is at least older in every partition.
func (r root) extends(older root) bool {
	return slices.EqualFunc(r.Leaves, older.Leaves, func(l, m history.Leaf) bool {
		return l == m || l.Partition == m.Partition && l.Number > m.Number
	})
}

func (c *checker) checkRoots() {
	accounts := map[history.Hash][]root{}
	for read := range c.rec.Roots.All() {
		r := root{RootRead: read}
		for _, l := range read.Leaves {
			r.height += l.Number
		}
		accounts[read.Account] = append(accounts[read.Account], r)
	}
	for _, reads := range accounts {
		c.checkRealTime(reads)
		c.checkCuts(c.chainOfRoots(reads))
	}
}

// chainOfRoots returns the distinct roots, lowest first, without those that break the chain.
func (c *checker) chainOfRoots(reads []root) (roots []root) {
	slices.SortFunc(reads, func(r, s root) int { return cmp.Or(cmp.Compare(r.height, s.height), cmp.Compare(r.End, s.End)) })
	last := reads[0]
	for i, r := range reads {
		if i > 0 && slices.Equal(r.Leaves, reads[i-1].Leaves) {
			continue
		}
		c.report.Checked.Roots++
		sound := c.checkLeaves(r)
		if !r.extends(last) {
			c.violate(RootFork, "%v does not extend %v", r, last)
		} else {
			last = r
			if sound {
				roots = append(roots, r)
			}
		}
	}
	return roots
}

func (c *checker) checkLeaves(r root) (sound bool) {
	sound = true
	for _, leaf := range r.Leaves {
		if flaw := c.flawOf(leaf, r.End); flaw != "" {
			c.violate(UncommittedLeaf, "%v folds %v, %s", r, leaf.Step, flaw)
			sound = false
		}
	}
	return sound
}

func (c *checker) flawOf(leaf history.Leaf, readAt history.Time) string {
	l, t := c.chain(leaf.Partition).links[leaf.Number], c.signed[leaf.Step]
	switch {
	case leaf == history.Leaf{Step: history.Step{Partition: leaf.Partition}}:
		return ""
	case leaf.Number == 0 || c.fateOf(leaf.Step) == beaten || t != nil && t.fate == refused:
		return "which never committed"
	case l != nil && l.header != nil && l.header.SubRoot != leaf.SubRoot:
		return "with another sub-root than was committed"
	case t != nil && c.before(readAt, t.At):
		return "before it was signed"
	}
	return ""
}

// checkRealTime compares heights, which order the roots as long as they form one chain.
func (c *checker) checkRealTime(reads []root) {
	readers := map[uint64][]root{}
	for _, r := range reads {
		readers[r.Reader] = append(readers[r.Reader], r)
	}
	missed := map[root]root{}
	findStale(reads, c.rec.Skew, missed)
	for _, own := range readers {
		findStale(own, 0, missed)
	}
	for stale, higher := range missed {
		c.violate(RootWentBack, "%v came after %v", stale, higher)
	}
}

// findStale maps each read that is lower than one that ended before it began to that one.
func findStale(reads []root, skew time.Duration, missed map[root]root) {
	ended := slices.SortedFunc(slices.Values(reads), func(r, s root) int { return cmp.Compare(r.End, s.End) })
	slices.SortFunc(reads, func(r, s root) int { return cmp.Compare(r.Start, s.Start) })
	var highest root
	for _, r := range reads {
		for ; len(ended) > 0 && ended[0].End.Add(skew) < r.Start; ended = ended[1:] {
			if ended[0].height > highest.height {
				highest = ended[0]
			}
		}
		if r.height < highest.height {
			missed[r] = highest
		}
	}
}
