package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

var (
	testNet     = new(format.Network).Afresh()
	alicesWords = format.RecoveryKey{Desk: format.KeyFromSeed([32]byte{5}), Secret: format.KeyFromSeed([32]byte{7})}
)

func signedBy(key format.Key, s slip.Slip) *Note {
	return &Note{From: key.Address(), Slip: slip.From(key, s)}
}

func homeOfAlice(t testing.TB) *chain {
	home := newChain(teller)
	home.Net = testNet
	home.book(t, Credited, wages(alice, "USD", 1<<40))
	return home
}

func TestWordsAddNothingToAPayment(t *testing.T) {
	pay := func(key format.Key) (written, sent int) {
		home := homeOfAlice(t)
		home.book(t, Read, signedBy(key, new(slip.Inquiry)))
		note, d := signedBy(key, purchase(alice, 1, shop, "USD", 5).Slip), home.draft()
		if got := d.Book(note); got.Outcome != Paid {
			t.Fatalf("the verdict is %+v", got)
		}
		for _, out := range append(d.Outputs, Output{Slip: note.Slip}) {
			sent += len(codec.Encode(&slip.Any{Slip: out.Slip}))
		}
		return d.Change, sent
	}
	written, sent := pay(alicesWords.Desk)
	if w, s := pay(alicesWords.Desk.ProtectedBy(alicesWords.Secret.Address())); w != written || s != sent {
		t.Errorf("with words it writes %d bytes and sends %d, and without %d and %d", w, s, written, sent)
	}
	w, s := pay(alicesWords.WalletKey(testNet, 1))
	t.Logf("a recovered wallet's writes %d bytes more, and sends %d more", w-written, s-sent)
}

func TestATellersThiefCannotHandItselfAWallet(t *testing.T) {
	home, key := homeOfAlice(t), alicesWords.WalletKey(testNet, 1)
	home.book(t, Read, signedBy(key, new(slip.Inquiry)))
	forged := key.WalletCustody()
	forged.Signer = bob
	home.records[custodyKey(slip.WalletOf(alice))], home.Recovered = codec.Encode(&forged), true
	order := purchase(alice, 1, shop, "USD", 5).Slip
	home.book(t, Read, &Note{From: bob, Slip: &slip.Mandate{Wallet: alice, Custody: forged, Slip: order}})
	home.book(t, Paid, signedBy(key, order))
}

func TestABounceOffAReplacedKeyMovesNothing(t *testing.T) {
	home := homeOfAlice(t)
	told := only[*slip.Advice](t, home.book(t, Credited, wages(alice, "EUR", 7)))
	home.book(t, Read, signedBy(alicesWords.WalletKey(testNet, 1), new(slip.Inquiry)))
	bounce := &Bounce{Paid: format.Stamp{Account: treasuryID, Partition: teller},
		Open: func(seal.OutputKey) slip.Slip { return told }}
	home.book(t, Read, &Note{From: alice, Stamp: &format.Stamp{Account: format.Hash{1}, Partition: alice}, Bounce: bounce})
	if got := home.balances.Of("EUR"); got.Lo != 7 {
		t.Fatalf("the teller keeps %v EUR", got)
	}
}

func TestAPaymentToANewKeysMailboxIsNotTheWallets(t *testing.T) {
	home, key := homeOfAlice(t), alicesWords.WalletKey(testNet, 1)
	stated := home.book(t, Read, signedBy(key, new(slip.Inquiry)))
	wallet := newChain(key.Address())
	wallet.Wallet = alice
	wallet.book(t, Read, from(teller, stated[len(stated)-1].Slip))
	stray := from(teller, only[*slip.Advice](t, home.book(t, Credited, wages(key.Address(), "USD", 1))))
	stray.Stamp.Number++
	wallet.book(t, Read, stray)
	if view := wallet.draft().View(treasuryID); view.Balances.Of("USD").Lo != 1<<40 {
		t.Fatalf("the wallet believes %+v", view)
	}
}
