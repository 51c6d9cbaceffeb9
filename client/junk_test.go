package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestJunkEvictsNoOrder(t *testing.T) {
	d := newKeepingDesk(t)
	d.options.MaxUnhandled = 32 << 10
	d.options.Accept = func(note *client.Incoming) bool { return note.Direct() }
	first, forger := d.claim(d.options), client.GenerateKey()
	d.order(first, "before")
	for round := range 20 { // more bytes than the limit allows, and more transitions
		junk := client.Opaque(d.Network, d.key.Address(), fmt.Appendf(make([]byte, 64<<10), "%d", round))
		expect(t, d.client.SendNotes(t.Context(), junk)[0], client.Saved)
		d.forge(forger, slices.Repeat([]forgery{{to: d.key.Address(), amount: 1}}, 10)...)
		d.inbox(d.key, 11)
		if round == 10 {
			d.order(first, "among")
		}
		try.OK(t, first.Receive(t.Context()))
	}
	d.order(first, "after")
	if got := first.Unhandled(); got.Notes != 3 {
		t.Errorf("got %+v, want the three orders", got)
	}
	first.Crash()

	standby := d.claim(d.options)
	var memos []string
	for _, e := range try.All(standby.Events(0)) {
		if e.Rebuilt && e.Number > 1 {
			t.Errorf("the standby has a gap at %d", e.Number)
		}
		for _, note := range e.Received {
			memos = append(memos, string(note.Memo)+note.Discarded)
		}
	}
	if want := []string{"before", "among", "after"}; !slices.Equal(memos, want) {
		t.Errorf("the standby has %q, want %q", memos, want)
	}
	d.expectBalance(d.key, 30)
}

func TestJunkThatIsKeptWithAnOrderTakesNoneOfItsRoom(t *testing.T) {
	d := newKeepingDesk(t)
	d.options.MaxUnhandled = 256 << 10
	home := d.options
	home.State = t.TempDir()
	first := d.claim(home)
	order := try.Value(client.Seal(d.Network, client.GenerateKey(), usd(d.key, 1)))
	for _, r := range d.client.SendNotes(t.Context(), client.Opaque(d.Network, d.key.Address(), make([]byte, 100_000)), order) { // one run
		expect(t, r, client.Saved)
	}
	try.OK(t, first.Receive(t.Context()))
	before := first.Unhandled()
	try.OK(t, first.Close())
	if before.Notes != 1 || before.Bytes > 10_000 || before.Junk < 100_000 {
		t.Errorf("got %+v", before)
	}
	if restarted := d.claim(home).Unhandled(); restarted != before {
		t.Errorf("got %+v, and after a restart %+v", before, restarted)
	}
	if standby := d.claim(d.options).Unhandled(); standby.Notes != 1 || standby.Junk != before.Junk {
		t.Errorf("got %+v, and at a standby %+v", before, standby)
	}
}

func TestAForgerWaitsForItsReturnsAndNobodyElseDoes(t *testing.T) {
	const forged, rate = 1000, 100
	tr := newTreasury(newWorld(t), 1)
	desk, wallet, mistaken := tr.desks[0], client.GenerateKey(), tr.funded(5)
	forger := client.GenerateKey()
	tr.forge(forger, slices.Repeat([]forgery{{to: desk.Address(), amount: 1}}, forged)...)
	tr.inbox(desk, forged)
	tr.pay(mistaken, ownUSD(desk, 5))

	var returned atomic.Int64
	count := client.WriterOptions{OnCommit: func(e *client.Event) { returned.Add(int64(len(e.Relayed))) }}
	poor := try.Value(client.New(tr.Network, format.IssueToken(tr.Network, tr.Keys[0], rate), patient))
	defer poor.Close()
	writer := tr.open(poor, desk, count)
	ctx, stop := context.WithCancel(t.Context())
	go func() { _ = writer.Follow(ctx) }() // stop ends it
	began := time.Now()
	expect(t, result(writer.Pay(ctx, "", usd(wallet, 50))), client.Saved)
	tr.inbox(wallet, 1)
	tr.inbox(mistaken, 1)
	if most := int64(rate * (1 + time.Since(began).Seconds()) / 2); returned.Load() > min(most, forged-1) {
		t.Errorf("%d returns went first, in %v", returned.Load(), time.Since(began))
	}
	stop()
	try.OK(t, writer.Close())

	tr.receive(desk, 0) // a standby with the key alone sends the rest
	if got := len(tr.inbox(forger, forged)); got != forged {
		t.Errorf("%d of %d payments came back", got, forged)
	}
}

func TestAForgerWithManyKeysDelaysNoReturnOfKnownMoneyAndNoLaterOne(t *testing.T) {
	const forged, rate = 1000, 16
	tr := newTreasury(newWorld(t), 1)
	desk, wallet, mistaken := tr.desks[0], client.GenerateKey(), client.GenerateKey()
	tr.pay(desk, usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	for range forged / 100 {
		var notes []client.Note
		for range 100 {
			notes = append(notes, try.Value(client.Seal(tr.Network, client.GenerateKey(), usd(desk, 1))))
		}
		for _, r := range tr.client.SendNotes(t.Context(), notes...) {
			expect(t, r, client.Saved)
		}
	}
	tr.pay(wallet, usd(desk, 50))
	tr.inbox(desk, forged+1)

	poor := try.Value(client.New(tr.Network, format.IssueToken(tr.Network, tr.Keys[0], rate), patient))
	defer poor.Close()
	receive := func() (returnedTo []client.Address) {
		writer := tr.open(poor, desk, turnDown)
		try.OK(t, writer.Receive(t.Context()))
		for _, event := range try.All(writer.Events(0)) {
			for _, out := range event.Relayed {
				returnedTo = append(returnedTo, out.To)
			}
		}
		try.OK(t, writer.Close())
		return returnedTo
	}
	if !slices.Contains(receive(), tr.home(wallet).Address()) {
		t.Error("the wallet's money waits behind the forger's")
	}
	tr.sendFrom(mistaken, usd(desk, 5))
	if !slices.Contains(receive(), mistaken.Address()) {
		t.Error("a later note's return waits behind the forger's")
	}
}

func TestListsOfPricesAreNeverKept(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	options := client.WriterOptions{KeepUnhandled: true}
	desk := tr.open(tr.client, tr.desks[0], options)
	try.OK(t, desk.Claim(ctx))
	for range 3 {
		try.Value(desk.Offers(ctx, client.Hash{}, tr.desks[1].Address()))
		try.OK(t, desk.Receive(ctx))
	}
	standby := tr.open(tr.client, tr.desks[0], options)
	try.OK(t, standby.Claim(ctx))
	for _, writer := range []*client.Writer{desk, standby} {
		if kept := writer.Unhandled(); kept.Bytes > 0 {
			t.Errorf("operators keep %+v", kept)
		}
	}
}

func TestKnownAStrangersMessagesStopADeskWhoseSoftwareIsAway(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk := tr.open(tr.client, tr.desks[0], client.WriterOptions{KeepUnhandled: true, MaxUnhandled: 32 << 10})
	tr.send(client.Payment{To: tr.desks[0].Address(), Memo: make([]byte, 64<<10)})
	try.OK(t, desk.Receive(t.Context()))
	tr.pay(tr.desks[1], usd(tr.desks[0], 5))
	tr.inbox(tr.desks[0], 1)
	if err := desk.Receive(t.Context()); !errors.Is(err, client.ErrUnhandled) {
		t.Errorf("the colleague's payment no longer waits: %v", err)
	}
}
