package stored

import (
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (w *world) tally(name, folder string) (*client.Tally, error) {
	ctx, key := w.t.Context(), w.key(name)
	records := try.Value(w.client.OpenRecords(ctx, key, folder))
	defer func() { check(records.Close()) }()
	check(records.Refresh(ctx))
	tally, err := client.TallyOf(w.account(), try.Value(w.client.Head(ctx, key, key.Address())).Number, records)
	if err == nil { // the treasury does not name its bank
		tally.Deposited = slices.DeleteFunc(slices.Clone(tally.Credited), func(d client.Debt) bool { return d.Wallet != w.key("bank").Address() })
	}
	return tally, err
}

// carryOver is the upgrade's step for what rates paid with no record of a debt.
func (w *world) carryOver(rates *client.Writer) {
	tallies := []*client.Tally{try.Value(w.tally("fx", w.path("state"))), try.Value(w.tally("rates", w.path("state")))}
	for _, debt := range try.Value(client.Unspent(w.account(), w.key("rates").Address(), tallies...)) {
		results := make(chan client.Result, 1)
		rates.CarryOver(debt, func(r client.Result) { results <- r })
		message := <-results
		check(message.Err)
		w.eventually("the desk's message", func() bool {
			waiting := try.All(w.client.Inbox(w.t.Context(), w.key("wallet")))
			return slices.ContainsFunc(waiting, func(n client.Incoming) bool { return n.ID == message.NoteID })
		})
	}
}

// In both stored networks rates has paid the wallet 7. Only the first release recorded no debt for that.
func TestOnlyTheFirstReleasesPaymentsAreCarriedOver(t *testing.T) {
	for folder, amounts := range map[string][]uint64{format1: {7}, format2: nil} {
		w := copyOf(t, folder)
		w.reopen(0)
		if _, err := w.tally("rates", t.TempDir()); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a folder without the desk's events gave %v", err)
		}
		tallies := []*client.Tally{try.Value(w.tally("fx", w.path("state"))), try.Value(w.tally("rates", w.path("state")))}
		var want []client.Debt
		for _, amount := range amounts {
			want = append(want, client.Debt{Wallet: w.key("wallet").Address(), Asset: "USD", Amount: amount, Uncollected: amount})
		}
		if got := try.Value(client.Unspent(w.account(), w.key("rates").Address(), tallies...)); !slices.Equal(got, want) {
			t.Errorf("%s: rates owes %v, want %v", folder, got, want)
		}
		if got := tallies[0].Credited; len(got) != 1 || got[0].Wallet != w.key("bank").Address() {
			t.Errorf("%s: fx credited %v", folder, got)
		}
		w.Close()
	}
}
