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

func TestAMemberDoesNotVouchWhileAnEntryHasNoAmount(t *testing.T) {
	l := newLateJoin(t, tagged)
	l.addTellers(func(*client.Roster) {})
	l.convert(l.payer, t.TempDir())
	unjoined := func() []client.Address {
		leaves := []client.Leaf{{Partition: l.payer.Address(), Number: l.head(l.payer)}, {Partition: l.late.Address()}}
		return try.Value(l.client.Unjoined(t.Context(), l.payer, l.account, &client.Root{Account: l.account.ID(l.Network), Leaves: leaves}))
	}
	if len(unjoined()) > 0 {
		t.Error("it vouches with an open entry")
	}
	for _, entry := range l.expectBooks(l.payer, deposit-400, 0, 0) {
		try.OK(t, l.settle(l.payer, entry, client.Decision{To: client.Dismissed}))
	}
	if len(unjoined()) != 1 {
		t.Error("it does not vouch once that is settled")
	}
}
