package vectors

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet/try"
)

var (
	alice, bob   = format.KeyFromSeed([32]byte{'a'}), format.KeyFromSeed([32]byte{'b'})
	home, abroad = network("home"), network("abroad")
)

func operatorKey(operator uint8) format.Key { return format.KeyFromSeed([32]byte{operator}) }

func network(name string) *format.Network {
	var operators []format.Operator
	for i := range uint8(5) {
		operators = append(operators, format.Operator{Key: operatorKey(i).Address()})
	}
	return try.Value(format.NewNetwork(name, 1024, operators))
}

func good(name, input string, want fields) vector {
	return vector{Name: name, Input: input, Want: want}
}

func bad(name, input, failure string) vector {
	return vector{Name: name, Input: input, Failure: failure}
}

// pastPrime encodes a point's y as 2^255 - 19 + y, which is not canonical.
func pastPrime(y byte) format.Address {
	a := format.Address(bytes.Repeat([]byte{0xff}, 32))
	a[0], a[31] = 0xed+y, 0x7f
	return a
}

var identity = format.Address{1}

func addresses() []vector {
	address := alice.Address()
	text, want := address.String(), fields{"key": encode(&address)}
	return []vector{
		good("lower case", text, want),
		good("upper case, with spaces", " "+strings.ToUpper(text)+"\n", want),
		bad("a typo", strings.Replace(text, "j", "i", 1), "checksum"),
		bad("cut short", text[:58], "malformed"),
		bad("a digit that is not base32", text[:65]+"1", "malformed"),
		bad("empty", "", "malformed"),
		bad("of small order", identity.String(), "unusable_address"),
		bad("not on the curve", format.Address{2}.String(), "unusable_address"),
		bad("not canonical", pastPrime(3).String(), "unusable_address"),
	}
}

func keys() []vector {
	seed, address := alice.Seed(), alice.Address()
	line, want := fmt.Sprintf("nrsecret1.%x%x", seed, address[:4]), fields{"address": address.String()}
	return []vector{
		good("one line", line, want),
		good("a file with comments", "# A key.\n\n"+line+"\n", want),
		bad("damaged", strings.Replace(line, ".61", ".62", 1), "checksum"),
		bad("cut short", line[:74], "malformed"),
		bad("no prefix", line[10:], "malformed"),
	}
}

func tokens() []vector {
	issue := func(net *format.Network, change func(*format.Token)) string {
		token := format.Token{Operator: 3, ID: format.TokenID{7}, Rate: 300}
		token.Sign(net, operatorKey(3))
		change(&token)
		return string(try.Value(token.MarshalText()))
	}
	keep := func(*format.Token) {}
	return append([]vector{
		good("issued", issue(home, keep), fields{"operator": "3", "rate": "300"}),
		bad("of another network", issue(abroad, keep), "wrong_network"),
		bad("its rate raised", issue(home, func(t *format.Token) { t.Rate++ }), "wrong_network"),
		bad("of no operator", issue(home, func(t *format.Token) { t.Operator = 5 }), "wrong_network"),
		bad("cut short", issue(home, keep)[:49], "malformed"),
		bad("no prefix", issue(home, keep)[9:], "malformed"),
	}, limitedTokens()...)
}

// limitedTokens has Bob as an issuer, and Alice as a holder.
func limitedTokens() []vector {
	const expires = 2_000_000_000
	text := func(t format.Token) string { return string(try.Value(t.MarshalText())) }
	signed := func(t format.Token, key format.Key, change func(*format.Token)) string {
		change(&t)
		t.Sign(home, key)
		return text(t)
	}
	want := func(expires int, holder string) fields {
		return fields{"operator": "3", "rate": "300", "expires": fmt.Sprint(expires), "holder": holder}
	}
	plain, holder := format.Token{Operator: 3, ID: format.TokenID{7}, Rate: 300}, alice.Address()
	delegation := format.Delegate(home, operatorKey(3), bob.Address(), 300, expires)
	delegated := delegation.Issue(home, bob, holder, expires-1)
	overstepped := func(name string, change func(*format.Token)) vector {
		return bad(name, signed(delegated, bob, change), "wrong_network")
	}
	rebound := delegated
	rebound.Holder, rebound.ID = bob.Address(), format.DelegatedID(home, bob.Address(), bob.Address())
	plain.Sign(home, operatorKey(3))
	noLimits := slices.Concat([]byte{127, 0}, make([]byte, 32), []byte{0}, codec.Encode(&plain))
	return []vector{
		good("expiring", signed(plain, operatorKey(3), func(t *format.Token) { t.Expires = expires }), want(expires, "")),
		good("bound", signed(plain, operatorKey(3), func(t *format.Token) { t.Holder = holder }), want(0, holder.String())),
		good("delegated", text(delegated), want(expires-1, holder.String())),
		bad("its holder changed", text(rebound), "wrong_network"),
		bad("signed by another issuer", signed(delegated, alice, func(*format.Token) {}), "wrong_network"),
		overstepped("over its delegation's rate", func(t *format.Token) { t.Rate++ }),
		overstepped("outlasting its delegation", func(t *format.Token) { t.Expires = expires + 1 }),
		overstepped("delegated for ever", func(t *format.Token) { t.Expires = 0 }),
		overstepped("delegated to a bearer", func(t *format.Token) {
			t.Holder, t.ID = format.Address{}, format.DelegatedID(home, bob.Address(), format.Address{})
		}),
		overstepped("delegated under another's id", func(t *format.Token) { t.ID = plain.ID }),
		overstepped("delegated in another operator's name", func(t *format.Token) { t.Operator = 2 }),
		overstepped("its delegation's rate raised", func(t *format.Token) { t.Delegation.Rate++ }),
		bad("marked, with no limits", "nrtoken1."+base64.RawURLEncoding.EncodeToString(noLimits), "malformed"),
	}
}

// signatures has the cases on which Ed25519 libraries differ, and ZIP 215 rules.
func signatures() []vector {
	digest := format.Hash{42}
	input := func(a format.Address, s format.Signature) string { return encode(&a, &digest, &s) }
	zeroS := func(r format.Address) (s format.Signature) {
		copy(s[:], r[:])
		return s
	}
	signature := home.Sign(alice, digest)
	return []vector{
		good("ordinary", input(alice.Address(), signature), nil),
		good("key and R of small order", input(identity, zeroS(identity)), nil),
		good("holds only with the cofactor", input(identity, zeroS(format.Address{})), nil),
		good("key not canonical", input(pastPrime(1), zeroS(identity)), nil),
		good("R not canonical", input(identity, zeroS(pastPrime(1))), nil),
		good("R with the sign bit of x = 0", input(identity, zeroS(format.Address{0: 1, 31: 0x80})), nil),
		bad("another key's", input(bob.Address(), signature), "bad_signature"),
		bad("key not on the curve", input(format.Address{2}, zeroS(identity)), "bad_signature"),
		bad("S not reduced", input(alice.Address(), plusOrder(signature)), "bad_signature"),
	}
}

func plusOrder(signature format.Signature) format.Signature {
	order := try.Value(hex.DecodeString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"))
	s := signature[32:]
	slices.Reverse(s)
	new(big.Int).Add(new(big.Int).SetBytes(s), new(big.Int).SetBytes(order)).FillBytes(s)
	slices.Reverse(s)
	return signature
}
