package upgrade

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money/suspense"
)

// Two desks paid a wallet 100 each, and it spent 100 at a third.
func TestSpendingIsChargedToWhatTheWalletCollectedUnlessThatIsCarriedOver(t *testing.T) {
	account := &format.Account{Partitions: []format.Address{address(0), address(1), address(2)}}
	debt := Debt{Wallet: address(9), Asset: "USD", Amount: 100}
	for _, c := range []struct {
		shares []Share
		want   [2]uint64
	}{
		{nil, [2]uint64{100, 0}},
		{[]Share{{address(1), debt}}, [2]uint64{0, 100}},
		{[]Share{{address(0), Debt{Wallet: debt.Wallet, Asset: "USD", Amount: 30}}}, [2]uint64{30, 70}},
	} {
		for i, want := range c.want {
			debts, err := Unspent(account, address(i), &Tally{Desk: address(0), Paid: []Debt{debt}, Unspendable: []Debt{debt}},
				&Tally{Desk: address(1), Paid: []Debt{debt}}, &Tally{Desk: address(2), Credited: []Debt{debt}, Shares: c.shares})
			if got := sumsOf(debts)[purse{debt.Wallet, "USD"}]; err != nil || got != want {
				t.Errorf("after %v desk %d owes %d, want %d: %v", c.shares, i, got, want, err)
			}
		}
	}
}

func TestAReturnWithNoAmountLowersTheDebtWhenItIsSettled(t *testing.T) {
	for _, carriedFirst := range []bool{true, false} {
		books, payee := records{}, address(0)
		carry := func() {
			Carry(books, desk.Address(), Debt{Wallet: payee, Asset: "USD", Amount: 100}, new(ledger.Balances))
		}
		if carriedFirst {
			carry()
		}
		suspense.Enter(books, suspense.Entry{Cause: suspense.Unreadable, Party: payee, Count: 1, Desk: desk.Address(), Number: 1})
		keys, entries := books.entries()
		suspense.Settle(books, keys[0], entries[0], suspense.Decision{To: suspense.ToBalance, Asset: "USD", Amount: 60})
		if !carriedFirst {
			carry()
		}
		if owed := suspense.SumIn(books[ledger.OwedKey(payee, "USD")]); !owed.Equals64(40) {
			t.Errorf("the desk owes %v", owed)
		}
	}
}

func TestACarryOverNamesTheConsumedPaymentsAndKeepsToWhatItHasSaid(t *testing.T) {
	account, tally := &format.Account{Partitions: []format.Address{address(0)}}, &Tally{Desk: address(0)}
	debt := Debt{Wallet: address(9), Asset: "USD", Amount: 10}
	tally.Sum([]Flow{{Debt: debt, Paid: true, Note: format.NoteID{31: 1}}, {Debt: debt, Paid: true, Note: format.NoteID{31: 2}, Unspendable: true}})
	for _, want := range []string{"0000000000000001", ""} {
		if debts, err := Unspent(account, tally.Desk, tally); err != nil || len(debts) != 1 || debts[0].Notes != want {
			t.Errorf("the desk carries over %+v, want the notes %q: %v", debts, want, err)
		}
		tally.Shares = []Share{{tally.Desk, debt}}
	}
}
