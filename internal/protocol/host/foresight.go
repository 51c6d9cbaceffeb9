package host

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A Foresight reads on another goroutine what the rules are about to, so that they find it in memory.
// What it sees may be old or missing. That only decides what it reads next, and never reaches a rule.
type Foresight struct {
	Net    *format.Network
	Reader kv.Reader

	scratch Key // saves allocations
}

// Key begins the key of a partition or a mailbox.
func (f *Foresight) Key(t Table, name format.Address) Key {
	return t.Key(f.Net.ShardOf(name)).Name(name)
}

func (f *Foresight) get(k Key) []byte {
	f.scratch = k
	return f.Reader.Get(f.scratch.Bytes())
}

// Touch reads the value at k.
func (f *Foresight) Touch(k Key) { f.get(k) }

// Load fills v from the start of the value at k, and reports whether it could.
func (f *Foresight) Load(k Key, v codec.Value) bool {
	data := f.get(k)
	if data == nil {
		return false
	}
	_, err := codec.DecodePrefix(data, v)
	return err == nil
}
