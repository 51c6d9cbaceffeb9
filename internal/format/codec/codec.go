// Package codec gives every value exactly one valid encoding.
//
// A type lists its fields once, in a Code method that serves for encoding and
// for decoding, so the two cannot drift apart. docs/internals/encoding.md has the rules.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
)

// A Value can be encoded and decoded.
type Value interface{ Code(*Coder) }

// A Coder appends fields to a buffer, or reads them from one.
type Coder struct {
	// Context is for values whose encoding depends on what came before them. It is nil for all that is hashed or stored.
	Context any

	buf      []byte
	decoding bool
	copying  bool // byte strings out of the input
	err      error

	// The last list that SharedUints decoded, and its bytes.
	shared      any
	sharedBytes []byte

	cuts  int   // that were asked for
	slabs []any // a *slab[T] for each type that was decoded with one
}

var errShort = errors.New("input ends early")

// Append appends the encoding of v to buf.
func Append(buf []byte, v Value) []byte { return Write(buf, v.Code) }

// Append is the function Append, reusing c.
func (c *Coder) Append(buf []byte, v Value) []byte {
	*c = Coder{buf: buf}
	v.Code(c)
	return c.buf
}

// Write appends the fields that code lists to buf.
func Write(buf []byte, code func(*Coder)) []byte {
	c := Coder{buf: buf}
	code(&c)
	return c.buf
}

var scratch = sync.Pool{New: func() any { return new(Coder) }}

// Borrow lends use the encoding of the fields that code lists.
func Borrow(code func(*Coder), use func([]byte)) {
	c := scratch.Get().(*Coder)
	c.Reset()
	code(c)
	use(c.buf)
	scratch.Put(c)
}

// Encode returns the encoding of v, with no spare capacity to speak of.
func Encode(v Value) (out []byte) {
	Borrow(v.Code, func(b []byte) { out = slices.Clone(b) })
	return out
}

// Decode fills v from the whole of data. Byte strings in v point into data.
func Decode(data []byte, v Value) error {
	c := decoders.Get().(*Coder)
	err := c.Decode(data, v)
	*c = Coder{} // which lets go of the data
	decoders.Put(c)
	return err
}

var decoders = sync.Pool{New: func() any { return new(Coder) }}

// Decode is the function Decode, reusing c.
func (c *Coder) Decode(data []byte, v Value) error { return c.decode(data, v, false) }

// DecodeCopy is Decode that gives each byte string its own memory, so that keeping one does not keep all of data.
func (c *Coder) DecodeCopy(data []byte, v Value) error { return c.decode(data, v, true) }

func (c *Coder) decode(data []byte, v Value, copying bool) error {
	*c = Coder{buf: data, decoding: true, copying: copying}
	v.Code(c)
	if c.err == nil && len(c.buf) > 0 {
		return fmt.Errorf("%d bytes follow the end", len(c.buf))
	}
	return c.err
}

// DecodePrefix fills v from the start of data, and returns the rest.
func DecodePrefix(data []byte, v Value) ([]byte, error) {
	c := Coder{buf: data, decoding: true}
	v.Code(&c)
	return c.buf, c.err
}

// Decoding reports whether c fills values in.
func (c *Coder) Decoding() bool { return c.decoding }

// Encoded returns what an encoder holds. The zero Coder is an empty encoder.
func (c *Coder) Encoded() []byte { return c.buf }

// Reset empties an encoder, and keeps its buffer.
func (c *Coder) Reset() { c.buf = c.buf[:0] }

// More reports whether input is left, for a list that runs to the end.
func (c *Coder) More() bool { return c.decoding && len(c.buf) > 0 }

// Fail rejects the input. Later fields read as zero.
func (c *Coder) Fail(err error) {
	if c.err == nil {
		c.err, c.buf = err, nil
	}
}

func (c *Coder) take(n int) []byte {
	if n > len(c.buf) {
		c.Fail(errShort)
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

func (c *Coder) uvarint(v, limit uint64) uint64 {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, v)
		return v
	}
	if len(c.buf) > 0 && uint64(c.buf[0]) <= min(limit, 0x7f) {
		v, c.buf = uint64(c.buf[0]), c.buf[1:]
		return v
	}
	v, n := binary.Uvarint(c.buf)
	switch {
	case n == 0:
		c.Fail(errShort)
	case n < 0 || n > 1 && c.buf[n-1] == 0:
		c.Fail(errors.New("a number is not in its shortest form"))
	case v > limit:
		c.Fail(fmt.Errorf("%d is over the limit of %d", v, limit))
	default:
		c.buf = c.buf[n:]
		return v
	}
	return 0
}

// Uint codes a number as its shortest unsigned LEB128.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, p *T) {
	if v := c.uvarint(uint64(*p), uint64(^T(0))); c.decoding {
		*p = T(v)
	}
}

