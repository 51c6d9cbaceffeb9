package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha512"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/slip/sliptest"
	"noterelay.example/noterelay/internal/testnet/try"
)

var (
	alicesKey = DeskOutputKey(net, alice)
	purchase  = slip.Payment{Payer: alice.Address(), Payee: bob.Address(), Ref: sliptest.Ref, Asset: "USD", Amount: 300}
)

func unsealed(to format.Address, index int, s slip.Slip) Unsealed {
	return Unsealed{new(format.NewNote(to, time.Now(), &format.Stamp{Partition: alice.Address(), Number: 7, Index: uint16(index)})), s}
}

// bundled returns slips as the outputs of one transition of Alice's.
func bundled(t testing.TB, to format.Key, slips ...slip.Slip) (notes []*format.Note) {
	t.Helper()
	var bundle []Unsealed
	for i, s := range slips {
		bundle = append(bundle, unsealed(to.Address(), i, s))
		notes = append(notes, bundle[i].Note)
	}
	if err := NewSealer(net, alice).Bundle(bundle); err != nil {
		t.Fatal(err)
	}
	return notes
}

func transfers(count int) (slips []slip.Slip) {
	for i := range count {
		t := &slip.Transfer{Payment: purchase}
		t.Amount += uint64(i)
		slips = append(slips, t)
	}
	return slips
}

func openSlip(key format.Key, note *format.Note) OpenedSlip {
	return NewOpener(net, key).OpenSlips([]*format.Note{note})[0]
}

func TestEachKindOpensOnlyInItsKindOfNote(t *testing.T) {
	for _, sample := range sliptest.Samples(alice.Address(), bob.Address()) {
		direct := format.NewNote(bob.Address(), time.Now(), nil)
		if err := NewSealer(net, alice).Direct(&direct, sample.Slip); err != nil {
			t.Fatal(err)
		}
		right, wrong := bundled(t, bob, sample.Slip)[0], &direct
		if sample.Direct {
			right, wrong = wrong, right
		}
		if got := openSlip(bob, right); !reflect.DeepEqual(got, OpenedSlip{From: alice.Address(), Slip: sample.Slip}) {
			t.Errorf("%s opens as %+v", sample.Name, got)
		}
		_, isDeal := sample.Slip.(slip.Deal)
		if _, either := sample.Slip.(*slip.Recall); !either && !isDeal && !errors.Is(openSlip(bob, wrong).Err, errMalformed) {
			t.Errorf("%s opens in the wrong kind of note", sample.Name)
		}
		if !errors.Is(openSlip(carol, right).Err, errUnreadable) || !errors.Is(open(bob, right).Err, errUnreadable) {
			t.Errorf("%s opens for another key, or as a plain note", sample.Name)
		}
	}
}

func TestNoPlainNoteLooksLikeASlip(t *testing.T) {
	for range 200 {
		if IsSlip(sealed(t, nil, Content{})) {
			t.Fatal("a plain note has the mark")
		}
	}
}

func TestEachNoteOfABundleOpensAloneAndInAnyOrder(t *testing.T) {
	slips := transfers(11)
	notes := bundled(t, bob, slips...)
	slices.Reverse(notes)
	slices.Reverse(slips)
	for i, together := range NewOpener(net, bob).OpenSlips(notes) {
		own, err := OpenOwnSlip(net, alicesKey, notes[i])
		for _, got := range []slip.Slip{together.Slip, openSlip(bob, notes[i]).Slip, own} {
			if !reflect.DeepEqual(got, slips[i]) {
				t.Errorf("note %d opens as %+v, %v", i, got, err)
			}
		}
	}
	if _, err := OpenOwnSlip(net, DeskOutputKey(net, carol), notes[0]); err == nil {
		t.Error("another desk's key opens it")
	}
}

func TestBundlesKeepARecipientsSlipsTogetherAndPoolTheFew(t *testing.T) {
	var outputs []Unsealed
	for i, to := range "abacadaeebf" {
		outputs = append(outputs, unsealed(format.Address{byte(to)}, i, nil))
	}
	var got []string
	for _, bundle := range Bundles(outputs) {
		var recipients []byte
		for _, out := range bundle {
			recipients = append(recipients, out.Note.To[0])
		}
		got = append(got, string(recipients))
	}
	if !slices.Equal(got, []string{"aaaa", "bbcd", "eef"}) {
		t.Errorf("got %v", got)
	}
}

