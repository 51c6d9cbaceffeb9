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
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestReceiveCreditsOnlyWhatIsAccepted(t *testing.T) {
	w, ctx, desk := newWorld(t), t.Context(), client.GenerateKey()
	notes := w.send(slices.Concat(slices.Repeat([]client.Payment{usd(desk, 1)}, 300), []client.Payment{usd(desk, 666)})...)
	notes = append(notes, client.Opaque(w.Network, desk.Address(), []byte("noise")))
	for _, r := range w.connect(patient, 4).SendNotes(ctx, notes...) {
		expect(t, r, client.Saved)
	}
	writer := w.writer(w.client, desk, client.WriterOptions{MaxNotes: 7, Accept: func(n *client.Incoming) bool { return n.Amount != 666 }})
	try.OK(t, errors.Join(writer.Receive(ctx), writer.Receive(ctx)))
	w.expectBalance(desk, 300)

	consumed, discarded := 0, 0
	for i, event := range try.All(writer.Events(0)) {
		if event.Number != uint64(i+1) || len(event.Received) > 7 {
			t.Fatalf("event %d has number %d and %d notes", i, event.Number, len(event.Received))
		}
		consumed += len(event.Received)
		discarded += len(slices.DeleteFunc(event.Received, func(n client.Incoming) bool { return n.Discarded == "" }))
	}
	if left := try.All(w.client.Inbox(ctx, desk)); consumed != 302 || discarded != 2 || len(left) != 0 {
		t.Errorf("%d consumed, %d discarded, %d left", consumed, discarded, len(left))
	}
}

func TestPaymentsAreCheckedAndMadeOnce(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, bob := w.funded(10), client.GenerateKey()
	options := client.WriterOptions{State: t.TempDir()}
	var first client.Result
	for round := range 2 {
		writer := w.writer(w.client, desk, options)
		paid := try.Value(writer.Pay(ctx, "a", usd(bob, 6)))
		if round == 0 {
			first = paid
		} else if paid.NoteID != first.NoteID || paid.Number != first.Number {
			t.Errorf("the repeat gave %v, want %v", paid, first)
		}
		expect(t, result(writer.Pay(ctx, "a", usd(bob, 1))), client.Refused, client.ErrKeyReused)
		expect(t, result(writer.Pay(ctx, fmt.Sprint(round), usd(bob, 5))), client.Refused, client.ErrOverdraft)
		try.OK(t, writer.Close())
	}
	w.expectBalance(desk, 4)
	var inbox []client.Incoming
	w.eventually("the output", func() bool { inbox = try.All(w.client.Inbox(ctx, bob)); return len(inbox) > 0 })
	if n := inbox[0]; len(inbox) != 1 || n.ID != first.NoteID || n.Direct() || n.From != desk.Address() || n.Amount != 6 {
		t.Errorf("the inbox holds %+v", inbox)
	}
}

// Each life crashes at another point, and the application repeats all its payments in the next.
func TestCrashesLoseAndRepeatNothing(t *testing.T) {
	const payments, deposits = 120, 200
	w, bob := newWorld(t), client.GenerateKey()
	desk, state := w.funded(payments), t.TempDir()
	w.send(slices.Repeat([]client.Payment{usd(desk, 1)}, deposits)...)
	handled := 0
	seen := map[client.NoteID]int{}
	for life := 1; life <= 8; life++ {
		var signed atomic.Int32
		doomed := make(chan struct{})
		writer := w.writer(w.client, desk, client.WriterOptions{State: state, MaxNotes: 3, OnSign: func(*client.Event) {
			if signed.Add(1) == int32(life) {
				close(doomed)
			}
		}})
		results := payAll(writer, bob, payments)
		received := make(chan error)
		go func() { received <- writer.Receive(t.Context()) }()
		if life < 8 {
			<-doomed
			writer.Crash()
			if err := <-received; err != nil && !errors.Is(err, client.ErrClosed) {
				t.Fatal(err)
			}
			continue
		}
		try.OK(t, <-received)
		for range payments {
			expect(t, <-results, client.Saved)
		}
		for _, event := range try.All(writer.Events(0)) {
			for _, note := range event.Received {
				seen[note.ID]++
			}
			for _, paid := range event.Paid {
				seen[paid.NoteID]++
			}
			handled += len(event.Received) + len(event.Paid)
		}
	}
	if len(seen) != payments+deposits || handled != payments+deposits {
		t.Errorf("the events hold %d notes, %d of them distinct", handled, len(seen))
	}
	w.expectBalance(desk, deposits)
	w.eventually("the outputs", func() bool { return len(try.All(w.client.Inbox(t.Context(), bob))) == payments })
}

func TestANewerWriterFencesTheOlder(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, bob := w.funded(10), client.GenerateKey()
	older := w.writer(w.client, desk, client.WriterOptions{})
	try.Value(older.Pay(ctx, "a", usd(bob, 1)))
	newer := w.writer(w.connect(patient), desk, client.WriterOptions{})
	try.OK(t, newer.Claim(ctx))

	expect(t, result(older.Pay(ctx, "b", usd(bob, 2))), client.InDoubt, client.ErrFenced) // the newer writer may have paid it
	expect(t, result(older.Pay(ctx, "", usd(bob, 2))), client.Refused, client.ErrFenced)
	if err := older.Follow(ctx); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the older writer goes on: %v", err)
	}
	try.Value(older.Pay(ctx, "a", usd(bob, 1)))
	try.Value(newer.Pay(ctx, "c", usd(bob, 4)))
	w.expectBalance(desk, 5)
}

