package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAMemberVouchesOnlyForADeskThatItCannotHavePaid(t *testing.T) {
	vouches := func(tr *treasury, desk client.Key) bool {
		account := try.Value(tr.client.Latest(t.Context(), tr.desks[0], tr.account))
		root := &client.Root{Account: account.ID(tr.Network), Leaves: []client.Leaf{{Partition: desk.Address()}}}
		return slices.Contains(try.Value(tr.client.Unjoined(t.Context(), account, root)), desk.Address())
	}
	young, listed := withListedKey(t)
	if !vouches(young, listed) || vouches(young, young.desks[1]) {
		t.Error("in a new treasury it must vouch for a desk that has not joined, and not for one whose join the root lacks")
	}
	l, later := newLateJoin(t, untagged), client.GenerateKey()
	l.addTellers()
	l.add(later)
	if vouches(l.treasury, l.late) || !vouches(l.treasury, later) {
		t.Error("in an old treasury it must vouch only for a desk that was listed after the tellers")
	}
}
