package client_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAChainTellsUntilWhenItCountedItsDues(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 1)
	wallet := tr.walletOwedBy(tr.desks[0])
	tr.extendAsEarlier(wallet, func(*format.Transition, *ledger.Change) {})
	tr.addTellers()
	if last := try.Value(tr.client.LastWithDues(t.Context(), wallet)); len(last) != 1 || last["USD"] != 2 {
		t.Errorf("before its conversion it says %v, want its head, 2", last)
	}
	tr.receive(wallet, 0)
	last := try.Value(tr.client.LastWithDues(t.Context(), wallet))["USD"]
	for number, want := range map[uint64]uint64{last: 105, last + 1: 5} {
		if own := try.Value(tr.client.BalancesAfter(t.Context(), wallet, number)).Of("USD"); !own.Equals64(want) {
			t.Errorf("it says %d, but after transition %d its own balance is %v, not %d", last, number, own, want)
		}
	}
}
