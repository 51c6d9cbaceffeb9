package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestANetworkFileFromBeforeTheTellersConsumesNoAdvice(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	wallet, late := tr.paidWallet(100), tr.distrustful(tr.Network.Trusted...)
	c := late.client

	if err := late.open(c, wallet, client.WriterOptions{}).Receive(t.Context()); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("Go says %v", err)
	}
	if answer := late.newDevice().ask("collect", wallet, "", client.Payment{}); answer.Outcome != "refused" || !strings.Contains(answer.Reason, "tellers") {
		t.Errorf("TypeScript says %+v", answer)
	}
	if got := try.Value(tr.device(wallet).Collect(t.Context())).Advices; len(got) != 1 || string(got[0].Memo) != "wages" {
		t.Errorf("the right file finds %+v", got)
	}
}

// distrustful returns the world as a device sees it whose network file trusts these treasuries.
func (tr *treasury) distrustful(trusted ...client.Hash) *world {
	cluster, net := *tr.Cluster, *tr.Network
	net.Trusted, net.Tellers, cluster.Network = trusted, nil, &net
	w := &world{Cluster: &cluster, t: tr.t}
	w.client = w.connect(patient)
	return w
}

func TestADeviceThatDoesNotTrustTheTreasuryLosesNoAdvice(t *testing.T) {
	for name, collect := range map[string]func(*world, client.Key){
		"Go":         func(w *world, key client.Key) { w.receive(key, 0) },
		"TypeScript": func(w *world, key client.Key) { w.newDevice().call("collect", key, "", client.Payment{}) },
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTreasury(newWorld(t, withWeb), 2)
			wallet, other := tr.paidWallet(100), tr.distrustful(client.Hash{1})
			tr.eventually("an open account", func() bool { return try.Value(tr.client.Balance(t.Context(), wallet)).Accounts[0].Open })
			tr.receive(wallet, 1)
			tr.pay(tr.desks[0], withMemo(usd(wallet, 30), "bonus"))
			forged := &slip.Advice{Number: 9, Entry: 9, Open: true, Event: slip.Credited, Party: tr.bank.Address(), Asset: "USD", Amount: ledger.Sum{Lo: 7}}
			try.OK(t, tr.device(tr.desks[1]).SendSlip(t.Context(), wallet.Address(), forged))
			other.inbox(wallet, 2)
			collect(other, wallet)

			tr.expectBalance(wallet, 130)
			tr.receive(wallet, 0)
			for device, want := range map[*world][]string{tr.world: {"100 wages", "30 bonus"}, other: nil} {
				var history []string
				for _, posting := range try.All(device.client.Postings(t.Context(), wallet, 0, 0)) {
					if len(posting.Adjusted) > 0 && device != other {
						t.Errorf("the movements do not explain %+v", posting)
					}
					for _, m := range posting.Movements {
						if device != other || posting.Number > 1 {
							history = append(history, fmt.Sprint(m.Amount, " ", m.Memo))
						}
					}
				}
				if !slices.Equal(history, want) {
					t.Errorf("the history is %q, want %q", history, want)
				}
			}
			if entries := tr.newDevice().call("history", wallet, "", client.Payment{}).Entries; len(entries) != 2 || !strings.HasSuffix(entries[1], " 30 ") {
				t.Errorf("TypeScript's history is %q", entries)
			}
		})
	}
}

func TestADeviceThatKnowsNoTellersDoesNotPayADrawnIDAgain(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p, id := tr.paidWallet(100), usd(tr.desks[0], 10), client.NewPayID()
	tr.send(usd(wallet, 50))
	try.OK(t, tr.writer(tr.client, wallet, client.WriterOptions{}).Receive(t.Context()))
	expect(t, result(tr.device(wallet).Pay(t.Context(), id, p)), client.Saved)
	for _, trusted := range [][]client.Hash{tr.Network.Trusted, nil} {
		expect(t, result(tr.open(tr.distrustful(trusted...).client, wallet, client.WriterOptions{}).Pay(t.Context(), id, p)), client.InDoubt)
	}
	tr.expectBalance(wallet, 140)
}

func TestANetworkFileFromBeforeTheTellersMarksTheBalanceAndClosesNoID(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	wallet, p, late := tr.paidWallet(100), usd(tr.desks[0], 1), tr.distrustful(tr.Network.Trusted...)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "paid", p)), client.Saved)
	late.expectOldFile(wallet, "new", p)
	for _, pay := range payers {
		pay.expect(late, wallet, "paid", p, "in_doubt")
	}
	expect(t, result(tr.device(wallet).Pay(t.Context(), "new", p)), client.Saved)
}

func (tr *treasury) receiveAll(wallet client.Key) {
	writer := tr.device(wallet)
	try.OK(tr.t, errors.Join(writer.Receive(tr.t.Context()), writer.Close()))
}
