package ledger

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// RemovalKey holds a Removal while a desk is leaving only because it has applied its own removal.
func RemovalKey(key format.Key) string { return LeavingKey(key) + "v" }

// A Removal says which amendments may rely on a desk's word that it is leaving.
type Removal struct {
	Version uint64 // of the account: none is for a later one
	Number  uint64 // of the transition that gave the word. An earlier release may have given it again since, and kept this record.
}

// Code implements codec.Value.
func (r *Removal) Code(c *codec.Coder) {
	codec.Uint(c, &r.Version)
	codec.Uint(c, &r.Number)
}
