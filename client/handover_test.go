package client_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (tr *treasury) handOver(leaver, heir client.Key) error {
	writer := tr.open(tr.client, leaver, client.WriterOptions{})
	return errors.Join(writer.HandOver(tr.t.Context(), heir.Address()), writer.Close())
}

// leave has a desk apply its own removal, which the others sign.
func (tr *treasury) leave(leaver client.Key, signers ...client.Key) error {
	p := try.Value(tr.client.Latest(tr.t.Context(), leaver, tr.account)).Propose()
	p.Roster.Threshold, p.Roster.Left = 1, append(p.Roster.Left, leaver.Address())
	_, err := tr.client.Amend(tr.t.Context(), leaver, p, tr.approve(p, signers...))
	return err
}

func (tr *treasury) abandon(desk client.Key) {
	tr.amend(func(r *client.Roster) { r.Left = append(r.Left, desk.Address()) }, tr.desks...)
}

func TestWhatWaitsForAClosedDeskGoesBack(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
	payer, shop, gone := tr.desks[0], tr.desks[1], tr.desks[2]
	tr.pay(payer, usd(wallet, 50))
	tr.pay(gone, usd(wallet, 20))
	tr.receive(wallet, 2)
	id := tr.pay(payer, usd(gone, 100))
	tr.pay(wallet, usd(gone, 30))
	tr.pay(wallet, usd(shop, 20))
	tr.abandon(gone)

	legs := []client.Leg{{Part: client.Part{Via: gone.Address(), NoteID: id}, To: gone.Address(), Saved: true}}
	tr.eventually("its fate is returned", func() bool {
		try.OK(t, tr.client.Trace(t.Context(), payer, 0, legs))
		return legs[0].Fate == client.Returned
	})
	note := try.Value(client.Seal(tr.Network, tr.bank, usd(gone, 5)))
	if r := expect(t, tr.client.SendNotes(t.Context(), note)[0], client.Refused); !strings.Contains(r.Err.Error(), "has left") {
		t.Fatalf("a deposit got %v", r.Err)
	}
	tr.eventually("all the money is with those who stay", func() bool {
		sum := uint64(0)
		for _, key := range []client.Key{payer, shop, wallet} {
			tr.receive(key, 0)
			sum += try.Value(tr.client.Balance(t.Context(), key)).Balances.Of("USD").Lo
		}
		return sum == 2*deposit+20
	})
	tr.expectBalance(payer, deposit-50)
}

func TestAWalletKeepsWhatAnAbandonedDeskPaidIt(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
	tr.pay(tr.desks[2], usd(wallet, 40))
	tr.inbox(wallet, 1)
	tr.abandon(tr.desks[2])
	tr.pay(wallet, usd(tr.desks[1], 40))
	tr.settleUntil(deposit+40, tr.desks[1])
}

func TestTheHeirOfAnHeirSweepsEveryDebt(t *testing.T) {
	const wallets = 1000 // more debts than one note holds
	tr, ctx := newBareTreasury(newWorld(t), 3), t.Context()
	first, second, last := tr.desks[0], tr.desks[1], tr.desks[2]
	keys, debts := make([]client.Key, wallets), make([]ledger.Edit, wallets)
	for i := range keys {
		keys[i] = client.GenerateKey()
		debts[i] = debtTo(keys[i], 1)
	}
	tr.record(first, debts...)
	tr.payOwed(second, keys[0], 2, client.Route{})

	if err := tr.leave(first, tr.desks...); !errors.Is(err, client.ErrStranded) {
		t.Fatalf("leaving with debts: %v", err)
	}
	if err := tr.handOver(first, keys[0]); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("handing over to a wallet: %v", err)
	}
	try.OK(t, tr.handOver(first, second))
	for name, err := range map[string]error{"a leaving desk": tr.handOver(second, first), "a second heir": tr.handOver(first, last)} {
		if !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("handing over to %s: %v", name, err)
		}
	}
	if err := tr.client.CheckWoundUp(ctx, first); !errors.Is(err, client.ErrStranded) || !strings.Contains(err.Error(), "Have it receive") {
		t.Fatalf("before the heir has received: %v", err)
	}
	tr.windUp(first, second)
	tr.succeed(second, last)
	tr.expectOwed(last, wallets+2)

	tr.expectAccount(keys[0], 3, last)
	tr.pay(keys[0], usd(last, 3))
	for _, key := range keys[1:10] {
		tr.expectAccount(key, 1)
		tr.pay(key, usd(last, 1))
	}
	tr.receive(last, 10)
	tr.expectBalance(last, 3*deposit-2+3+9)
}

// The wallet refused its wages under an earlier release, and the desk that paid them had left by the time that return arrived.
func TestAnEarlierReturnToAClosedDeskStaysWithItsSender(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	leaver, heir, wallet := tr.desks[0], tr.desks[1], tr.funded(50)
	back := tr.payOwed(leaver, wallet, 50, client.Route{})
	tr.succeed(leaver, heir)
	tr.payAsEarlier(tagged, "", wallet, leaver, 50, back.route)
	tr.receive(wallet, 2)
	tr.expectBalance(wallet, 0)
	tr.expectAccount(wallet, 50, heir)
	tr.expectBalance(heir, 2*deposit-50)
}

func TestAPayoutEndsItsMoney(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, other := tr.desks[0], tr.desks[1]
	tr.pay(desk, usd(tr.bank, deposit))
	tr.receiveWith(tr.bank, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit)

	tr.pay(desk, usd(tr.bank, deposit))
	tr.receive(tr.bank, 1)
	try.OK(t, tr.client.CheckWoundUp(t.Context(), desk))
	tr.pay(tr.bank, ownUSD(other, deposit))
	if note := tr.receiveWith(other, client.WriterOptions{Credit: &client.Policy{}}, 1)[0]; !note.Returned {
		t.Fatalf("a desk that lists nobody took %+v", note)
	}
}

func TestADeskLeavesOnAMachineWithNoFolderForTemporaryFiles(t *testing.T) {
	tr := newTreasury(newSoleWorld(t), 2)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if err := tr.leave(tr.desks[0], tr.desks...); !errors.Is(err, client.ErrStranded) {
		t.Fatalf("leaving with a balance: %v", err)
	}
	tr.succeed(tr.desks[0], tr.desks[1])
}
