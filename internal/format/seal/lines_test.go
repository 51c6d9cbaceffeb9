package seal

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnHeirAndAnOperatorKnowOnlyTheLineOfOutputs(t *testing.T) {
	heirs := try.Value(deriveLine(net, alicesKey, bob.Address()))
	if (*slipHead)(bundled(t, bob, transfers(1)...)[0].Sealed).enc() != heirs.enc {
		t.Error("an output is not on the line that its key gives")
	}
	direct := format.NewNote(bob.Address(), time.Now(), nil)
	try.OK(t, NewSealer(net, alice).Direct(&direct, new(slip.Inquiry)))
	for name, sealed := range map[string][]byte{
		"a direct note": direct.Sealed, "an enclosure": try.Value(NewSealer(net, alice).Enclose(purchase, []byte("a"))),
		"an output for another": bundled(t, carol, transfers(1)...)[0].Sealed,
	} {
		if bytes.Contains(sealed, heirs.enc[:encBytes-1]) {
			t.Errorf("%s is on that line", name)
		}
	}
}

// A payer knows all of its payee's advice but the balance, and may get a note of the same bundle.
func TestARecipientCannotTestAGuessAtAnothersSlip(t *testing.T) {
	mine, theirs := unsealed(bob.Address(), 0, transfers(1)[0]), unsealed(carol.Address(), 1, transfers(1)[0])
	try.OK(t, NewSealer(net, alice).Bundle([]Unsealed{mine, theirs}))
	var sibling format.Hash
	tampered(mine.Note, func(_ *format.Note, s *sealedSlip) { sibling = format.Hash(s.path.Siblings) })
	guess, head := sealedSlip{from: alice.Address(), Any: slip.Any{Slip: theirs.Slip}}, slipHead(theirs.Note.Sealed)
	for _, guesser := range []format.Key{bob, carol} {
		keys, _ := NewOpener(net, guesser).line(head.enc())
		confirmed := format.RootOf([]format.Hash{guess.leaf(net, new(coverOf(net, keys, head, theirs.Note)))}) == sibling
		if confirmed != (guesser.Address() == carol.Address()) {
			t.Errorf("with the %v, confirmed is %v", guesser, confirmed)
		}
	}
}

func TestAPayeeCannotRewriteThePayersOwnMemo(t *testing.T) {
	enclosure, info := try.Value(NewSealer(net, alice).Enclose(purchase, []byte("rent"))), enclosureInfo(net, purchase)
	keys, _ := NewOpener(net, bob).line([encBytes]byte(enclosure[saltBytes:]))
	cipher := keys.key(enclosure[:saltBytes], info).box()
	plain := try.Value(cipher.open(enclosure[enclosureHead:]))
	rewritten := cipher.seal(slices.Clone(enclosure[:enclosureHead]), bytes.Replace(plain, []byte("rent"), []byte("gift"), 1))
	if memo, err := NewSealer(net, alice).OpenOwnEnclosure(purchase, rewritten); !errors.Is(err, errForged) {
		t.Errorf("the payer reads %q, %v", memo, err)
	}
}

func TestAWalletThatVisitsManyShopsKeepsItsHomesLines(t *testing.T) {
	verdict, home := bundled(t, bob, new(slip.Advice)), lineName{to: alice.Address()}
	var saved []byte
	for visit := range 3 * maxSaved {
		sealer, opener := NewSealer(net, bob), NewOpener(net, bob)
		RestoreLines(sealer, opener, saved)
		l := try.Value(sealer.line(home))
		try.OK(t, opener.OpenSlips(verdict)[0].Err)
		if exchanged := SaveLines(sealer, opener) != nil; exchanged != (visit == 0) || l != try.Value(NewSealer(net, bob).line(home)) {
			t.Fatalf("visit %d has another line, or its exchange is %v", visit, exchanged)
		}
		try.Value(sealer.line(lineName{to: format.GenerateKey().Address()}))
		saved = SaveLines(sealer, opener)
		if bytes.Contains(saved, l.keys[:]) || len(saved) > 1024 {
			t.Fatalf("it saves %x", saved)
		}
	}
	for name, input := range map[string][]byte{"another key's lines": saved, "a scrap": saved[:5]} {
		sealer := NewSealer(net, carol)
		RestoreLines(sealer, NewOpener(net, carol), input)
		if _, known := sealer.lines.get(home); known {
			t.Errorf("it takes %s", name)
		}
	}
}

func TestAFloodOfStrangersIsForgottenAndARegularIsNot(t *testing.T) {
	var r recent[int, bool]
	r.put(-1, true)
	for i := range 3 * maxRecent {
		r.put(i, true)
		if i%(maxRecent-1) > 0 {
			continue
		}
		if _, known := r.get(-1); !known {
			t.Fatalf("the regular is forgotten after %d strangers", i)
		}
	}
	if count := len(r.young) + len(r.old); count > 2*maxRecent {
		t.Errorf("it holds %d", count)
	}
}