// Bool codes one byte, 0 or 1.
func (c *Coder) Bool(p *bool) {
	var v uint64
	if *p {
		v = 1
	}
	v = c.uvarint(v, 1)
	if c.decoding {
		*p = v == 1
	}
}

// BoolPair codes two in one byte, the first in its lowest bit.
func (c *Coder) BoolPair(first, second *bool) {
	var v uint64
	if *first {
		v |= 1
	}
	if *second {
		v |= 2
	}
	v = c.uvarint(v, 3)
	if c.decoding {
		*first, *second = v&1 != 0, v&2 != 0
	}
}

// Fixed codes exactly len(p) bytes.
func (c *Coder) Fixed(p []byte) {
	if c.decoding {
		copy(p, c.take(len(p)))
	} else {
		c.buf = append(c.buf, p...)
	}
}

// Bytes codes a length of at most limit, and that many bytes.
func (c *Coder) Bytes(p *[]byte, limit int) {
	n := int(c.uvarint(uint64(len(*p)), uint64(limit)))
	if !c.decoding {
		c.buf = append(c.buf, *p...)
	} else {
		*p = nil
		if n > 0 {
			*p = c.take(n)
		}
		if c.copying {
			*p = slices.Clip(slices.Clone(*p))
		}
	}
}

// Text codes a string as Bytes does.
func (c *Coder) Text(p *string, limit int) {
	b := []byte(*p)
	c.Bytes(&b, limit)
	if c.decoding {
		*p = string(b)
	}
}

// Each codes a count of at most limit, and that many items.
func Each[T any](c *Coder, p *[]T, limit int, item func(*Coder, *T)) {
	n := int(c.uvarint(uint64(len(*p)), uint64(limit)))
	if !c.decoding {
		for i := range *p {
			item(c, &(*p)[i])
		}
		return
	}
	// A count is only a claim, so memory follows the input that is really there.
	*p = nil
	if n > 0 {
		*p = make([]T, 0, min(n, len(c.buf), 512))
	}
	for i := 0; i < n && c.err == nil; i++ {
		if i == cap(*p) {
			*p = slices.Grow(*p, min(n-i, 3*i+1))
		}
		*p = (*p)[:i+1] // fresh memory is zero
		item(c, &(*p)[i])
	}
}

// Uints is Each for numbers, and several times as fast.
func Uints[T ~uint64](c *Coder, p *[]T, limit int) {
	n := int(c.uvarint(uint64(len(*p)), uint64(limit)))
	if !c.decoding {
		buf := c.buf
		for _, v := range *p {
			buf = binary.AppendUvarint(buf, uint64(v))
		}
		c.buf = buf
		return
	}
	*p = nil
	if n > len(c.buf) {
		c.Fail(errShort)
	} else if n > 0 {
		*p = make([]T, n)
	}
	buf := c.buf
	for i := range *p {
		switch { // most take one byte or two
		case len(buf) > 0 && buf[0] < 0x80:
			(*p)[i], buf = T(buf[0]), buf[1:]
		case len(buf) > 1 && buf[1]-1 < 0x7f:
			(*p)[i], buf = T(buf[0]&0x7f)|T(buf[1])<<7, buf[2:]
		default:
			c.buf = buf
			(*p)[i] = T(c.uvarint(0, math.MaxUint64))
			buf = c.buf
		}
	}
	c.buf = buf
}

// SharedUints is Uints for lists that are never changed in place, and mostly alike.
// One with the same bytes as the last that c decoded shares its memory.
func SharedUints[T ~uint64](c *Coder, p *[]T, limit int) {
	if !c.decoding || len(c.buf) == 0 || c.buf[0] == 0 { // an empty list costs nothing anyway
		Uints(c, p, limit)
		return
	}
	if last, ok := c.shared.([]T); ok && len(last) <= limit && bytes.HasPrefix(c.buf, c.sharedBytes) {
		*p, c.buf = last, c.buf[len(c.sharedBytes):]
		return
	}
	input := c.buf
	Uints(c, p, limit)
	if c.err == nil {
		c.shared, c.sharedBytes = *p, input[:len(input)-len(c.buf)]
	}
}

// A Pointer is the address of a T, and a Value.
type Pointer[T any] interface {
	*T
	Value
}

// List is Each for items that are Values.
func List[T any, P Pointer[T]](c *Coder, p *[]T, limit int) {
	Each(c, p, limit, func(c *Coder, item *T) { P(item).Code(c) })
}

// Ref codes the Value that *p points to, and allocates it when decoding.
func Ref[T any, P Pointer[T]](c *Coder, p *P) {
	if c.decoding {
		*p = new(T)
	}
	(*p).Code(c)
}

// Option codes a Bool, and the Value if *p is not nil.
func Option[T any, P Pointer[T]](c *Coder, p *P) {
	present := *p != nil
	c.Bool(&present)
	if present {
		Ref(c, p)
	} else if c.decoding {
		*p = nil
	}
}
