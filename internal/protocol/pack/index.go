package pack

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// One sender with a wrong clock widens the span of a whole block. So an extent of several blocks has an
// index, which lists the ranks of its ids in order. Ranks can be alike, so only the block has the last word.

const pageEntries = 2048

// An entry says that a block of the extent consumed an id of this rank.
type entry struct {
	rank  Rank
	block uint32
}

// An indexPage is entries in the order of their ranks.
type indexPage []entry

// Code implements codec.Value.
func (p *indexPage) Code(c *codec.Coder) {
	var last Rank
	codec.Each(c, (*[]entry)(p), pageEntries, func(c *codec.Coder, e *entry) {
		rise := e.rank - last
		codec.Uint(c, &rise)
		codec.Uint(c, &e.block)
		last += rise
		e.rank = last
	})
}

func (p indexPage) span() span {
	if len(p) == 0 {
		return span{}
	}
	return span{p[0].rank, p[len(p)-1].rank + 1}
}

// indexOf returns the entries of an extent's blocks.
func indexOf(blocks []*Block) (all indexPage) {
	for i, b := range blocks {
		for _, t := range b.Transitions {
			for _, id := range t.Consumed {
				all = append(all, entry{RankOf(id), uint32(i)})
			}
		}
	}
	slices.SortFunc(all, func(a, b entry) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.block, b.block)) })
	return all
}