// Twin tellers can answer one order in one millisecond, at one place of one transition, with different balances.
func TestRivalDraftsShareNoKey(t *testing.T) {
	for _, s := range []slip.Slip{transfers(1)[0], &slip.Advice{Event: slip.Paid, Ref: sliptest.Ref}} {
		blank, keys := unsealed(bob.Address(), 0, s).Note, map[messageKey]bool{}
		for _, twin := range []*Sealer{NewSealer(net, alice), NewSealer(net, alice)} {
			for range 2 {
				note := *blank
				try.OK(t, twin.Bundle([]Unsealed{{&note, s}}))
				keys[libraryKey(&note)] = true
			}
		}
		if len(keys) != 4 {
			t.Errorf("four drafts of a %T have %d keys", s, len(keys))
		}
	}
}

// libraryKey derives a note's key as Bob, with the standard library's HPKE.
func libraryKey(note *format.Note) messageKey {
	head := (*slipHead)(note.Sealed)
	seed, enc, info, envelope := bob.Seed(), head.enc(), lineInfo(net, note.To), note.Envelope(net)
	scalar := sha512.Sum512(seed[:])
	key := try.Value(hpke.NewDHKEMPrivateKey(try.Value(ecdh.X25519().NewPrivateKey(scalar[:32]))))
	context := try.Value(hpke.NewRecipient(enc[:], key, hpke.HKDFSHA256(), hpke.AES128GCM(), info[:]))
	return messageKey(try.Value(context.Export(string(head.salt())+string(envelope[:]), keyBytes)))
}

func libraryBox(note *format.Note) *box { return libraryKey(note).box() }

// tampered returns what Bob can make of a note that he has opened.
func tampered(note *format.Note, change func(*format.Note, *sealedSlip)) *format.Note {
	var plain sealedSlip
	head := len(slipHead{})
	if err := codec.Decode(try.Value(libraryBox(note).open(note.Sealed[head:])), &plain); err != nil {
		panic(err)
	}
	other := format.Note{ID: note.ID, To: note.To, Stamp: new(*note.Stamp), Sealed: bytes.Clone(note.Sealed[:head])}
	change(&other, &plain)
	other.Sealed = libraryBox(&other).seal(other.Sealed, codec.Encode(&plain))
	return &other
}

func TestARecipientCannotMakeASecondValidNote(t *testing.T) {
	notes := bundled(t, bob, transfers(3)...)
	if same := tampered(notes[0], func(*format.Note, *sealedSlip) {}); !bytes.Equal(same.Sealed, notes[0].Sealed) {
		t.Fatal("the standard library makes other bytes")
	}
	for name, change := range map[string]func(*format.Note, *sealedSlip){
		"amount": func(_ *format.Note, s *sealedSlip) { s.Slip.(*slip.Transfer).Amount++ },
		"size":   func(_ *format.Note, s *sealedSlip) { s.path.Size = 4 }, // which leads to the same root
		"salt":   func(n *format.Note, _ *sealedSlip) { n.Sealed[encBytes]++ },
		"enc":    func(n *format.Note, _ *sealedSlip) { n.Sealed[0]++ },
		"time":   func(n *format.Note, _ *sealedSlip) { n.ID[5]++ },
		"index":  func(n *format.Note, _ *sealedSlip) { n.Stamp.Index++ },
		"payer":  func(n *format.Note, _ *sealedSlip) { n.Stamp.Partition = carol.Address() },
	} {
		forged := tampered(notes[0], change)
		opened := NewOpener(net, bob).OpenSlips([]*format.Note{notes[1], forged, notes[2]})
		if !errors.Is(opened[1].Err, errForged) || opened[0].Err != nil || opened[2].Err != nil {
			t.Errorf("with another %s: %+v", name, opened)
		}
		if _, err := OpenOwnSlip(net, alicesKey, forged); err == nil {
			t.Errorf("its payer opens it with another %s", name)
		}
	}
}

func TestASlipThatNamesAnUnusableKeyIsMalformed(t *testing.T) {
	transfer := &slip.Transfer{Payment: purchase}
	transfer.Payee = format.Address{}
	if got := openSlip(bob, bundled(t, bob, transfer)[0]); !errors.Is(got.Err, errMalformed) {
		t.Errorf("it opens as %+v", got)
	}
}

