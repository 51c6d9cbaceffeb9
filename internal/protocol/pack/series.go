package pack

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// A Series is extents of one chain, the latest first, with no gap between them. They may overlap.
type Series []Extent

// SeriesFor picks from some extents the latest that holds anything which the forest has lost, and those that lead up to it.
// It leaves out any that goes past the committed number, since an extent answers for all its ids.
func (f Forest) SeriesFor(extents []Extent, committed uint64) (series Series) {
	lost := Forest(slices.DeleteFunc(slices.Clone(f), func(r Ref) bool { return !r.Lost }))
	slices.SortStableFunc(extents, func(a, b Extent) int { return cmp.Or(cmp.Compare(b.Last, a.Last), cmp.Compare(a.First, b.First)) })
	below := committed + 1
	for _, e := range extents {
		if len(series) > 0 && e.Last+1 < below {
			break
		}
		if hole := lost.Owed(e.First - 1); e.Last <= committed && e.First < below && hole != nil && hole.First <= min(e.Last, below-1) {
			series, below = append(series, e), e.First
		}
	}
	return series
}

// Linked returns as much of a series as leads by hashes to the chain's true hash at the series' end.
// A certificate alone is not enough: a recovery may have lost that transition, and another has its number since.
func (r *Reading) Linked(s Series, hash format.Hash) (Series, error) {
	for i, e := range s {
		if i > 0 && e.Last >= s[i-1].First {
			b, err := r.Block(Forest{s[i-1].Ref}, e.Last)
			if err != nil {
				return nil, err
			}
			hash = b.Transitions[0].Hash(r.net)
		}
		if e.Hash != hash {
			return s[:i], nil
		}
		hash = e.Previous
	}
	return s, nil
}

// Filled returns the forest with a series in place of whatever that covers of the lost Refs.
func (f Forest) Filled(s Series) (filled Forest) {
	for _, ref := range f {
		for i := len(s) - 1; i >= 0 && ref.Lost; i-- {
			part := s[i].Ref
			part.First, part.Last = max(part.First, ref.First), min(part.Last, ref.Last)
			if part.First > part.Last {
				continue
			}
			if before := ref; before.First < part.First {
				before.Last = part.First - 1
				filled = append(filled, before)
			}
			filled, ref.First = append(filled, part), part.Last+1
		}
		if ref.First <= ref.Last {
			filled = append(filled, ref)
		}
	}
	return filled
}
