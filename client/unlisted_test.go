package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestANetworkFileFromBeforeTheTellersConsumesNoAdvice(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	wallet, cluster, old := tr.paidWallet(100), *tr.Cluster, *tr.Network
	old.Tellers, cluster.Network = nil, &old
	late := &world{Cluster: &cluster, t: t}
	c := late.connect(patient)

	_, balance := c.Balance(t.Context(), wallet)
	for _, err := range []error{balance, late.open(c, wallet, client.WriterOptions{}).Receive(t.Context())} {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("Go says %v", err)
		}
	}
	if answer := late.newDevice().ask("collect", wallet, "", client.Payment{}); answer.Outcome != "refused" || !strings.Contains(answer.Reason, "tellers") {
		t.Errorf("TypeScript says %+v", answer)
	}
	if got := try.Value(tr.device(wallet).Collect(t.Context())).Advices; len(got) != 1 || string(got[0].Memo) != "wages" {
		t.Errorf("the right file finds %+v", got)
	}
}

func TestANetworkFileFromBeforeTheTellersDoesNotPayADrawnIDAgain(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p, id, old := tr.paidWallet(100), usd(tr.desks[0], 10), client.NewPayID(), *tr.Network
	tr.send(usd(wallet, 50))
	try.OK(t, tr.writer(tr.client, wallet, client.WriterOptions{}).Receive(t.Context()))
	expect(t, result(tr.device(wallet).Pay(t.Context(), id, p)), client.Saved)
	old.Tellers = nil
	late := try.Value(client.New(&old, tr.Token, patient))
	defer late.Close()
	expect(t, result(tr.open(late, wallet, client.WriterOptions{}).Pay(t.Context(), id, p)), client.InDoubt)
	tr.expectBalance(wallet, 140)
}