func TestABeatenTransitionIsRefused(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, bob := w.funded(10), client.GenerateKey()
	older := w.writer(w.client, desk, client.WriterOptions{})
	try.OK(t, older.Claim(ctx))
	try.Value(w.writer(w.client, desk, client.WriterOptions{}).Pay(ctx, "a", usd(bob, 2)))
	expect(t, result(older.Pay(ctx, "", usd(bob, 1))), client.Refused)
	<-older.Done()
	if !errors.Is(older.Err(), client.ErrFenced) {
		t.Errorf("the older writer stopped with %v", older.Err())
	}
	w.expectBalance(desk, 8)
}

func TestAStoredPaymentThatAStandbyBeatIsNotPaidAgain(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, bob := w.funded(10), client.GenerateKey()
	options := client.WriterOptions{State: t.TempDir()}
	first := w.writer(w.connect(client.Options{Timeout: time.Second}, 0), desk, options)
	w.eventually("the claim", func() bool { return first.Claim(ctx) == nil })
	w.Freeze(0)
	r := result(first.Pay(ctx, "a", usd(bob, 1)))
	if r.Outcome == client.Saved {
		t.Fatal("a frozen operator saved a payment")
	}
	first.Crash()
	w.Stop(0)

	paid := try.Value(w.writer(w.client, desk, client.WriterOptions{}).Pay(ctx, "a", usd(bob, 1)))
	back := w.writer(w.client, desk, options)
	if again := try.Value(back.Pay(ctx, "a", usd(bob, 1))); again.NoteID != paid.NoteID {
		t.Errorf("the repeat names note %v, and the standby paid %v", again.NoteID, paid.NoteID)
	}
	try.Value(back.Pay(ctx, "b", usd(bob, 4)))
	w.expectBalance(desk, 5)
	if events := try.All(back.Events(1)); len(events) != 2 || !events[0].Rebuilt || events[1].Paid[0].ID != "b" {
		t.Errorf("got %d events", len(events))
	}
}

func TestTwinsConserveValue(t *testing.T) {
	const each = 60
	w, bob := newWorld(t), client.GenerateKey()
	desk := w.funded(1000)
	var all []<-chan client.Result
	for i := range 3 {
		all = append(all, payAll(w.writer(w.connect(patient, i), desk, client.WriterOptions{MaxNotes: 1}), bob, each))
	}
	saved := map[client.NoteID]bool{} // the twins share their keys, so several may report one note
	for _, results := range all {
		for range each {
			if r := <-results; r.Outcome == client.Saved {
				saved[r.NoteID] = true
			}
		}
	}
	last := w.writer(w.client, desk, client.WriterOptions{})
	try.OK(t, last.Claim(t.Context()))
	if paid := 1000 - last.State().Balances.Of("USD").Lo; paid != each || len(saved) != each {
		t.Errorf("%d keys made %d payments, and %d notes were reported as saved", each, paid, len(saved))
	}
}

func TestAKeyAloneRebuildsManyAssets(t *testing.T) {
	w, ctx, desk := newWorld(t), t.Context(), client.GenerateKey()
	var payments []client.Payment
	for i := range 105 { // the last checkpoint is transition 100, and the last snapshot 96
		payments = append(payments, client.Payment{To: desk.Address(), Asset: fmt.Sprint("A", i%50), Amount: 1<<64 - 1})
	}
	w.send(payments...)
	first := w.writer(w.client, desk, client.WriterOptions{MaxNotes: 1})
	try.OK(t, first.Receive(ctx))

	var steps []uint64
	second := w.writer(w.client, desk, client.WriterOptions{Progress: func(done, _ uint64) { steps = append(steps, done) }})
	try.OK(t, second.Claim(ctx))
	got, events := second.State(), try.All(second.Events(0))
	if got.Number != 105 || !slices.Equal(got.Balances, first.State().Balances) || got.Balances.Of("A7").String() != "36893488147419103230" {
		t.Errorf("rebuilt as %v", got)
	}
	if !slices.Equal(steps, []uint64{6, 10}) || len(events) != 1 || !events[0].Rebuilt {
		t.Errorf("the rebuild took %d steps and left %d events", steps, len(events))
	}
}

func TestEventsResumeAndTrim(t *testing.T) {
	w, desk := newWorld(t), client.GenerateKey()
	options := client.WriterOptions{State: t.TempDir(), Opaque: true, Accept: func(n *client.Incoming) bool {
		n.Asset, n.Amount = "USD", uint64(n.Memo[0])
		return true
	}}
	writer := w.writer(w.client, desk, options)
	ctx, cancel := context.WithCancel(t.Context())
	followed := make(chan error)
	go func() { followed <- writer.Follow(ctx) }()
	for i := range uint64(3) {
		expect(t, w.client.SendNotes(ctx, client.Opaque(w.Network, desk.Address(), []byte{byte(i + 1)}))[0], client.Saved)
		for event, err := range writer.Watch(ctx, i) {
			try.OK(t, err)
			if event.Number != i+1 || event.Received[0].Amount != i+1 || event.Received[0].Memo != nil {
				t.Fatalf("got %+v", event)
			}
			break
		}
	}
	cancel()
	if !errors.Is(<-followed, context.Canceled) {
		t.Error("Follow did not end with its context")
	}
	try.OK(t, errors.Join(writer.SetBookmark(2), writer.Trim(1)))
	writer.Crash()

	writer = w.writer(w.client, desk, options)
	if rest := try.All(writer.Events(try.Value(writer.Bookmark()))); len(rest) != 1 || rest[0].Number != 3 || writer.Trimmed() != 1 {
		t.Errorf("resumed with %d events, trimmed to %d", len(rest), writer.Trimmed())
	}
	var err error
	for _, err = range writer.Events(0) {
	}
	if !errors.Is(err, client.ErrTrimmed) {
		t.Errorf("reading trimmed events: %v", err)
	}
}
