package api

import (
	"math"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// GenerateKey returns a new random key.
func GenerateKey() format.Key { return format.GenerateKey() }

// KeyFromSeed returns the key with this Ed25519 seed.
func KeyFromSeed(seed [32]byte) format.Key { return format.KeyFromSeed(seed) }

// ParseAddress reads an address, and refuses one with a typo.
func ParseAddress(text string) (format.Address, error) { return format.ParseAddress(text) }

// LoadNetwork reads a network file.
func LoadNetwork(path string) (*format.Network, error) { return files.ReadNetwork(path) }

// LoadToken reads an access token file.
func LoadToken(path string) (format.Token, error) { return files.ReadToken(path) }

// LoadAccount reads an account file.
func LoadAccount(path string) (*format.Account, error) { return files.ReadAccount(path) }

// LoadKey reads a key file.
func LoadKey(path string) (format.Key, error) { return files.ReadKey(path) }

// SaveKey creates a key file that only its owner can read. It never overwrites one.
func SaveKey(path string, key format.Key) error { return files.WriteKey(path, key) }

// A Proof is something that can be saved, and verified offline.
type Proof interface {
	*format.Receipt | *format.Stretch | *format.Root | *ledger.Disclosure | *books.Report
	codec.Value
}

// SaveProof writes or replaces a proof file.
func SaveProof[P Proof](path string, proof P) error { return files.WriteProof(path, proof) }

// LoadProof fills proof from a file that SaveProof wrote. Call its Verify method next.
func LoadProof[P Proof](path string, proof P) error { return files.ReadProof(path, proof) }

// AccountID returns the id of an account, or zero for a lone key, whose account is nil.
func AccountID(net *format.Network, account *format.Account) format.Hash {
	if account == nil {
		return format.Hash{}
	}
	return account.ID(net)
}

// UpTo64Bits returns as much of an amount as one payment holds.
func UpTo64Bits(amount uint128.Uint128) uint64 {
	if amount.Hi > 0 {
		return math.MaxUint64
	}
	return amount.Lo
}
