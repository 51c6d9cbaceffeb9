// Package pedersen has commitments on ristretto255, and a proof that one holds no negative value.
// journal/closing-the-books.md argues why the proof is sound, and docs/internals/closing.md has its bytes.
package pedersen

import (
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"math/big"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"noterelay.example/noterelay/internal/format/codec"
)

type point = curve.RistrettoPoint

// A commitment is value·V + blind·G. V comes from a hash, so nobody knows it as a multiple of G.
var valueTable = sync.OnceValue(func() *curve.RistrettoBasepointTable {
	digest := sha512.Sum512([]byte("noterelay/1/value"))
	return curve.NewRistrettoBasepointTable(must(new(point).SetUniformBytes(digest[:])))
})

// must is for calls that fail only on input of the wrong length.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A Scalar is a number modulo the group's order, in its one encoding.
type Scalar [32]byte

func (s Scalar) open() *scalar.Scalar { return must(scalar.NewFromBytesModOrder(s[:])) }

func scalarOf(s *scalar.Scalar) Scalar { return Scalar(must(s.MarshalBinary())) }

// Code implements codec.Value.
func (s *Scalar) Code(c *codec.Coder) {
	c.Fixed(s[:])
	if c.Decoding() && scalarOf(s.open()) != *s {
		c.Fail(errors.New("a scalar is not reduced"))
	}
}

// Hash returns a scalar that depends on each part, and on where it ends.
func Hash(parts ...[]byte) Scalar {
	var input []byte
	for _, part := range parts {
		input = append(binary.AppendUvarint(input, uint64(len(part))), part...)
	}
	digest := sha512.Sum512(input)
	return scalarOf(must(scalar.NewFromBytesModOrderWide(digest[:])))
}

var order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// FromInt returns a whole number of either sign as a Scalar.
func FromInt(n *big.Int) (s Scalar) {
	slices.Reverse(new(big.Int).Mod(n, order).FillBytes(s[:]))
	return s
}

// Int returns the number nearest to 0 that s stands for.
func (s Scalar) Int() *big.Int {
	slices.Reverse(s[:])
	n := new(big.Int).SetBytes(s[:])
	if below := new(big.Int).Sub(n, order); below.CmpAbs(n) < 0 {
		return below
	}
	return n
}

// A Secret is what a Commitment hides.
type Secret struct{ Value, Blind Scalar }

// Code implements codec.Value.
func (s *Secret) Code(c *codec.Coder) {
	s.Value.Code(c)
	s.Blind.Code(c)
}

// Plus returns the secret of the sum of two commitments.
func (s Secret) Plus(t Secret) Secret { return s.with(t, (*scalar.Scalar).Add) }

// Minus returns that of their difference.
func (s Secret) Minus(t Secret) Secret { return s.with(t, (*scalar.Scalar).Sub) }

func (s Secret) with(t Secret, op func(result, a, b *scalar.Scalar) *scalar.Scalar) Secret {
	return Secret{scalarOf(op(scalar.New(), s.Value.open(), t.Value.open())), scalarOf(op(scalar.New(), s.Blind.open(), t.Blind.open()))}
}

// Commit returns the commitment to s.
func (s Secret) Commit() Commitment { return compress(commit(s.Value.open(), s.Blind.open())) }

func commit(value, blind *scalar.Scalar) *point {
	return new(point).Add(new(point).MulBasepoint(valueTable(), value), timesG(blind))
}

func timesG(s *scalar.Scalar) *point {
	return new(point).MulBasepoint(curve.RISTRETTO_BASEPOINT_TABLE, s)
}

// A Commitment is a point, in its one encoding. The zero Commitment is that of the zero Secret.
type Commitment [32]byte

// Code implements codec.Value. Sum and Verify check that it is a point.
func (m *Commitment) Code(c *codec.Coder) { c.Fixed(m[:]) }

func compress(p *point) Commitment { return Commitment(must(p.MarshalBinary())) }

func (m Commitment) point() (p *point, ok bool) {
	p, err := new(point).SetCompressed((*curve.CompressedRistretto)(&m))
	return p, err == nil
}

// Sum adds some commitments, and subtracts others. It is not ok if one is no point.
func Sum(plus, minus []Commitment) (_ Commitment, ok bool) {
	sum := new(point).Identity()
	for i, m := range slices.Concat(plus, minus) {
		switch p, ok := m.point(); {
		case !ok:
			return Commitment{}, false
		case i < len(plus):
			sum.Add(sum, p)
		default:
			sum.Sub(sum, p)
		}
	}
	return compress(sum), true
}
