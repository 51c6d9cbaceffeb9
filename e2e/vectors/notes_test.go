package vectors

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha512"
	"math"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

var (
	noteTime = time.UnixMilli(1_800_000_000_000)
	dollars  = seal.Content{From: alice.Address(), Asset: "USD", Amount: 300, Memo: []byte("order 17")}
)

func sealed(to format.Key, stamp *format.Stamp, content seal.Content) *format.Note {
	note := format.NewNote(to.Address(), noteTime, stamp)
	must(seal.Seal(home, alice, &note, content))
	return &note
}

// altered changes a good note, and gives it the id that then fits.
func altered(change func(*format.Note)) string {
	note := sealed(bob, nil, dollars)
	change(note)
	note.Identify(home)
	return encode(note)
}

func bobsHPKEKey() hpke.PrivateKey {
	seed := bob.Seed()
	scalar := sha512.Sum512(seed[:])
	return try.Value(hpke.NewDHKEMPrivateKey(try.Value(ecdh.X25519().NewPrivateKey(scalar[:32]))))
}

// resealed opens a good note as Bob, and seals what change makes of its plaintext.
func resealed(change func(plain []byte) []byte) string {
	return altered(func(note *format.Note) {
		key, info := bobsHPKEKey(), note.Envelope(home)
		plain := try.Value(hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info[:], note.Sealed))
		note.Sealed = try.Value(hpke.Seal(key.PublicKey(), hpke.HKDFSHA256(), hpke.AES128GCM(), info[:], change(plain)))
	})
}

var bobsOutput = &seal.Origin{Partition: bob.Address(), Number: 300, Index: 1023, Note: format.NoteID{7}}

func routed(route seal.Route) seal.Content {
	content := dollars
	content.Route = route
	return content
}

func notes() []vector {
	stamp := &format.Stamp{Partition: alice.Address(), Number: 2}
	opens := func(name string, stamp *format.Stamp, content seal.Content) vector {
		content.From = alice.Address()
		return good(name, encode(sealed(bob, stamp, content)), contentFields(content))
	}
	says := func(content seal.Content) string { return encode(sealed(bob, nil, content)) }
	direct := sealed(bob, nil, dollars)
	countersigned := format.NewNote(bob.Address(), noteTime, nil)
	must(seal.Seal(home, format.RecoveryKey{Desk: alice, Secret: bob}.Replacement(home, 1), &countersigned, dollars))
	unsigned := routed(seal.Route{Countersignature: &format.Countersignature{Signer: bob.Address()}})
	otherID, otherNetwork := *direct, *direct
	otherID.ID[31] ^= 1
	otherNetwork.Identify(abroad)
	return []vector{
		opens("direct", nil, dollars),
		opens("an output", &format.Stamp{Account: format.Hash{9}, Partition: alice.Address(), Number: 1 << 60, Index: 1023}, dollars),
		opens("a message with no asset", nil, seal.Content{Memo: []byte("\xff\x00<b>")}),
		opens("the largest amount and asset", nil, seal.Content{Asset: strings.Repeat("~", 32), Amount: math.MaxUint64}),
		bad("cut short", encode(direct)[:200], "malformed"),
		bad("a byte after the end", encode(direct)+"00", "malformed"),
		bad("another id", encode(&otherID), "wrong_id"),
		bad("of another network", encode(&otherNetwork), "wrong_id"),
		bad("sealed to another key", encode(sealed(alice, nil, dollars)), "unreadable"),
		bad("nothing sealed", altered(func(n *format.Note) { n.Sealed = nil }), "unreadable"),
		bad("a flipped bit", altered(func(n *format.Note) { n.Sealed[40] ^= 1 }), "unreadable"),
		bad("enc of small order", altered(func(n *format.Note) { clear(n.Sealed[:32]) }), "unreadable"),
		bad("another time", altered(func(n *format.Note) { n.ID[5]++ }), "unreadable"),
		bad("stamped afterwards", altered(func(n *format.Note) { n.Stamp = &format.Stamp{Partition: alice.Address()} }), "unreadable"),
		bad("an amount of no asset", says(seal.Content{Amount: 1}), "bad_content"),
		bad("an escape in the asset", says(seal.Content{Asset: "\x1b[2J", Amount: 1}), "bad_content"),
		bad("a newline after the asset", says(seal.Content{Asset: "USD\n", Amount: 1}), "bad_content"),
		bad("a byte order mark before the asset", says(seal.Content{Asset: "\ufeffUSD", Amount: 1}), "bad_content"),
		bad("an asset of 33 bytes", says(seal.Content{Asset: strings.Repeat("A", 33), Amount: 1}), "bad_content"),
		bad("a byte after the signature", resealed(func(plain []byte) []byte { return append(plain, 0) }), "bad_content"),
		bad("a sender of small order", resealed(func([]byte) []byte {
			return codec.Encode(sequence{&seal.Content{From: identity}, &format.Signature{1}})
		}), "bad_content"),
		bad("an empty route", resealed(func(plain []byte) []byte { return append(plain, 0, 0, 0, 0) }), "bad_content"),
		bad("sealed again by its recipient", resealed(slices.Clone), "forged"),
		bad("stamped by another partition", encode(sealed(bob, &format.Stamp{Partition: bob.Address(), Number: 1}, dollars)), "not_payer"),
		opens("a return", stamp, routed(seal.Route{Returns: bobsOutput})),
		opens("a part to pass on", stamp, routed(seal.Route{PassTo: new(alice.Address()), Whole: 1000})),
		opens("the return of one that was passed on", stamp, routed(seal.Route{Returns: bobsOutput, For: &seal.Origin{Partition: alice.Address(), Number: 1}})),
		good("from a key that a recovery made", encode(&countersigned), contentFields(dollars)),
		bad("a countersignature that does not hold", says(unsigned), "forged"),
		bad("a countersigned output", encode(sealed(bob, stamp, unsigned)), "bad_content"),
		bad("a direct note with a route", says(routed(seal.Route{Returns: bobsOutput})), "bad_content"),
		bad("a return of nothing", encode(sealed(bob, stamp, seal.Content{Route: seal.Route{Returns: bobsOutput}})), "bad_content"),
		bad("both to pass on and passed on", encode(sealed(bob, stamp, routed(seal.Route{PassTo: new(alice.Address()), For: bobsOutput}))), "bad_content"),
	}
}