func TestATellerSeesNoMemo(t *testing.T) {
	memo := []byte("wages for March")
	got := openSlip(carol, bundled(t, carol, &slip.Transfer{Payment: purchase, Memo: memo})[0]).Slip.(*slip.Transfer)
	if len(got.Memo) > 0 || bytes.Contains(got.Enclosure, memo) {
		t.Fatalf("the teller reads %+v", got)
	}
	if _, err := NewOpener(net, carol).OpenEnclosure(purchase, got.Enclosure); err == nil {
		t.Error("the teller opens the enclosure")
	}
	payees, payeesErr := NewOpener(net, bob).OpenEnclosure(purchase, got.Enclosure)
	payers, payersErr := NewSealer(net, alice).OpenOwnEnclosure(purchase, got.Enclosure)
	if !bytes.Equal(payees, memo) || !bytes.Equal(payers, memo) {
		t.Errorf("the payee reads %q, %v, and the payer %q, %v", payees, payeesErr, payers, payersErr)
	}
}

func TestAnEnclosureBelongsToOnePaymentOfItsPayer(t *testing.T) {
	enclosure, opener := try.Value(NewSealer(net, alice).Enclose(purchase, []byte("a"))), NewOpener(net, bob)
	if !bytes.Equal(enclosure, try.Value(NewSealer(net, alice).Enclose(purchase, []byte("a")))) {
		t.Error("a repeat has other bytes")
	}
	if other := try.Value(NewSealer(net, alice).Enclose(purchase, []byte("b"))); bytes.Equal(other[:saltBytes], enclosure[:saltBytes]) {
		t.Error("two memos share a key")
	}
	for name, change := range map[string]func(*slip.Payment){
		"payer": func(p *slip.Payment) { p.Payer = carol.Address() }, "ref": func(p *slip.Payment) { p.Ref[9]++ },
		"asset": func(p *slip.Payment) { p.Asset = "EUR" }, "amount": func(p *slip.Payment) { p.Amount-- },
	} {
		other := purchase
		change(&other)
		if _, err := opener.OpenEnclosure(other, enclosure); err == nil {
			t.Errorf("it opens with another %s", name)
		}
	}
	if _, err := opener.OpenEnclosure(purchase, try.Value(NewSealer(net, carol).Enclose(purchase, []byte("a")))); !errors.Is(err, errForged) {
		t.Errorf("a teller's own enclosure: %v", err)
	}
}

func TestTheLargestSlipsFitInANoteAndItsBounce(t *testing.T) {
	widest, payment := strings.Repeat("A", ledger.MaxAsset), purchase
	payment.Asset, payment.Amount = widest, 1<<64-1
	enclosure := try.Value(NewSealer(net, alice).Enclose(payment, make([]byte, MaxMemo)))
	note := bundled(t, bob, append(transfers(format.MaxOutputs-1), &slip.Transfer{Payment: payment, Enclosure: enclosure})...)[format.MaxOutputs-1]
	bounce := format.Bounce(net, format.Hash{}, note)
	if paid, _, err := bounce.Bounced(); err != nil || len(bounce.Sealed) > MaxMemo+SlipOverhead || openSlip(bob, paid).Err != nil {
		t.Errorf("a transfer of %d bytes does not bounce whole: %v", len(note.Sealed), err)
	}
	advice := &slip.Advice{Event: slip.Paid, Asset: widest, Amount: ledger.Sum{Lo: 1<<64 - 1}, Enclosure: enclosure}
	for i := range slip.MaxListed {
		advice.Balances = append(advice.Balances, ledger.Balance{Asset: widest[2:] + string([]byte{'A' + byte(i/16), 'A' + byte(i%16)}), Amount: uint128.Max})
	}
	if size := len(bundled(t, bob, append(transfers(format.MaxOutputs-1), advice)...)[format.MaxOutputs-1].Sealed); size > format.MaxSealed {
		t.Errorf("an advice is sealed to %d bytes", size)
	}
}

// FuzzOpenSlip checks that whatever opens is what was signed.
func FuzzOpenSlip(f *testing.F) {
	want := transfers(1)[0]
	note := bundled(f, bob, want)[0]
	cipher, head, opener := libraryBox(note), note.Sealed[:len(slipHead{})], NewOpener(net, bob)
	signed := try.Value(cipher.open(note.Sealed[len(head):]))
	f.Add(signed)
	f.Fuzz(func(t *testing.T, plain []byte) {
		other := *note
		other.Sealed = cipher.seal(bytes.Clone(head), plain)
		if got := opener.OpenSlips([]*format.Note{&other})[0]; (got.Err == nil) != bytes.Equal(plain, signed) {
			t.Errorf("%x opens as %+v", plain, got)
		}
		if memo, err := opener.OpenEnclosure(purchase, plain); err == nil && len(plain) > 0 {
			t.Errorf("%x opens as the enclosure %q", plain, memo)
		}
	})
}
