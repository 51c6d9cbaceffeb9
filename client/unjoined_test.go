package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAMemberVouchesOnlyForADeskThatItCannotHavePaid(t *testing.T) {
	l := newLateJoin(t, tagged)
	root := &client.Root{Account: l.account.ID(l.Network)}
	for _, desk := range []client.Key{l.desks[0], l.payer, l.late} {
		root.Leaves = append(root.Leaves, client.Leaf{Partition: desk.Address(), Number: l.head(desk)})
	}
	vouches := func(member client.Key) bool {
		return slices.Contains(try.Value(l.client.Unjoined(t.Context(), member, l.account, root)), l.late.Address())
	}
	if !vouches(l.desks[0]) || vouches(l.payer) {
		t.Errorf("a new desk vouches: %t, and one of an earlier release: %t", vouches(l.desks[0]), vouches(l.payer))
	}
	l.join()
	if vouches(l.desks[0]) {
		t.Error("a desk vouches for one whose join the root lacks")
	}
}
