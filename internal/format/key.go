package format

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"noterelay.example/noterelay/internal/format/codec"
)

// An Address is the Ed25519 public key of a partition, an auditor or an operator.
type Address [32]byte

// Code implements codec.Value.
func (a *Address) Code(c *codec.Coder) { codeWord(c, (*[32]byte)(a)) }

const addressPrefix = "nr"

var addressDigits = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// String returns "nr" and 64 base32 digits, which end in a 64-bit checksum.
func (a Address) String() string {
	sum := sha256.Sum256(a[:])
	return addressPrefix + addressDigits.EncodeToString(append(a[:], sum[:8]...))
}

// ParseAddress reads what String wrote, in either case.
func ParseAddress(text string) (Address, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	b, err := addressDigits.DecodeString(strings.TrimPrefix(text, addressPrefix))
	if err != nil || len(b) != 40 {
		return Address{}, fmt.Errorf("%.80q is not an address: one is %q and 64 letters and digits", text, addressPrefix)
	}
	if a := Address(b); a.String() == text {
		return a, nil
	}
	return Address{}, fmt.Errorf("address %.80q has a typo: its checksum does not match", text)
}

// MarshalText returns String.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText calls ParseAddress.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}

// Compare orders addresses by their bytes.
func (a Address) Compare(b Address) int { return bytes.Compare(a[:], b[:]) }

// A Shard numbers a fixed slice of the address space.
type Shard uint16

// ShardOf returns the shard of a partition's address or an account's id.
func (n *Network) ShardOf(name [32]byte) Shard {
	return Shard(binary.LittleEndian.Uint32(name[:]) % uint32(n.Shards))
}

// A Key is the secret behind an Address. To be paid, give out its Wallet.
type Key struct {
	private  ed25519.PrivateKey
	replaced *replacement // nil unless it came from a recovery
	tie      *walletTie   // nil unless it is a wallet's, and knows of recovery words
	forDesk  bool
}

// GenerateKey returns a new random key.
func GenerateKey() Key {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	return KeyFromSeed(seed)
}

// KeyFromSeed returns the key with this Ed25519 seed.
func KeyFromSeed(seed [32]byte) Key { return Key{private: ed25519.NewKeyFromSeed(seed[:])} }

// Seed returns the key's secret.
func (k Key) Seed() [32]byte { return [32]byte(k.private) }

// Address returns the key's public half.
func (k Key) Address() Address { return Address(k.private[32:]) }

// MarkedForDesk returns the key as one whose file says that it is a desk's.
func (k Key) MarkedForDesk() Key {
	k.forDesk = true
	return k
}

// ForDesk reports whether the key was read from such a file.
func (k Key) ForDesk() bool { return k.forDesk }

// String keeps the secret out of logs.
func (k Key) String() string { return "key of " + k.Address().String() }

// A Signature is an Ed25519 signature of a digest.
type Signature [64]byte

// Code implements codec.Value.
func (s *Signature) Code(c *codec.Coder) {
	codeWord(c, (*[32]byte)(s[:32]))
	codeWord(c, (*[32]byte)(s[32:]))
}

// A Scheme signs digests. Only a simulation replaces the default, for speed.
type Scheme interface {
	Sign(Key, Hash) Signature
	Verify(Address, Hash, Signature) bool
	// VerifyAll reports whether Verify holds for each of at least one signature.
	VerifyAll([]Signed) bool
}

// Signed is what Verify is given.
type Signed struct {
	By        Address
	Digest    Hash
	Signature Signature
}
