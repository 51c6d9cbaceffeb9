package account

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
)

func TestACarryOverGoesOnWhileAnyBalanceIsSaved(t *testing.T) {
	debts := make([]client.Debt, 3*carryAtOnce)
	for i := range debts {
		debts[i].Amount = uint64(i)
	}
	saved, tries := map[uint64]bool{}, map[uint64]int{}
	err := carryAll(debts, func(debt client.Debt, done func(client.Result)) {
		tries[debt.Amount]++
		if debt.Amount%2 == 0 && tries[debt.Amount] == 1 {
			done(client.Result{Err: client.ErrInDoubt})
			return
		}
		saved[debt.Amount] = true
		done(client.Result{})
	})
	if err != nil || len(saved) != len(debts) {
		t.Errorf("%d of %d were saved: %v", len(saved), len(debts), err)
	}
	err = carryAll(debts, func(_ client.Debt, done func(client.Result)) { done(client.Result{Err: client.ErrInDoubt}) })
	if !errors.Is(err, client.ErrInDoubt) {
		t.Errorf("in an outage it ended with %v", err)
	}
}
