package pack

import (
	"bytes"
	"encoding/hex"
	"maps"
	"path"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A pack has no table of contents. But its pieces end by themselves and its blocks prove themselves, so it can be read with no store.

// An Extent is what one pack holds of one chain.
type Extent struct {
	Ref
	Previous, Hash format.Hash // of the transition before the first, and of the last
}

// Packs lists all that the archive holds, in order.
func (a *Archive) Packs() (packs []Pack, err error) {
	for first := range 1 << 8 {
		sizes, err := a.bucket.List(a.folder(byte(first)))
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(maps.Keys(sizes)) {
			id, _ := hex.DecodeString(strings.TrimSuffix(path.Base(name), ".pack"))
			if len(id) == len(ID{}) && a.Name(ID(id)) == name && sizes[name] > headBytes {
				packs = append(packs, Pack{ID(id), sizes[name]})
			}
		}
	}
	return packs, nil
}

// Extents returns those of a whole pack, by chain.
func (a *Archive) Extents(p Pack, data []byte) map[format.Address]Extent {
	extents := map[format.Address]Extent{}
	for at := headBytes; at < uint64(len(data)); {
		refs, blocks := a.blocksAt(data, at)
		if len(blocks) == 0 { // a node above the last extent
			rest, err := codec.DecodePrefix(data[at:], new(Forest))
			if err != nil {
				break
			}
			at = uint64(len(data) - len(rest))
			continue
		}
		last := refs[len(refs)-1]
		w := writer{start: last.Offset + last.Size}
		ref := w.addIndex(refs, blocks)
		if !bytes.HasPrefix(data[w.start:], w.data) {
			break
		}
		ref.Pack, at = p.ID, w.start+uint64(len(w.data))
		end := &blocks[len(blocks)-1].Certificate
		extents[end.Partition] = Extent{ref, blocks[0].Transitions[0].Previous, end.Hash}
	}
	return extents
}

// blocksAt returns the blocks of one chain that lie in a row from an offset on.
func (a *Archive) blocksAt(data []byte, at uint64) (refs Forest, blocks []*Block) {
	for {
		rest, err := codec.DecodePrefix(data[at:], new(Block))
		if err != nil {
			return refs, blocks
		}
		piece := data[at : len(data)-len(rest)]
		b, err := decodeBlock(a.net, piece)
		if err != nil || len(blocks) > 0 && (b.Certificate.Partition != blocks[0].Certificate.Partition || b.First() != refs.Last()+1) {
			return refs, blocks
		}
		refs = append(refs, Ref{Place: placeOf(piece, at), First: b.First(), Last: b.Certificate.Number, kind: blockKind})
		blocks, at = append(blocks, b), at+uint64(len(piece))
	}
}
