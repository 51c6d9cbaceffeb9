package codec

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

type small struct{ N uint16 }

func (s *small) Code(c *Coder) { Uint(c, &s.N) }

type flag struct{ On bool }

func (f *flag) Code(c *Coder) { c.Bool(&f.On) }

var either = NewUnion(map[uint8]Value{1: &small{}, 200: &flag{}})

// everything has one field of each kind.
type everything struct {
	Number uint64
	Fixed  [2]byte
	Bytes  []byte
	Text   string
	List   []small
	Option *small
	Union  Value
}

func (e *everything) Code(c *Coder) {
	Uint(c, &e.Number)
	c.Fixed(e.Fixed[:])
	c.Bytes(&e.Bytes, 4)
	c.Text(&e.Text, 4)
	List(c, &e.List, 2)
	Option(c, &e.Option)
	either.Code(c, &e.Union)
}

func unhex(t testing.TB, text string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

const example = "ac02 0102 01ff 026869 02 05 8001 01 07 c801 01"

func TestTheEncodingOfEachKind(t *testing.T) {
	v := everything{300, [2]byte{1, 2}, []byte{255}, "hi", []small{{5}, {128}}, &small{7}, &flag{true}}
	if got := Encode(&v); !bytes.Equal(got, unhex(t, example)) {
		t.Errorf("got %x", got)
	}
}

func TestOtherEncodingsAreRefused(t *testing.T) {
	for _, test := range []struct{ name, input, want string }{
		{"a padded number", "8000 0000 00 00 00 00 01 00", "shortest form"},
		{"a number past 64 bits", "ffffffffffffffffff02 0000 00 00 00 00 01 00", "shortest form"},
		{"a number past its type", "00 0000 00 00 00 00 01 808004", "over the limit"},
		{"long bytes", "00 0000 050000000000 00 00 00 01 00", "over the limit"},
		{"a long list", "00 0000 00 00 03000000 00 01 00", "over the limit"},
		{"a huge count", "00 0000 00 00 ffffffffffffffff7f", "over the limit"},
		{"a bool of 2", "00 0000 00 00 00 0200 01 00", "over the limit"},
		{"an unknown tag", "00 0000 00 00 00 00 02 00", "unknown message type"},
		{"a byte after the end", example + "00", "follow the end"},
	} {
		if err := Decode(unhex(t, test.input), new(everything)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", test.name, err, test.want)
		}
	}
	whole := unhex(t, example)
	for n := range whole {
		if err := Decode(whole[:n], new(everything)); err != errShort {
			t.Errorf("the first %d bytes: got %v", n, err)
		}
	}
}

type numbers []small

func (n *numbers) Code(c *Coder) { List(c, (*[]small)(n), 1<<30) }

func TestAClaimedCountReservesNoMemory(t *testing.T) {
	var list numbers
	if err := Decode(unhex(t, "8080808004 01"), &list); err == nil || cap(list) > 16 {
		t.Errorf("got room for %d items, and %v", cap(list), err)
	}
}

func TestAppendingToDecodedBytesLeavesTheInputAlone(t *testing.T) {
	var v everything
	input := unhex(t, example)
	if err := Decode(input, &v); err != nil {
		t.Fatal(err)
	}
	v.Bytes = append(v.Bytes, 0)
	if !bytes.Equal(input, unhex(t, example)) {
		t.Errorf("the input is now %x", input)
	}
}

var anything = rapid.Custom(func(t *rapid.T) *everything {
	smalls := rapid.Make[small]()
	return &everything{
		Number: rapid.Uint64().Draw(t, "number"),
		Fixed:  rapid.Make[[2]byte]().Draw(t, "fixed"),
		Bytes:  append([]byte(nil), rapid.SliceOfN(rapid.Byte(), 0, 4).Draw(t, "bytes")...),
		Text:   rapid.StringN(0, -1, 4).Draw(t, "text"),
		List:   append([]small(nil), rapid.SliceOfN(smalls, 0, 2).Draw(t, "list")...),
		Option: rapid.Ptr(smalls, true).Draw(t, "option"),
		Union:  rapid.SampledFrom([]Value{&small{9}, &flag{}, &flag{true}}).Draw(t, "union"),
	}
})

func TestDecodingRestoresAValueWhateverWasThere(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want, got := anything.Draw(t, "value"), anything.Draw(t, "target")
		rest, err := DecodePrefix(append(Encode(want), "rest"...), got)
		if err != nil || string(rest) != "rest" || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %q, %v", got, rest, err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(unhex(f, example))
	f.Fuzz(func(t *testing.T, input []byte) {
		var v everything
		if Decode(input, &v) == nil && !bytes.Equal(Encode(&v), input) {
			t.Errorf("%x is a second encoding of %x", input, Encode(&v))
		}
	})
}
