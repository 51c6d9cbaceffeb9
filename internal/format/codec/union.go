package codec

import (
	"fmt"
	"reflect"
)

// A Union codes one of several types as its tag, and then its fields.
type Union struct {
	types [256]reflect.Type
	tags  map[reflect.Type]uint8
}

// NewUnion returns the union of the types of the given pointers.
func NewUnion(members map[uint8]Value) *Union {
	u := &Union{tags: map[reflect.Type]uint8{}}
	for tag, v := range members {
		u.types[tag], u.tags[reflect.TypeOf(v)] = reflect.TypeOf(v).Elem(), tag
	}
	return u
}

// Code codes *p, whose type must be a member.
func (u *Union) Code(c *Coder, p *Value) {
	if !c.decoding {
		tag, member := u.tags[reflect.TypeOf(*p)]
		if !member {
			panic(fmt.Sprintf("codec: %T is not in the union", *p))
		}
		Uint(c, &tag)
		(*p).Code(c)
		return
	}
	var tag uint8
	Uint(c, &tag)
	if u.types[tag] == nil {
		c.Fail(fmt.Errorf("unknown message type %d", tag))
		return
	}
	*p = reflect.New(u.types[tag]).Interface().(Value)
	(*p).Code(c)
}
