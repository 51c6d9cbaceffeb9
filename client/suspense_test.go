package client_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The tally took a deposit of 4 for spending.
func TestAReturnThatACarryOverLeavesShortIsSettledOnce(t *testing.T) {
	tr, wallet, folder := newBareTreasury(newWorld(t), 1), client.GenerateKey(), t.TempDir()
	desk := tr.desks[0]
	back := tr.payAsEarlier(untagged, folder, desk, wallet, 10, client.Route{})
	tr.convert(desk, folder)
	tr.carry(desk, wallet, 6)
	tr.returnTo(desk, wallet, back, spendVia(desk, desk, 6))
	entry := tr.expectBooks(desk, deposit-10, 0, 10)[0]

	writer := tr.open(tr.client, desk, client.WriterOptions{})
	var group sync.WaitGroup
	for range 100 {
		group.Go(func() {
			if _, err := writer.Settle(t.Context(), entry.ID, client.Decision{To: client.ToBalance}); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	tr.expectBooks(desk, deposit, 0, 0)
}

func TestAListedKeysReturnThatNoFolderShowsReachesItsWallet(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		tr, shop, wallet := newBareTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey()
		desk, held := tr.desks[0], uint64(deposit-100)
		tr.add(shop)
		tr.list(desk)
		back := tr.payAsEarlier(tagged, "", desk, shop, 100, client.Route{For: &client.Origin{Partition: wallet.Address(), Number: 1}})
		if leaves {
			tr.succeed(desk, tr.desks[1])
			desk, held = tr.desks[0], held+deposit
		}
		tr.returnTo(desk, shop, back)
		for _, entry := range tr.expectBooks(desk, held, 0, 100) {
			decision := client.Decision{To: client.ToWallet}
			if entry.Wallet == nil { // it says only that the shop may have been paid
				decision.To = client.Dismissed
			}
			try.OK(t, tr.settle(desk, entry, decision))
		}
		tr.expectBooks(desk, held, 100, 0)
		tr.expectAccount(wallet, 100, desk)
	}
}

// The records take several transitions, and a return waits for the first claim.
func TestNoNoteIsJudgedBeforeALongConversionEnds(t *testing.T) {
	tr, wallet, folder := newBareTreasury(newWorld(t), 1), client.GenerateKey(), t.TempDir()
	desk := tr.desks[0]
	back := tr.payAsEarlier(untagged, "", desk, wallet, 10, client.Route{})
	outputs := []client.Outgoing{{NoteID: back.route.Returns.Note, Payment: usd(wallet, 10)}}
	for i := range 1020 {
		outputs = append(outputs, client.Outgoing{Payment: client.Payment{To: client.Address{0, byte(i >> 8), byte(i)}, Asset: strings.Repeat("E", client.MaxAsset), Amount: 1}})
	}
	header := try.Value(tr.client.Head(t.Context(), desk, desk.Address()))
	writer := tr.open(tr.client, desk, client.WriterOptions{State: folder})
	try.OK(t, writer.ShowOutputs(header, outputs...), writer.Close())
	tr.forge(wallet, back, forgery{to: desk.Address()})
	opened := make(chan struct{}) // the first step waits for that message, which is behind the return
	hear := sync.OnceFunc(func() { close(opened) })
	notes := tr.receiveWith(desk, client.WriterOptions{
		State: folder, OnSign: func(*client.Event) { <-opened }, Accept: func(*client.Incoming) bool { hear(); return true },
	}, 2)
	if steps := tr.head(desk) - header.Number; steps < 3 || !slices.ContainsFunc(notes, func(n client.Incoming) bool { return n.Suspended() }) {
		t.Errorf("after %d transitions the desk saw %+v", steps, notes)
	}
}

// The bank is another treasury's desk, which leaves without consuming the payout.
func TestTheBounceOfAnEarlierPayoutReachesTheHeir(t *testing.T) {
	for _, folder := range []string{t.TempDir(), ""} {
		ours, theirs := twoTreasuries(t)
		desk, heir, bank := ours.desks[0], ours.desks[1], theirs.desks[0]
		ours.list(desk, bank)
		ours.payAsEarlier(tagged, folder, desk, bank, 100, client.Route{Payout: true})
		ours.convert(desk, folder)
		ours.succeed(desk, heir)
		theirs.abandon(bank)
		ours.receive(heir, 1)
		if folder == "" {
			ours.expectBooks(heir, 2*deposit-100, 0, 100)
		} else {
			ours.expectBooks(heir, 2*deposit, 0, 0)
		}
	}
}
