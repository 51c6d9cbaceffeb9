package format

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A craftedPoint is an encoding of [secret]B plus a point of small order.
type craftedPoint struct {
	encoded [32]byte
	secret  *scalar.Scalar
}

func scalarOf(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(bytes.Join(parts, nil))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:])
	return s
}

// plus adds to a number in little-endian bytes.
func plus(number []byte, more *big.Int) [32]byte {
	b := slices.Clone(number)
	slices.Reverse(b)
	slices.Reverse(new(big.Int).Add(new(big.Int).SetBytes(b), more).FillBytes(b))
	return [32]byte(b)
}

// craftedPoints has every encoding of a small point, an honest point plus each of those, and some that are no points.
func craftedPoints(seed string) (points []craftedPoint) {
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for _, secret := range []*scalar.Scalar{scalarOf([]byte(seed)), scalar.New()} {
		for _, small := range curve.EIGHT_TORSION {
			var p curve.EdwardsPoint
			p.Add(p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret), small)
			points = append(points, craftedPoint{*new(curve.CompressedEdwardsY).SetEdwardsPoint(&p), secret})
		}
	}
	minusOne := plus(make([]byte, 32), new(big.Int).Sub(prime, big.NewInt(1)))
	for _, y := range [][32]byte{{1}, {2}, minusOne, plus(make([]byte, 32), prime), plus(minusOne[:], big.NewInt(2))} {
		negated := y
		negated[31] |= 0x80
		points = append(points, craftedPoint{y, scalar.New()}, craftedPoint{negated, scalar.New()})
	}
	return points
}

func (key craftedPoint) sign(nonce craftedPoint, digest Hash) (s Signature) {
	response := scalarOf(nonce.encoded[:], key.encoded[:], digest[:])
	copy(s[:], nonce.encoded[:])
	_ = response.Add(response.Mul(response, key.secret), nonce.secret).ToBytes(s[32:])
	return s
}

// variants returns a signature and its near misses.
func variants(s Signature) []Signature {
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	all := []Signature{s}
	for _, more := range []*big.Int{big.NewInt(1), order, new(big.Int).Lsh(big.NewInt(1), 255)} {
		response := plus(s[32:], more)
		all = append(all, Signature(append(s[:32:32], response[:]...)))
	}
	s[31] ^= 0x80
	return append(all, s)
}

func TestNeitherATableNorABatchChangesAVerdict(t *testing.T) {
	nonces, familiar := craftedPoints("nonce"), seasonedZIP215()
	honest := Signed{nonces[0].encoded, Hash{}, nonces[0].sign(nonces[0], Hash{})}
	var tables, quick, slow, refused int
	for _, key := range craftedPoints("key") {
		a := Address(key.encoded)
		for range tableAfter + 1 {
			familiar.Verify(a, Hash{}, key.sign(nonces[0], Hash{}))
		}
		known, found := familiar.signers.made.Load().Get(a)
		if found && known.table.Load() != nil {
			tables++
		}
		for i, nonce := range nonces {
			digest := Hash{byte(i + 1)}
			for _, s := range append(variants(key.sign(nonce, digest)), key.sign(nonce, Hash{})) {
				want := ed25519.VerifyWithOptions(a[:], digest[:], s[:], &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215})
				if first, later := newZIP215().Verify(a, digest, s), familiar.Verify(a, digest, s); first != want || later != want {
					t.Fatalf("key %x, signature %x: %t at first and %t later, want %t", a[:], s[:], first, later, want)
				}
				if together := familiar.VerifyAll([]Signed{honest, {a, digest, s}}); together != want {
					t.Fatalf("key %x, signature %x: %t in a batch, want %t", a[:], s[:], together, want)
				}
				switch {
				case !want:
					refused++
				case known.plainlySigned(a, digest, s):
					quick++
				default:
					slow++
				}
			}
		}
	}
	if tables != len(nonces)-2 || quick == 0 || slow == 0 || refused == 0 { // no point has y = 2
		t.Errorf("%d keys got a table; %d signatures passed by it, %d without, and %d failed", tables, quick, slow, refused)
	}
}

func TestATableServesOnlyItsKeyAndComesOnlyFromGoodSignatures(t *testing.T) {
	z, nonce := seasonedZIP215(), craftedPoints("nonce")[0]
	key, other := craftedPoints("key")[0], craftedPoints("other")[0]
	good, forged := key.sign(nonce, Hash{}), craftedPoint{other.encoded, key.secret}.sign(nonce, Hash{})
	z.Verify(other.encoded, Hash{}, other.sign(nonce, Hash{}))
	var checkers sync.WaitGroup
	for range 4 {
		checkers.Go(func() {
			for range 2 * tableAfter {
				if !z.Verify(key.encoded, Hash{}, good) || z.Verify(other.encoded, Hash{}, forged) {
					t.Error("a wrong verdict")
				}
			}
		})
	}
	checkers.Wait()
	if known, _ := z.signers.made.Load().Get(key.encoded); !known.plainlySigned(key.encoded, Hash{}, good) {
		t.Error("a familiar key's honest signature is not checked by its table")
	}
	if known, _ := z.signers.made.Load().Get(other.encoded); known.table.Load() != nil {
		t.Error("bad signatures earned a table")
	}
}

// seasonedZIP215 is past its first checks, so it remembers signers.
func seasonedZIP215() zip215 {
	z := newZIP215()
	z.signers.made.Store(newSignerCache())
	return z
}
