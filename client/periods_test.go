package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The chain has a transition a second, after ten of an earlier release.
func TestATimeIsFoundByItsDistanceAndNotByTheChainsLength(t *testing.T) {
	w, ctx, key := newWorld(t), t.Context(), client.GenerateKey()
	at := func(number uint64) time.Time { return time.Unix(1_800_000_000+int64(number), 0) }
	var head uint64
	lastMinute := func(more int) int64 {
		commitChanges(t, w.client, key, more, func(number uint64) (change ledger.Change) {
			if number > 10 {
				change.Movements = (&movement.Record{Time: at(number)}).Encode(nil)
			}
			return change
		})
		head += uint64(more)
		return w.bytesRead(func(c *client.Client) {
			if got, _, err := c.SignedBefore(ctx, key, at(head-60), head); got != head-61 {
				t.Errorf("the last minute of %d transitions follows %d: %v", head, got, err)
			}
		})
	}
	// Where a page ends depends on timing. The first leap is 256 transitions of under 300 bytes, and a slow read may be made twice.
	for _, more := range []int{400, 3600} {
		if bytes := lastMinute(more); bytes > 2*256*300 {
			t.Errorf("finding the last minute of %d transitions took %d bytes", head, bytes)
		}
	}
	for _, number := range []uint64{1, 11, 12, 1025, 2000, head - 256, head - 255, head, head + 1, head + 9} {
		want := min(max(number-1, 10), head)
		if got, undated, err := w.client.SignedBefore(ctx, key, at(number), head); got != want || undated != (want == 10) {
			t.Errorf("before transition %d came %d, undated %t: %v", number, got, undated, err)
		}
	}
}

func TestATellerTellsOfOneAccountOnBothSidesOfItsArchives(t *testing.T) {
	tr, ctx, wallet := newTreasury(newWorld(t), 1), t.Context(), client.GenerateKey()
	home := tr.home(wallet)
	var numbers []uint64
	for i := range uint64(5) {
		tr.pay(tr.desks[0], usd(wallet, 10))
		tr.eventually("the credit", func() bool {
			state := try.Value(tr.client.Balance(ctx, home))
			numbers = append(numbers[:i], state.Number)
			return state.Balances.Of("USD").Equals64(10*i + 10)
		})
		if i != 2 {
			try.OK(t, tr.client.Archive(ctx, home))
		}
	}
	for i, after := range append([]uint64{0}, numbers[:4]...) {
		var got []uint64
		for _, state := range try.All(tr.client.AccountStates(ctx, home, wallet.Address(), after, numbers[3])) {
			got = append(got, state.Balances.Of("USD").Lo)
		}
		if want := []uint64{0, 10, 20, 30, 40}[i:]; !slices.Equal(got, want) {
			t.Errorf("from transition %d the account held %v, want %v", after, got, want)
		}
	}
	for _, other := range append(slices.Clone(tr.tellers), tr.desks[0]) {
		for _, err := range tr.client.AccountStates(ctx, other, wallet.Address(), 0, 0) {
			if errors.Is(err, client.ErrInvalid) == (other.Address() == home.Address()) {
				t.Errorf("only the wallet's home may answer: %v", err)
			}
		}
	}
}
