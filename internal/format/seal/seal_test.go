package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

var (
	alice, bob, carol = format.GenerateKey(), format.GenerateKey(), format.GenerateKey()
	net, _            = format.NewNetwork("test", 4, []format.Operator{{Key: carol.Address()}})
)

func sealed(t testing.TB, stamp *format.Stamp, content Content) *format.Note {
	t.Helper()
	note := format.NewNote(bob.Address(), time.Now(), stamp)
	if err := Seal(net, alice, &note, content); err != nil {
		t.Fatal(err)
	}
	return &note
}

func open(key format.Key, note *format.Note) Opened {
	return NewOpener(net, key).Open([]*format.Note{note})[0]
}

// reseal encrypts a plaintext as it is, the way that anyone who knows it could.
func reseal(t *testing.T, note format.Note, plain func(enc []byte) plaintext) *format.Note {
	t.Helper()
	enc, sealer, err := setup(secret([]byte(rand.Text()+rand.Text())), note.To, note.Envelope(net))
	if err != nil {
		t.Fatal(err)
	}
	note.Sealed = sealer.seal(enc, codec.Encode(new(plain(enc))))
	return &note
}

func TestTheLargestNoteOpens(t *testing.T) {
	content := Content{Asset: string(bytes.Repeat([]byte("A"), 32)), Amount: 1<<64 - 1, Memo: make([]byte, MaxMemo)}
	note := sealed(t, nil, content)
	if size := len(note.Sealed); size > MaxMemo+Overhead || size > format.MaxSealed {
		t.Errorf("sealed to %d bytes", size)
	}
	got := open(bob, note)
	if got.Err != nil || got.From != alice.Address() || got.Asset != content.Asset || got.Amount != content.Amount || len(got.Memo) != MaxMemo {
		t.Errorf("opened as %v, %q, %d", got.Err, got.Asset, got.Amount)
	}
}

// This follows docs/internals/encoding.md with the standard library alone.
func TestTheDocumentedBytes(t *testing.T) {
	note := sealed(t, nil, Content{Asset: "USD", Amount: 300, Memo: []byte("hi")})
	digest := func(purpose string, parts ...[]byte) []byte {
		sum := sha256.Sum256(slices.Concat([]byte("noterelay/1/"+purpose+"\x00"), net.ID[:], slices.Concat(parts...)))
		return sum[:]
	}
	seed, from := bob.Seed(), alice.Address()
	scalar := sha512.Sum512(seed[:])
	x, _ := ecdh.X25519().NewPrivateKey(scalar[:32])
	private, _ := hpke.NewDHKEMPrivateKey(x)
	envelope := digest("envelope", note.ID[:6], note.To[:], []byte{0})
	plain, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES128GCM(), envelope, note.Sealed)
	content := slices.Concat(from[:], []byte("\x03USD\xac\x02\x02hi"))
	signature, found := bytes.CutPrefix(plain, content)
	if err != nil || !found || !ed25519.Verify(from[:], digest("content", envelope, note.Sealed[:32], content), signature) {
		t.Errorf("plaintext %x, error %v", plain, err)
	}
}

func TestBadNotesDoNotSpoilTheirBatch(t *testing.T) {
	good := sealed(t, nil, Content{Asset: "USD", Amount: 5})
	opener := NewOpener(net, bob)
	original, _, _ := opener.decrypt(good)
	changed := func(change func(*format.Note)) *format.Note {
		note := *good
		note.Sealed = slices.Clone(note.Sealed)
		change(&note)
		return &note
	}
	identity := format.Address{1}
	cases := []struct {
		name string
		note *format.Note
		want error
	}{
		{"good", good, nil},
		{"output", sealed(t, &format.Stamp{Partition: alice.Address()}, Content{}), nil},
		{"empty", changed(func(n *format.Note) { n.Sealed = nil }), errUnreadable},
		{"flipped", changed(func(n *format.Note) { n.Sealed[40] ^= 1 }), errUnreadable},
		{"other time", changed(func(n *format.Note) { n.ID[5]++ }), errUnreadable},
		{"stamped later", changed(func(n *format.Note) { n.Stamp = &format.Stamp{Partition: alice.Address()} }), errUnreadable},
		{"another's output", sealed(t, &format.Stamp{Partition: carol.Address()}, Content{}), errNotPayer},
		{"no asset", sealed(t, nil, Content{Amount: 1}), errMalformed},
		{"escape in asset", sealed(t, nil, Content{Asset: "\x1b[2J", Amount: 1}), errMalformed},
		{"sealed again", reseal(t, *good, func([]byte) plaintext { return original }), errForged},
		{"small-order sender", reseal(t, *good, func([]byte) plaintext { return plaintext{Content{From: identity}, format.Signature{1}} }), errMalformed},
	}
	var notes []*format.Note
	for _, c := range cases {
		notes = append(notes, c.note)
	}
	for i, got := range opener.Open(notes) {
		if got.Err != cases[i].want || got.Err != nil && got.Amount != 0 {
			t.Errorf("%s: got %v with amount %d, want %v", cases[i].name, got.Err, got.Amount, cases[i].want)
		}
	}
	if got := open(carol, good); got.Err != errUnreadable {
		t.Errorf("another key: %v", got.Err)
	}
}

func TestUnusableAddressesAreRefused(t *testing.T) {
	nonCanonical := format.Address(bytes.Repeat([]byte{0xff}, 32))
	nonCanonical[0], nonCanonical[31] = 0xf0, 0x7f // y = p + 3, a point of large order
	for _, to := range []format.Address{{}, {1}, {2}, nonCanonical} {
		if err := Seal(net, alice, &format.Note{To: to}, Content{}); !errors.Is(err, ErrBadAddress) {
			t.Errorf("%x: %v", to[:], err)
		}
	}
	if err := CheckAddress(format.Address{3}); err != nil {
		t.Errorf("the canonical form of the same point: %v", err)
	}
}

func BenchmarkSeal(b *testing.B) {
	for b.Loop() {
		sealed(b, nil, Content{Asset: "USD", Amount: 5, Memo: make([]byte, 256)})
	}
}

func BenchmarkOpen(b *testing.B) {
	for _, count := range []int{1, 32, 128, 256} {
		var notes []*format.Note
		for range count {
			notes = append(notes, sealed(b, nil, Content{Asset: "USD", Amount: 5, Memo: make([]byte, 256)}))
		}
		opener := NewOpener(net, bob)
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			for b.Loop() {
				opener.Open(notes)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/note")
		})
	}
}
