// Package format defines everything that is hashed or signed: notes,
// transitions, accounts, roots, tokens, and the operators' proofs of them.
// Nodes, clients and auditors all verify with this one set of rules.
package format

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"noterelay.example/noterelay/internal/format/codec"
)

// Version is the format version of all that is signed, hashed, sent or stored.
const Version = 1

// Limits. docs/promises.md lists them for users.
const (
	MaxOperators   = 31
	MaxShards      = 1 << 14
	MaxSealed      = 260 << 10 // 256 KiB of content, and the seal around it
	MaxConsumed    = 8192      // notes that one transition consumes
	MaxOutputs     = 1024      // notes that one transition pays
	MaxOutputBytes = 4 << 20   // their sealed bytes together
	MaxChange      = 1 << 20   // a transition's encrypted state change
	MaxPartitions  = 1024      // in one account
	MaxAuditors    = 64
	MaxBanks       = 256
	MaxBanksEver   = 1024 // with the former ones
	MaxHeaders     = 1024 // in one Stretch
)

// A Hash is a SHA-256 digest.
type Hash [32]byte

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Coder) { codeWord(c, (*[32]byte)(h)) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText returns h in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads 64 hexadecimal digits.
func (h *Hash) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(h) {
		return fmt.Errorf("%.80q is not 64 hexadecimal digits", text)
	}
	*h = Hash(b)
	return nil
}

// Digest hashes the fields that code lists, for one purpose in this network.
// Signatures are made over digests, so each names its purpose and its network.
func (n *Network) Digest(purpose string, code func(*codec.Coder)) (h Hash) {
	codec.Borrow(func(c *codec.Coder) {
		c.Fixed([]byte("noterelay/1/"))
		c.Fixed([]byte(purpose))
		c.Fixed([]byte{0})
		n.ID.Code(c)
		code(c)
	}, func(b []byte) { h = sha256.Sum256(b) })
	return h
}
