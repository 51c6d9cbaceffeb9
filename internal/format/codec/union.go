package codec

import (
	"fmt"
	"reflect"
)

// A Union codes one of several types as its tag, and then its fields.
type Union struct {
	types map[uint8]reflect.Type
	tags  map[reflect.Type]uint8
}

// NewUnion returns the union of the types of the given pointers.
func NewUnion(members map[uint8]Value) *Union {
	u := &Union{types: map[uint8]reflect.Type{}, tags: map[reflect.Type]uint8{}}
	for tag, v := range members {
		u.types[tag], u.tags[reflect.TypeOf(v)] = reflect.TypeOf(v).Elem(), tag
	}
	return u
}

// Code codes *p, whose type must be a member.
func (u *Union) Code(c *Coder, p *Value) {
	tag, member := u.tags[reflect.TypeOf(*p)]
	if !member && !c.decoding {
		panic(fmt.Sprintf("codec: %T is not in the union", *p))
	}
	Uint(c, &tag)
	if c.decoding {
		t, known := u.types[tag]
		if !known {
			c.Fail(fmt.Errorf("unknown message type %d", tag))
			return
		}
		*p = reflect.New(t).Interface().(Value)
	}
	(*p).Code(c)
}
