package codec

import (
	"bytes"
	"reflect"
	"testing"
)

type leaf struct{ number uint64 }

func (l *leaf) Code(c *Coder) { Uint(c, &l.number) }

type branch struct {
	leaves []leaf
	extra  *leaf
}

type plainTree []branch

func (t *plainTree) Code(c *Coder) {
	Each(c, (*[]branch)(t), 100, func(c *Coder, b *branch) {
		List(c, &b.leaves, 20)
		Option(c, &b.extra)
	})
}

type slabTree []branch

func (t *slabTree) Code(c *Coder) {
	Each(c, (*[]branch)(t), 100, func(c *Coder, b *branch) {
		SlabList(c, &b.leaves, 20)
		SlabOption(c, &b.extra)
	})
}

func TestSlabsDecodeWhatPlainListsDoAndShareNoRoom(t *testing.T) {
	var sent plainTree
	for i := range uint64(60) {
		sent = append(sent, branch{extra: &leaf{i}})
		for j := range i % 21 {
			sent[i].leaves = append(sent[i].leaves, leaf{100*i + j})
		}
	}
	data := Encode(&sent)
	var got slabTree
	if err := Decode(data, &got); err != nil || !bytes.Equal(Encode(&got), data) {
		t.Fatalf("the tree did not come back: %v", err)
	}
	for _, b := range got {
		_ = append(b.leaves, leaf{1})
	}
	if !reflect.DeepEqual(plainTree(got), sent) {
		t.Error("appending to one list changed another")
	}
	for at := range data {
		for _, wrong := range [][]byte{data[:at], append(append(data[:at:at], 21), data[at+1:]...)} {
			if plain, slab := Decode(wrong, new(plainTree)), Decode(wrong, new(slabTree)); (plain == nil) != (slab == nil) {
				t.Fatalf("with byte %d cut or changed, plain lists say %v, and slabs %v", at, plain, slab)
			}
		}
	}
}
