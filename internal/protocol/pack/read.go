package pack

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Reading is one errand's reads of an archive.
type Reading struct {
	*Archive
	Reads, Bytes int // so far
}

func (r *Reading) piece(at Place) ([]byte, error) {
	data, err := r.read(at.Pack, at.Offset, at.Size)
	r.Reads, r.Bytes = r.Reads+1, r.Bytes+len(data)
	if err == nil && (uint64(len(data)) != at.Size || crc32.Checksum(data, castagnoli) != at.Checksum) {
		return nil, &Fault{at.Pack}
	}
	return data, err
}

func (r *Reading) decode(at Place, v codec.Value) error {
	data, err := r.piece(at)
	if err == nil && codec.Decode(data, v) != nil {
		return &Fault{at.Pack}
	}
	return err
}

// children returns a node's Refs, which must not be changed.
func (r *Reading) children(node Ref) (Forest, error) {
	if node.kind == skippedKind {
		return nil, ErrSkipped
	}
	if refs, found := r.nodes.Get(node.Place); found {
		return refs, nil
	}
	var refs Forest
	if err := r.decode(node.Place, &refs); err != nil {
		return nil, err
	}
	resolve(refs, node.Pack)
	r.nodes.Add(node.Place, refs)
	return refs, nil
}

func (r *Reading) block(ref Ref) (*Block, error) {
	data, err := r.piece(ref.Place)
	if err != nil {
		return nil, err
	}
	b, err := decodeBlock(r.net, data)
	if err != nil {
		return nil, &Fault{ref.Pack}
	}
	return b, nil
}

// Block returns the transitions from a number to the next certificate.
func (r *Reading) Block(refs Forest, number uint64) (b *Block, err error) {
	for err == nil {
		i := slices.IndexFunc(refs, func(ref Ref) bool { return ref.First <= number && number <= ref.Last })
		if i < 0 {
			return nil, fmt.Errorf("transition %d is not in the archive", number)
		}
		if refs[i].kind != blockKind {
			refs, err = r.children(refs[i])
			continue
		}
		b, err = r.block(refs[i])
		if err == nil {
			return b.From(number), nil
		}
	}
	return nil, err
}

// SoundAfter returns where the first undamaged block after a number begins, or 0. It gives up at an error that is not damage.
func (r *Reading) SoundAfter(ref Ref, number uint64) (first uint64, err error) {
	var children Forest
	switch {
	case ref.Last <= number:
	case ref.kind != blockKind:
		children, err = r.children(ref)
	case ref.First > number:
		_, err = r.block(ref)
		if err == nil {
			return ref.First, nil
		}
	}
	for i := 0; i < len(children) && first == 0 && err == nil; i++ {
		first, err = r.SoundAfter(children[i], number)
	}
	if _, damaged := errors.AsType[*Fault](err); damaged {
		return 0, nil
	}
	return first, err
}

// Spent returns those of the ids that the forest's transitions consumed. It fails unless it has read all that could hold one.
func (r *Reading) Spent(f Forest, ids []format.NoteID) (map[format.NoteID]bool, error) {
	s := search{r, map[format.NoteID]bool{}}
	return s.found, s.among(f, slices.SortedFunc(slices.Values(ids), format.NoteID.Compare))
}

type search struct {
	*Reading
	found map[format.NoteID]bool
}

// within returns the sorted ids that a span covers.
func within(ids []format.NoteID, s span) []format.NoteID {
	ids = ids[sort.Search(len(ids), func(i int) bool { return RankOf(ids[i]) >= s.Low }):]
	return ids[:sort.Search(len(ids), func(i int) bool { return RankOf(ids[i]) >= s.End })]
}

func (s search) among(refs Forest, ids []format.NoteID) error {
	named := map[uint32]bool{} // the blocks that an index page gives for any of the ids
	for _, ref := range refs {
		var err error
		switch covered := within(ids, ref.ids); {
		case len(covered) == 0:
		case ref.kind == blockKind:
			err = s.inBlock(ref, covered)
		case ref.kind == indexKind:
			err = s.inIndex(ref, covered, named)
		default:
			var children Forest
			children, err = s.children(ref)
			if err == nil {
				err = s.among(children, covered)
			}
		}
		if err != nil {
			return err
		}
	}
	for i, ref := range refs {
		if !named[uint32(i)] {
			continue
		}
		if err := s.inBlock(ref, ids); err != nil {
			return err
		}
	}
	return nil
}

func (s search) inIndex(ref Ref, ids []format.NoteID, named map[uint32]bool) error {
	var page indexPage
	err := s.decode(ref.Place, &page)
	for _, id := range ids {
		i, _ := slices.BinarySearchFunc(page, RankOf(id), func(e entry, rank Rank) int { return cmp.Compare(e.rank, rank) })
		for ; i < len(page) && page[i].rank == RankOf(id); i++ {
			named[page[i].block] = true
		}
	}
	return err
}

func (s search) inBlock(ref Ref, ids []format.NoteID) error {
	b, err := s.block(ref)
	if err != nil {
		return err
	}
	for _, t := range b.Transitions {
		for _, id := range t.Consumed {
			if _, wanted := slices.BinarySearchFunc(ids, id, format.NoteID.Compare); wanted {
				s.found[id] = true
			}
		}
	}
	return nil
}

// Without returns a forest in which all that depends on some packs is marked as lost, or nil if nothing does.
// It opens the nodes above such a Ref, so that no more is owed than must be.
func (r *Reading) Without(f Forest, gone map[ID]bool) (marked Forest, err error) {
	changed := false
	for _, ref := range f {
		under, err := r.refWithout(ref, gone)
		if err != nil {
			return nil, err
		}
		changed = changed || under != nil
		if under == nil {
			under = Forest{ref}
		}
		marked = append(marked, under...)
	}
	if !changed {
		return nil, nil
	}
	return marked, nil
}

func (r *Reading) refWithout(ref Ref, gone map[ID]bool) (Forest, error) {
	if ref.Lost || !gone[ref.Pack] && ref.kind != upperKind {
		return nil, nil
	}
	if !gone[ref.Pack] {
		children, err := r.children(ref)
		if err == nil {
			return r.Without(children, gone)
		} else if _, fault := errors.AsType[*Fault](err); !fault {
			return nil, err
		}
	}
	ref.Lost = true
	return Forest{ref}, nil
}
