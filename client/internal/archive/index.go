package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Each archive adds a run to the index, and fanIn runs of one level are merged into one of the next.
// So both the copies of an entry and the reads of a search grow with the logarithm of the chain's length.
const (
	fanIn       = 4
	maxRuns     = 256
	pageEntries = 2048 // on average

	cachedPages = 2048
	searchers   = 64
)

// An Entry says that a transition wrote a lasting record. Hashes must be evenly spread, and may collide.
type Entry struct{ Hash, Number uint64 }

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	var hash [8]byte
	binary.BigEndian.PutUint64(hash[:], e.Hash)
	c.Fixed(hash[:])
	if c.Decoding() {
		e.Hash = binary.BigEndian.Uint64(hash[:])
	}
	codec.Uint(c, &e.Number)
}

func byHash(a, b Entry) int { return cmp.Compare(a.Hash, b.Hash) }

// entries are in the order of their hashes.
type entries []Entry

func (e *entries) Code(c *codec.Coder) { codec.List(c, (*[]Entry)(e), format.MaxChange) }

// A Run is a file of entries. Each page has an equal range of the hashes, so finding one takes no list of them.
type Run struct {
	File
	Level uint8
}

// Code implements codec.Value.
func (r *Run) Code(c *codec.Coder) {
	r.File.Code(c)
	codec.Uint(c, &r.Level)
}

func pageOfHash(hash, pages uint64) uint64 {
	page, _ := bits.Mul64(hash, pages)
	return page
}

// extendIndex returns the runs with more entries.
func extendIndex(ctx context.Context, shelf Shelf, runs []Run, added entries) ([]Run, error) {
	if len(added) == 0 {
		return runs, nil
	}
	slices.SortFunc(added, byHash)
	inputs := []*cursor{{ahead: added}}
	pages, level := uint64(len(added)+pageEntries-1)/pageEntries, uint8(0)
	for first := len(runs) - (fanIn - 1); first >= 0 && runs[first].Level == level; first -= fanIn - 1 {
		for _, run := range runs[first:] {
			inputs = append(inputs, &cursor{file: run.File})
			pages += run.Pages
		}
		runs = runs[:first]
		level++
	}
	out := newFile(ctx, shelf)
	mergeErr := merge(ctx, out, pages, inputs)
	file, err := out.close()
	return append(slices.Clone(runs), Run{file, level}), cmp.Or(err, mergeErr)
}

func merge(ctx context.Context, out *fileWriter, pages uint64, inputs []*cursor) error {
	for number := range pages {
		var page entries
		for _, in := range inputs {
			taken, err := in.takeWhile(ctx, out.shelf, func(e Entry) bool { return pageOfHash(e.Hash, pages) == number })
			if err != nil {
				return err
			}
			page = append(page, taken...)
		}
		slices.SortFunc(page, byHash)
		if err := out.add(&page); err != nil {
			return err
		}
	}
	return nil
}

// A cursor reads a run from its start.
type cursor struct {
	file  File
	next  uint64 // page
	ahead entries
}

func (c *cursor) takeWhile(ctx context.Context, shelf Shelf, wanted func(Entry) bool) (taken entries, err error) {
	for err == nil {
		for ; len(c.ahead) > 0 && wanted(c.ahead[0]); c.ahead = c.ahead[1:] {
			taken = append(taken, c.ahead[0])
		}
		if len(c.ahead) > 0 || c.next >= c.file.Pages {
			break
		}
		c.ahead, err = readPart[entries](ctx, shelf, c.file, c.next)
		c.next += PartPages
	}
	return taken, err
}

// A Finder searches an archive's index. It is safe for concurrent use.
type Finder struct {
	shelf Shelf
	runs  []Run
	pages *lru.Cache[string, entries]
}

// NewFinder returns the Finder of an archive.
func NewFinder(shelf Shelf, m *Manifest) *Finder {
	pages, _ := lru.New[string, entries](cachedPages) // fails only for a size below 1
	return &Finder{shelf, m.Index, pages}
}

// Find returns the transitions that have an entry with any of the hashes, in order.
func (f *Finder) Find(ctx context.Context, hashes []uint64) (numbers []uint64, err error) {
	wanted := map[string][]uint64{}
	for _, run := range f.runs {
		for _, hash := range hashes {
			name := run.pageName(pageOfHash(hash, run.Pages))
			wanted[name] = append(wanted[name], hash)
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(searchers)
	for name, hashes := range wanted {
		group.Go(func() error {
			found, err := f.search(ctx, name, hashes)
			mu.Lock()
			defer mu.Unlock()
			numbers = append(numbers, found...)
			return err
		})
	}
	err = group.Wait()
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

func (f *Finder) search(ctx context.Context, name string, hashes []uint64) (numbers []uint64, err error) {
	page, cached := f.pages.Get(name)
	if !cached {
		if err := f.shelf.Get(ctx, name, &page); err != nil {
			return nil, err
		}
		f.pages.Add(name, page)
	}
	for _, hash := range hashes {
		i, _ := slices.BinarySearchFunc(page, Entry{Hash: hash}, byHash)
		for ; i < len(page) && page[i].Hash == hash; i++ {
			numbers = append(numbers, page[i].Number)
		}
	}
	return numbers, nil
}
