package format

import (
	"crypto/sha256"
	"math/bits"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Tree is an RFC 6962 Merkle tree over 32-byte leaves, with all its levels.
// Every note has a path, and transparency-dev/merkle allocates for each hash, which
// made it five times slower. The tests hold this code to that library's results.
type Tree struct {
	leaves int
	hashes []Hash // level after level, from the leaves up
}

// NewTree builds the tree over at least one leaf.
func NewTree[L ~[32]byte](leaves []L) Tree {
	hashes := make([]Hash, 0, 2*len(leaves)+height(len(leaves)))
	for _, leaf := range leaves {
		hashes = append(hashes, hashLeaf(leaf))
	}
	for size := len(leaves); size > 1; size = (size + 1) / 2 {
		hashes = appendParents(hashes, hashes[len(hashes)-size:])
	}
	return Tree{len(leaves), hashes}
}

// RootOf returns the root of the Tree over these leaves, and overwrites them.
func RootOf(leaves []Hash) Hash {
	for i := range leaves {
		leaves[i] = hashLeaf(leaves[i])
	}
	for len(leaves) > 1 {
		leaves = appendParents(leaves[:0], leaves)
	}
	return leaves[0]
}

func appendParents(parents, level []Hash) []Hash {
	for ; len(level) > 1; level = level[2:] {
		parents = append(parents, hashPair(&level[0], &level[1]))
	}
	return append(parents, level...) // an odd one moves up unchanged
}

func height(leaves int) int { return bits.Len(uint(leaves - 1)) }

// Root returns the tree's hash.
func (t Tree) Root() Hash { return t.hashes[len(t.hashes)-1] }

// Path returns the proof that leaf i is in the tree.
func (t Tree) Path(i int) Path {
	p, _ := t.PathIn(make([]byte, 0, 32*height(t.leaves)), i)
	return p
}

// PathIn is Path in the spare capacity of room, which it makes for several if there is too little. It returns what is left.
func (t Tree) PathIn(room []byte, i int) (p Path, left []byte) {
	const several = 16
	size := 32 * height(t.leaves)
	if cap(room) < size {
		room = make([]byte, 0, size*min(several, t.leaves-i))
	}
	p = Path{Index: uint32(i), Size: uint32(t.leaves), Siblings: room[:0:size]}
	for level, size := t.hashes, t.leaves; size > 1; level, size = level[size:], (size+1)/2 {
		if i^1 < size {
			p.Siblings = append(p.Siblings, level[i^1][:]...)
		}
		i /= 2
	}
	return p, room[size:size]
}

// A Path leads from one leaf to the root of a Tree.
type Path struct {
	Index, Size uint32
	Siblings    []byte // 32 bytes each, lowest first
}

// Code implements codec.Value.
func (p *Path) Code(c *codec.Coder) {
	codec.Uint(c, &p.Index)
	codec.Uint(c, &p.Size)
	c.Bytes(&p.Siblings, 32*32)
}

// Root returns the root that p leads to from leaf.
func (p *Path) Root(leaf [32]byte) (Hash, error) {
	hash, rest := hashLeaf(leaf), p.Siblings
	for i, size := uint64(p.Index), uint64(p.Size); size > 1; i, size = i/2, (size+1)/2 {
		if i^1 >= size {
			continue
		}
		if len(rest) < len(hash) {
			return Hash{}, errBadPath
		}
		if i%2 == 0 {
			hash = hashPair(&hash, (*Hash)(rest))
		} else {
			hash = hashPair((*Hash)(rest), &hash)
		}
		rest = rest[len(hash):]
	}
	if len(rest) > 0 || p.Index >= p.Size {
		return Hash{}, errBadPath
	}
	return hash, nil
}

func hashLeaf(leaf [32]byte) Hash {
	var in [33]byte
	copy(in[1:], leaf[:])
	return sha256.Sum256(in[:])
}

func hashPair(left, right *Hash) Hash {
	in := [65]byte{1}
	copy(in[1:], left[:])
	copy(in[33:], right[:])
	return sha256.Sum256(in[:])
}
