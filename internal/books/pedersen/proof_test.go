package pedersen

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/big"
	"os"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet/try"
)

var update = flag.Bool("update", false, "rewrite the vectors")

var (
	context = []byte("a context")
	seed    = [32]byte{1}
)

func power(bits uint, more int64) *big.Int {
	return new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), bits), big.NewInt(more))
}

func secretOf(value *big.Int) Secret { return Secret{FromInt(value), Hash([]byte(value.String()))} }

func TestOnlyAValueInRangeHasAProof(t *testing.T) {
	for _, value := range []*big.Int{big.NewInt(-1), new(big.Int).Neg(power(64, 0)), power(128, 0), power(251, 0)} {
		if Prove(context, secretOf(value), seed) != nil {
			t.Errorf("%v has a proof", value)
		}
	}
}

func TestCommitmentsAddUpAsTheirSecretsDo(t *testing.T) {
	a, b, c := secretOf(big.NewInt(5)), secretOf(power(100, 0)), secretOf(power(100, 12))
	rest := a.Plus(b).Minus(c)
	if sum, ok := Sum([]Commitment{a.Commit(), b.Commit(), {}}, []Commitment{c.Commit()}); !ok || sum != rest.Commit() || rest.Value.Int().Int64() != -7 {
		t.Errorf("got %x, of %v", sum, rest.Value.Int())
	}
	if _, ok := Sum(nil, []Commitment{{1}}); ok {
		t.Error("bytes that are no point were added")
	}
}

type vector struct {
	Name       string `json:"name"`
	Holds      bool   `json:"holds"`
	Value      string `json:"value"`
	Blind      string `json:"blind"`
	Context    string `json:"context"`
	Commitment string `json:"commitment"`
	Proof      string `json:"proof"`
}

// lie is the best that a cheat can do for a negative value: the lowest bit's commitment takes all of it, so that the sum is right.
func lie(secret Secret) Proof {
	proof := make(Proof, shortProof)
	s := statementOf(context, secret.Commit(), len(proof))
	for place := range proof {
		proof[place] = s.proveBit(place, 0, scalar.New(), Hash([]byte{byte(place)}).open(), scalar.One())
	}
	proof[0] = s.proveBit(0, 0, secret.Blind.open(), scalar.One(), scalar.One())
	proof[0].C = secret.Commit()
	return proof
}

// bitsOfZero has good rings, for a commitment that they do not add up to.
func bitsOfZero(whole Commitment, count int) (proof Proof) {
	for place := range count {
		proof = append(proof, statementOf(context, whole, count).proveBit(place, 0, scalar.New(), scalar.One(), scalar.One()))
	}
	return proof
}

func vectors() (all []vector) {
	add := func(name string, holds bool, secret Secret, proof Proof) {
		whole := secret.Commit()
		all = append(all, vector{
			name, holds, secret.Value.Int().String(), hex.EncodeToString(secret.Blind[:]),
			hex.EncodeToString(context), hex.EncodeToString(whole[:]), hex.EncodeToString(codec.Encode(&proof)),
		})
	}
	for _, value := range []*big.Int{big.NewInt(0), big.NewInt(1000), power(64, -1), power(64, 0), power(128, -1)} {
		add("a proof of "+value.String(), true, secretOf(value), Prove(context, secretOf(value), seed))
	}
	secret, debt := secretOf(big.NewInt(1000)), secretOf(big.NewInt(-1))
	changed := func(name string, change func(Proof)) {
		proof := Prove(context, secret, seed)
		change(proof)
		add(name, false, secret, proof)
	}
	changed("two bits change places", func(p Proof) { p[0], p[1] = p[1], p[0] })
	changed("a ring's sides change places", func(p Proof) { p[3].S0, p[3].S1 = p[3].S1, p[3].S0 })
	changed("a bit is no point", func(p Proof) { p[63].C = Commitment{1} })
	changed("a scalar is not reduced", func(p Proof) {
		slices.Reverse(new(big.Int).Add(new(big.Int).Mod(p[0].S0.Int(), order), order).FillBytes(p[0].S0[:]))
	})
	add("it is for another context", false, secret, Prove([]byte("another"), secret, seed))
	add("it is for another commitment", false, debt, Prove(context, secret, seed))
	add("one bit holds all of a negative value", false, debt, lie(debt))
	add("the bits add up to another commitment", false, debt, bitsOfZero(debt.Commit(), shortProof))
	add("it has one bit", false, Secret{}, bitsOfZero(Commitment{}, 1))
	add("it has no bits", false, Secret{}, nil)
	return all
}

func TestTheVectors(t *testing.T) {
	const path = "../../../testdata/vectors/closing/range.json"
	made := append(try.Value(json.MarshalIndent(vectors(), "", "  ")), '\n')
	if *update {
		try.OK(t, os.WriteFile(path, made, 0o644))
	}
	stored := try.Value(os.ReadFile(path))
	if !slices.Equal(stored, made) {
		t.Error("the prover makes other bytes than the vectors have")
	}
	var all []vector
	try.OK(t, json.Unmarshal(stored, &all))
	for _, v := range all {
		var proof Proof
		decoded := codec.Decode(try.Value(hex.DecodeString(v.Proof)), &proof) == nil
		if got := decoded && proof.Verify(try.Value(hex.DecodeString(v.Context)), Commitment(try.Value(hex.DecodeString(v.Commitment)))); got != v.Holds {
			t.Errorf("%s: got %v", v.Name, got)
		}
	}
}

func BenchmarkProve(b *testing.B) {
	for secret := secretOf(big.NewInt(1000)); b.Loop(); {
		Prove(context, secret, seed)
	}
}

func BenchmarkVerify(b *testing.B) {
	secret := secretOf(big.NewInt(1000))
	for proof, whole := Prove(context, secret, seed), secret.Commit(); b.Loop(); {
		proof.Verify(context, whole)
	}
}
