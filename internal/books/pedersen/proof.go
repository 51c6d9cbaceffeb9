package pedersen

import (
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"noterelay.example/noterelay/internal/format/codec"
)

// A proof has one of two lengths, so it tells only whether the value fits the shorter.
const shortProof, longProof = 64, 128

// A Proof shows that a commitment's value is from 0 to 2¹²⁸ − 1. It commits to each bit, the lowest first.
type Proof []Bit

// A Bit is a commitment C, with a ring signature by one of the keys C and C − V. So it holds 0 or 1.
type Bit struct {
	C         Commitment
	E, S0, S1 Scalar
}

// Code implements codec.Value.
func (p *Proof) Code(c *codec.Coder) {
	codec.Each(c, (*[]Bit)(p), longProof, func(c *codec.Coder, b *Bit) {
		b.C.Code(c)
		b.E.Code(c)
		b.S0.Code(c)
		b.S1.Code(c)
	})
}

// A statement is what every hash of one proof covers.
type statement Scalar

func statementOf(context []byte, whole Commitment, bits int) statement {
	return statement(Hash([]byte("noterelay/1/range"), context, whole[:], []byte{byte(bits)}))
}

// challenge returns that of the other side of a bit's ring, given this side's point.
func (s statement) challenge(place, side int, bit Commitment, r *point) *scalar.Scalar {
	encoded := compress(r)
	return Hash([]byte("noterelay/1/bit"), s[:], []byte{byte(place), byte(side)}, bit[:], encoded[:]).open()
}

// Prove returns the proof for secret.Commit() in a context, or nil if the value is out of range.
// Its random numbers come from the seed, which must be secret, and from all that it proves. So a seed may be used again.
func Prove(context []byte, secret Secret, seed [32]byte) Proof {
	switch value := secret.Value.Int(); {
	case value.Sign() < 0 || value.BitLen() > longProof:
		return nil
	case value.BitLen() <= shortProof:
		return prove(context, secret, seed, shortProof)
	}
	return prove(context, secret, seed, longProof)
}

// ProveBit is Prove for a value that is 0 or 1, and tells that much.
func ProveBit(context []byte, secret Secret, seed [32]byte) Proof {
	return prove(context, secret, seed, 1)
}

func prove(context []byte, secret Secret, seed [32]byte, bits int) Proof {
	proof := make(Proof, bits)
	s := statementOf(context, secret.Commit(), len(proof))
	random := func(place int, use byte) *scalar.Scalar {
		return Hash([]byte("noterelay/1/nonce"), seed[:], s[:], []byte{byte(place), use}).open()
	}
	higher := scalar.New() // the blinds of the bits above this one, each by its weight
	for place := len(proof) - 1; place >= 0; place-- {
		blind := random(place, 0)
		if place == 0 {
			blind.Sub(secret.Blind.open(), higher)
		}
		higher.Add(higher, blind).Add(higher, higher)
		proof[place] = s.proveBit(place, int(secret.Value[place/8]>>(place%8)&1), blind, random(place, 1), random(place, 2))
	}
	return proof
}

// proveBit signs for the side that the bit names, and makes up the other. It does not branch on the bit.
func (s statement) proveBit(place, bit int, blind, nonce, madeUp *scalar.Scalar) Bit {
	c := timesG(blind)
	c.ConditionalSelect(c, new(point).Add(c, valueTable().Basepoint()), bit)
	encoded := compress(c)
	otherE := s.challenge(place, bit, encoded, timesG(nonce))
	// The other side's key is blind·G + V if the bit is 1, and blind·G − V if not.
	ofV, ofG := choose(scalar.New().Neg(otherE), otherE, bit), scalar.New().Mul(otherE, blind)
	ownE := s.challenge(place, 1-bit, encoded, commit(ofV, ofG.Add(ofG, madeUp)))
	own := scalar.New().Sub(nonce, scalar.New().Mul(ownE, blind))
	return Bit{encoded, scalarOf(choose(ownE, otherE, bit)), scalarOf(choose(own, madeUp, bit)), scalarOf(choose(madeUp, own, bit))}
}

func choose(ifZero, ifOne *scalar.Scalar, bit int) *scalar.Scalar {
	chosen := scalar.New()
	chosen.ConditionalSelect(ifZero, ifOne, bit)
	return chosen
}

// Verify reports whether p was made for this commitment, in this context.
func (p Proof) Verify(context []byte, whole Commitment) bool {
	return (len(p) == shortProof || len(p) == longProof) && p.holds(context, whole)
}

// VerifyBit is Verify for a proof from ProveBit.
func (p Proof) VerifyBit(context []byte, whole Commitment) bool {
	return len(p) == 1 && p.holds(context, whole)
}

func (p Proof) holds(context []byte, whole Commitment) bool {
	s, sum, v := statementOf(context, whole, len(p)), new(point).Identity(), valueTable().Basepoint()
	for place := len(p) - 1; place >= 0; place-- {
		bit := &p[place]
		c, ok := bit.C.point()
		if !ok {
			return false
		}
		e := s.challenge(place, 0, bit.C, new(point).DoubleScalarMulBasepointVartime(bit.E.open(), c, bit.S0.open()))
		e = s.challenge(place, 1, bit.C, new(point).DoubleScalarMulBasepointVartime(e, new(point).Sub(c, v), bit.S1.open()))
		if scalarOf(e) != bit.E {
			return false
		}
		sum.Add(sum, sum).Add(sum, c)
	}
	return compress(sum) == whole
}
