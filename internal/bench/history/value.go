package history

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// An Asset is an asset's name, or a hash of a name that is too long.
type Asset [7]byte

// AssetOf shortens an asset's name.
func AssetOf(name string) (a Asset) {
	if len(name) > len(a) {
		sum := sha256.Sum256([]byte(name))
		return Asset(sum[:])
	}
	copy(a[:], name)
	return a
}

func (a Asset) String() string { return fmt.Sprintf("%+q", bytes.TrimRight(a[:], "\x00")) }

// A Sum is an amount of one asset, modulo 2^128.
type Sum struct {
	Asset     Asset
	High, Low uint64
}

// Code implements codec.Value.
func (s *Sum) Code(c *codec.Coder) {
	c.Fixed(s.Asset[:])
	codec.Uint(c, &s.High)
	codec.Uint(c, &s.Low)
}

// Sums holds at most one Sum of each asset. A missing asset counts as zero.
type Sums []Sum

// Code implements codec.Value.
func (s *Sums) Code(c *codec.Coder) { codec.List(c, (*[]Sum)(s), format.MaxConsumed) }

// Credit adds one note's amount.
func (s *Sums) Credit(asset Asset, amount uint64) { s.Add(Sum{Asset: asset, Low: amount}) }

// Add adds sums to s.
func (s *Sums) Add(sums ...Sum) { s.combine(sums, bits.Add64) }

// Sub takes sums from s.
func (s *Sums) Sub(sums ...Sum) { s.combine(sums, bits.Sub64) }

func (s *Sums) combine(sums []Sum, op func(x, y, carry uint64) (uint64, uint64)) {
	for _, x := range sums {
		i := slices.IndexFunc(*s, func(y Sum) bool { return y.Asset == x.Asset })
		if i < 0 {
			i, *s = len(*s), append(*s, Sum{Asset: x.Asset})
		}
		total := &(*s)[i]
		var carry uint64
		total.Low, carry = op(total.Low, x.Low, 0)
		total.High, _ = op(total.High, x.High, carry)
	}
}

// Equal reports whether s and t hold the same amount of every asset.
func (s Sums) Equal(t Sums) bool {
	rest := slices.Clone(s)
	rest.Sub(t...)
	return !slices.ContainsFunc(rest, func(x Sum) bool { return x.High|x.Low != 0 })
}

// String shows a sum that went below zero as negative.
func (s Sums) String() string {
	parts := make([]string, len(s))
	for i, x := range s {
		n := big.NewInt(int64(x.High))
		parts[i] = fmt.Sprint(n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(x.Low)), " ", x.Asset)
	}
	slices.Sort(parts)
	return "[" + strings.Join(parts, ", ") + "]"
}
