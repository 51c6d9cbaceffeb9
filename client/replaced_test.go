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
	tr.sendFrom(stolen, client.Payment{To: partner.Address(), Asset: "USD", Amount: 20, Memo: []byte("pay me at my new address")})
	if note := tr.receiveWith(partner, options, 1)[0]; !strings.Contains(note.Discarded, "replaced its key") || len(note.Memo) > 0 {
		t.Errorf("the thief's note is %+v", note)
	}
	tr.pay(key, usd(partner, 300))
	tr.sendFrom(tr.bank, usd(partner, 4000))
	tr.receiveWith(partner, options, 2)
	tr.awaitUSD(partner, 4301)
}

func TestOnlyADesksPresentKeySendsInItsName(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	first, recovery := tr.desks[0], tr.protect(tr.desks[0])
	second := try.Value(tr.client.Recover(t.Context(), recovery))
	present := try.Value(tr.client.Recover(t.Context(), recovery))
	senders := map[string]client.Key{
		"first": first, "second": second, "present": present,
		"made up": client.NewRecoveryKey(first).Replacement(tr.Network, 9),
	}
	for _, recipient := range []client.Key{client.GenerateKey(), tr.desks[1]} {
		for name, key := range senders {
			tr.sendFrom(key, client.Payment{To: recipient.Address(), Memo: []byte(name)})
		}
		var notes []client.Incoming
		for note, err := range tr.client.Inbox(t.Context(), recipient) {
			try.OK(t, err)
			notes = append(notes, note)
		}
		notes = append(notes, tr.receive(recipient, len(senders))...)
		if len(notes) != 2*len(senders) {
			t.Fatalf("%d notes were shown", len(notes))
		}
		for _, note := range notes {
			good := string(note.Memo) == "present"
			if (note.From == first.Address()) != good || strings.Contains(note.Discarded, "replaced its key") == good || len(note.Memo) == 0 {
				t.Errorf("the note of the %s key is %+v", note.Memo, note)
			}
		}
	}
}

func TestADrawnIDMakesOneNoteInEveryGeneration(t *testing.T) {
	tr, ctx, bob := newTreasury(newWorld(t), 1), t.Context(), client.GenerateKey()
	key, recovery, p := tr.desks[0], tr.protect(tr.desks[0]), usd(bob, 5)
	first := tr.outbox(tr.client, key).NewID(p)
	try.Value(tr.outbox(tr.client, key).Send(ctx, first, p))
	key = try.Value(tr.client.Recover(ctx, recovery))
	second := tr.outbox(tr.client, key).NewID(p)
	for _, id := range []string{first, second, second} {
		try.Value(tr.outbox(tr.client, key).Send(ctx, id, p))
	}
	key = try.Value(tr.client.Recover(ctx, recovery))
	expect(t, result(tr.outbox(tr.client, key).Send(ctx, second, p)), client.Refused, client.ErrKeyReused)
	tr.expectWaiting(bob, 2)
}

func TestThoseWhoListADeskCreditItsPresentKey(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	key, partner := try.Value(tr.client.Recover(t.Context(), tr.protect(tr.desks[0]))), client.GenerateKey()
	tr.sendFrom(key, usd(partner, 20))
	tr.receiveWith(partner, client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{key.Address()}}}, 1)
	tr.expectBalance(partner, 20)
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
