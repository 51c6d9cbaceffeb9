package client_test

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAThiefDepositsNothingWithThoseWhoListTheDesk(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	stolen, partner := tr.desks[0], client.GenerateKey()
	recovery := tr.protect(stolen)
	options := client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{stolen.Address(), tr.bank.Address()}}}
	tr.sendFrom(stolen, usd(partner, 1))
	tr.receiveWith(partner, options, 1)

	key := try.Value(tr.client.Recover(t.Context(), recovery))
	tr.sendFrom(stolen, usd(partner, 20))
	if note := tr.receiveWith(partner, options, 1)[0]; !strings.Contains(note.Discarded, "replaced its key") {
		t.Errorf("the thief's note is %+v", note)
	}
	tr.pay(key, usd(partner, 300))
	tr.sendFrom(tr.bank, usd(partner, 4000))
	tr.receiveWith(partner, options, 2)
	tr.expectBalance(partner, 4301)
}

func TestAThiefDepositsNothingWithThoseWhoAcceptFromTheDesk(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	stolen, partner := tr.desks[0], client.GenerateKey()
	try.Value(tr.client.Recover(t.Context(), tr.protect(stolen)))
	tr.sendFrom(stolen, usd(partner, 20))
	tr.sendFrom(tr.bank, usd(partner, 4000))
	tr.receiveWith(partner, client.WriterOptions{Accept: client.AcceptFrom(client.Hash{}, stolen.Address(), tr.bank.Address())}, 2)
	tr.expectBalance(partner, 4000)
}
