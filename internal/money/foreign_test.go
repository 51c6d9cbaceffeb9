package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

var abroad = format.Hash{8}

func TestOnlyTheOperatorsSayThatAKeyIsAForeignDesk(t *testing.T) {
	for standing, want := range map[format.Hash]uint64{{}: 0, treasuryID: 0, abroad: 40} {
		home := newChain(teller)
		home.Answers[Need{Question: Heirs, Desk: alice}] = Answer{Yes: true, Treasury: standing}
		home.book(t, Read, from(desk, &slip.Recall{Payer: alice, Payee: alice}))
		home.book(t, Credited, wages(alice, "USD", 7))
		home.book(t, Credited, from(desk, &slip.Sweep{Debts: []slip.Holding{{Owner: slip.WalletOf(alice), Asset: "USD", Amount: ledger.Sum{Lo: 40}}}}))
		if got := home.sum(SuspenseKey(slip.WalletOf(alice), "USD")).Lo; got != want || !home.balances.Of("USD").Equals64(47-want) {
			t.Errorf("%d are in suspense, want %d, and the accounts hold %v", got, want, home.balances)
		}
	}
}

func TestAnHeirCannotSayWhoseAnEarlierDebtWas(t *testing.T) {
	leaver, heir := addressOf(7), addressOf(8)
	for _, whose := range []*seal.Origin{nil, {Partition: bob, Number: 1}} {
		payer := newChain(desk)
		payer.records[ledger.OwedKey(leaver, "USD")] = codec.Encode(&ledger.Sum{Lo: 40})
		payer.Answers[Need{Question: Heirs, Desk: leaver}] = Answer{Yes: true, Heirs: []format.Address{heir}}
		payer.book(t, Suspended, &Note{From: heir, Stamp: &format.Stamp{Account: abroad, Partition: heir, Number: 1}, Plain: &seal.Content{
			Asset: "USD", Amount: 40, Memo: []byte("in place of desk " + leaver.String() + ": no"), Route: seal.Route{Returns: &seal.Origin{Partition: desk, Number: 1}, For: whose},
		}})
		if got := payer.sum(SuspenseKey(slip.WalletOf(leaver), "USD")).Lo; got != 40 || len(payer.records) != 1 {
			t.Errorf("the desk has %q", payer.records)
		}
	}
}
