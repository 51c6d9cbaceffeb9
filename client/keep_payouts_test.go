package client_test

import (
	"fmt"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// unhandledBy has a new folder receive, and describes the notes past its bookmark.
func (tr *treasury) unhandledBy(key client.Key, handles bool) (notes []string) {
	tr.t.Helper()
	writer := tr.open(tr.client, key, client.WriterOptions{})
	try.OK(tr.t, writer.Receive(tr.t.Context()))
	for _, e := range try.All(writer.Events(try.Value(writer.Bookmark()))) {
		for _, n := range spoken(e.Received) {
			notes = append(notes, fmt.Sprintf("%d %s|%s|%v", n.Amount, n.Memo, n.Discarded, n.Advice != nil))
		}
	}
	if handles {
		try.OK(tr.t, writer.SetBookmark(writer.State().Number))
	}
	try.OK(tr.t, writer.Close())
	return notes
}

func TestABanksNextMachineHasThePayoutsThatItHasNotHandled(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 2)
	bank, wallet := client.GenerateKey(), client.GenerateKey()
	tr.pay(tr.desks[0], usd(wallet, 400))
	tr.pay(tr.desks[0], usd(bank, 7)) // as a wallet, so that advices wait too
	tr.awaitUSD(wallet, 400)
	tr.awaitUSD(bank, 7)
	tr.pay(bank, usd(wallet, 7))
	tr.nameBank(bank)
	tr.send(withMemo(usd(bank, 9), "forged"))
	tr.pay(wallet, withMemo(usd(bank, 100), "account 1"))
	tr.eventually("the payout", func() bool {
		return slices.ContainsFunc(try.All(tr.client.Inbox(t.Context(), bank)), func(n client.Incoming) bool { return n.Amount == 100 })
	})
	first := tr.unhandledBy(bank, false)
	if next := tr.unhandledBy(bank, false); !slices.Contains(first, "100 account 1||false") || !slices.Equal(next, first) {
		t.Fatalf("the first machine had %q, and the next has %q", first, next)
	}

	tr.pay(wallet, withMemo(usd(bank, 200), "account 2"))
	tr.receive(bank, 1) // which does not ask to keep anything
	tr.pay(wallet, withMemo(usd(bank, 50), "account 3"))
	tr.inbox(bank, 1)
	device := tr.newDevice()
	device.ask("collect", bank, "", client.Payment{})
	tr.send(withMemo(usd(bank, 8), "forged too"))
	device.ask("collect", bank, "", client.Payment{})
	want := append(first, "200 account 2||false", "50 account 3||false", "8 forged too|the recipient does not credit this sender|false")
	tr.inbox(bank, 0)
	if got := tr.unhandledBy(bank, true); !slices.Equal(got, want) {
		t.Fatalf("after other writers it has %q, want %q", got, want)
	}
	if got := tr.unhandledBy(bank, false); got != nil {
		t.Errorf("the handled notes %q come again", got)
	}
}

func TestAWalletHasNothingKept(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet := client.GenerateKey()
	tr.pay(tr.desks[0], usd(wallet, 400))
	tr.awaitUSD(wallet, 400)
	if first, next := tr.unhandledBy(wallet, false), tr.unhandledBy(wallet, false); len(first) != 1 || next != nil {
		t.Errorf("the first machine had %q, and the next has %q", first, next)
	}
}
