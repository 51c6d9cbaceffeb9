package admit

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Role is what a connection's requests have shown it to be.
type Role struct{ desk bool }

// ClassOf returns the class of a connection's next request, given that of its kind. A running desk or teller finishes what
// others have begun, and any of its reads may hold that up. So none of them gives way as a wallet's poll does.
// Anyone can pass for a desk, and then shares the class equally with the other tokens.
func (r *Role) ClassOf(body codec.Value, class Class) Class {
	switch m := body.(type) {
	case *wire.Submit:
		r.desk = r.desk || m.Transition.Account != format.Hash{}
	case *wire.Fetch:
		r.desk = r.desk || m.Wait && m.Cursor.Session != 0
	}
	if r.desk && class == Read {
		return Drain
	}
	return class
}
