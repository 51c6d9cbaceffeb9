package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const (
	magic     = "noterelay pack 1"
	headBytes = uint64(len(magic) + 8)
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Part is what a pack is to hold of one chain. Its blocks go on from the forest's end, or from anywhere in a lost Ref.
type Part struct {
	Chain  format.Address
	Forest Forest
	Blocks []*Block
}

// Write stores a pack and reads it back. It returns each part's new forest.
// The nonce gives the pack a new name, in case an earlier one with the same parts is damaged.
func (a *Archive) Write(parts []Part, nonce uint64) (Pack, []Forest, error) {
	w := writer{net: a.net, data: append(make([]byte, 0, roomFor(parts)), magic...)}
	w.data = binary.BigEndian.AppendUint64(w.data, nonce)
	forests := make([]Forest, len(parts))
	for i, part := range parts {
		var err error
		forests[i], err = w.addPart(part)
		if err != nil {
			return Pack{}, nil, fmt.Errorf("the history of %v: %w", part.Chain, err)
		}
	}
	p := Pack{idOf(w.data), uint64(len(w.data))}
	for _, f := range forests {
		resolve(f, p.ID)
	}
	err := a.Claim()
	if err == nil {
		err = a.create(a.Name(p.ID), w.data)
	}
	if err == nil {
		err = a.Verify(p)
	}
	return p, forests, err
}

// roomFor is about the size of a pack, and mostly more. To grow into it would copy a pack five times.
func roomFor(parts []Part) int {
	const certificateBytes = 1 << 10
	bytes := int(headBytes)
	for _, part := range parts {
		for _, b := range part.Blocks {
			bytes += b.Size() + certificateBytes
		}
	}
	return bytes
}

type writer struct {
	net   *format.Network
	start uint64 // of data, in the pack
	data  []byte
}

func (w *writer) add(piece codec.Value) Place {
	start := len(w.data)
	w.data = codec.Append(w.data, piece)
	return placeOf(w.data[start:], w.start+uint64(start))
}

func placeOf(piece []byte, offset uint64) Place {
	return Place{Offset: offset, Size: uint64(len(piece)), Checksum: crc32.Checksum(piece, castagnoli)}
}

func (w *writer) addPart(part Part) (Forest, error) {
	extent, err := w.addExtent(part)
	if err != nil {
		return nil, err
	}
	f := part.Forest.with(extent)
	if f == nil {
		return nil, errors.New("its new extent does not join the others")
	}
	for i := f.run(); i >= 0; i = f.run() {
		upper := w.addNode(upperKind, f[i:i+fanIn])
		upper.level = f[i].level + 1
		f = slices.Replace(f, i, i+fanIn, upper)
	}
	return f, nil
}

func (w *writer) addExtent(part Part) (Ref, error) {
	var refs Forest
	for i, b := range part.Blocks {
		ref := Ref{Place: w.add(b), First: b.First(), Last: b.Certificate.Number, kind: blockKind}
		// The store's copy is about to go, so this one must be known to give the same transitions back.
		again, err := decodeBlock(w.net, w.data[ref.Offset:])
		if err != nil {
			return Ref{}, err
		}
		if again.Certificate.Partition != part.Chain || again.First() != ref.First || i > 0 && ref.First != refs.Last()+1 {
			return Ref{}, errors.New("its blocks are not in a row")
		}
		refs = append(refs, ref)
	}
	return w.addIndex(refs, part.Blocks), nil
}

// addIndex ends an extent.
func (w *writer) addIndex(refs Forest, blocks []*Block) Ref {
	index := indexOf(blocks)
	if len(refs) == 1 {
		refs[0].ids = index.span()
		return refs[0]
	}
	for page := range slices.Chunk(index, pageEntries) {
		refs = append(refs, Ref{Place: w.add(&page), ids: page.span(), kind: indexKind})
	}
	return w.addNode(extentKind, refs)
}

func (w *writer) addNode(kind kind, children Forest) Ref {
	node := Ref{Place: w.add(&children), First: children[0].First, kind: kind}
	for _, child := range children {
		node.Last, node.ids = max(node.Last, child.Last), node.ids.with(child.ids)
	}
	return node
}
