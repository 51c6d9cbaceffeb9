package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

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

func TestAnAcceptThatTurnsDownAThiefsFirstNoteCreditsNoLaterOne(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	stolen, partner := tr.desks[0], client.GenerateKey()
	try.Value(tr.client.Recover(t.Context(), tr.protect(stolen)))
	euro := client.Payment{To: partner.Address(), Asset: "EUR", Amount: 1}
	for _, p := range []client.Payment{euro, usd(partner, 20), euro} {
		tr.sendFrom(stolen, p)
	}
	listed := client.AcceptFrom(client.Hash{}, stolen.Address())
	onlyDollars := func(note *client.Incoming) bool { return note.Asset == "USD" && listed(note) }
	tr.receiveWith(partner, client.WriterOptions{Accept: onlyDollars}, 3)
	tr.expectBalance(partner, 0)
}

func TestAWriterPaysWhileAcceptJudgesADeposit(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	judging, paid := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(judging) })
	accept := func(*client.Incoming) bool { begin(); <-paid; return true }
	tr.sendFrom(tr.bank, usd(tr.desks[0], 5))
	writer := tr.open(tr.client, tr.desks[0], client.WriterOptions{Account: tr.account, Accept: accept})
	received := make(chan error, 1)
	go func() { received <- writer.Receive(t.Context()) }()
	<-judging
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := writer.Pay(ctx, "", client.Payment{To: tr.bank.Address(), Memo: []byte("meanwhile")})
	close(paid)
	try.OK(t, errors.Join(err, <-received))
}
