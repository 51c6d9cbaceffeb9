package client_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// desk returns the key of an account's only desk, with a committed balance.
func (w *world) desk(amount uint64) client.Key {
	key := client.GenerateKey()
	w.send(usd(key, amount))
	writer := w.writer(w.client, key, client.WriterOptions{Accept: client.AcceptAll, Account: soleDesk(key)})
	try.OK(w.t, errors.Join(writer.Receive(w.t.Context()), writer.Close()))
	return key
}

// payInTurn is payAll with a bounded queue. A payment's timeout runs while it is queued, so one timeout would have to last for them all.
func payInTurn(writer *client.Writer, to client.Key, n int) <-chan client.Result {
	results, queued := make(chan client.Result, n), make(chan struct{}, 256)
	go func() {
		for i := range n {
			queued <- struct{}{}
			writer.PayAsync(fmt.Sprint(i), usd(to, 1), func(r client.Result) {
				<-queued
				results <- r
			})
		}
	}()
	return results
}

func TestAStandbyPaysNoKeyAgain(t *testing.T) {
	const count = 3000 // transitions, so that they take more than one span
	w, ctx := newWorld(t), t.Context()
	key, payee := w.desk(count+1), client.GenerateKey()
	first := w.writer(w.client, key, client.WriterOptions{MaxNotes: 1})
	standby := w.writer(w.client, key, client.WriterOptions{})
	notes, results := map[client.NoteID]uint64{}, payInTurn(first, payee, count)
	for i := range count {
		r := expect(t, <-results, client.Saved)
		notes[r.NoteID] = r.Number
		if i == 10 {
			try.Value(standby.Prepare(ctx)) // while the first goes on paying
		}
	}
	results = payAll(standby, payee, count) // most are queued before it has claimed the chain
	for range count {
		if r := expect(t, <-results, client.Saved); notes[r.NoteID] != r.Number {
			t.Fatalf("note %v of transition %d is new", r.NoteID, r.Number)
		}
	}
	expect(t, result(standby.Pay(ctx, "7", usd(payee, 0))), client.Refused, client.ErrKeyReused)
	w.expectBalance(key, 1)
}

func TestPaymentsInDoubtAreMadeOnceAcrossTakeovers(t *testing.T) {
	const count = 200
	w := newWorld(t)
	key, payee, state := w.desk(2*count), client.GenerateKey(), t.TempDir()
	var commits atomic.Int32
	busy := make(chan struct{})
	first := w.writer(w.client, key, client.WriterOptions{State: state, MaxNotes: 1, OnCommit: func(*client.Event) {
		if commits.Add(1) == count/4 {
			close(busy)
		}
	}})
	payAll(first, payee, count)
	<-busy
	first.Crash()

	// The first folder comes back last, to find that its unsettled transitions were beaten.
	notes := map[string]client.NoteID{}
	for _, state := range []string{t.TempDir(), state} {
		writer := w.writer(w.client, key, client.WriterOptions{State: state})
		for i := count - 1; i >= 0; i-- {
			id := fmt.Sprint(i)
			r := expect(t, result(writer.Pay(t.Context(), id, usd(payee, 1))), client.Saved)
			if earlier, seen := notes[id]; seen && earlier != r.NoteID {
				t.Fatalf("key %s has two notes", id)
			}
			notes[id] = r.NoteID
		}
	}
	w.expectBalance(key, count)
}

func TestOnlyAWriterThatCanKnowRefusesAKey(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	key, payee := w.desk(10), client.GenerateKey()
	old := w.writer(w.client, key, client.WriterOptions{})
	expect(t, result(old.Pay(ctx, "too much", usd(payee, 11))), client.Refused, client.ErrOverdraft)

	// The old writer has not heard of the takeover, and by its own books cannot afford the payment.
	w.send(usd(key, 10))
	newer := w.writer(w.client, key, client.WriterOptions{Accept: client.AcceptAll})
	try.OK(t, newer.Receive(ctx))
	paid := try.Value(newer.Pay(ctx, "a", usd(payee, 15)))
	for range 2 {
		expect(t, result(old.Pay(ctx, "a", usd(payee, 15))), client.InDoubt, client.ErrFenced)
	}

	w.Stop(0, 1, 2)
	state := t.TempDir()
	standby := w.writer(w.connect(hasty), key, client.WriterOptions{State: state})
	expect(t, result(standby.Pay(ctx, "a", usd(payee, 15))), client.InDoubt)
	expect(t, result(standby.Pay(ctx, "", usd(payee, 1))), client.Refused)
	try.OK(t, standby.Close())
	private := w.writer(w.connect(hasty), key, client.WriterOptions{PrivateIDs: true})
	expect(t, result(private.Pay(ctx, "b", usd(payee, 1))), client.Refused)
	try.OK(t, private.Close())

	w.Restart(0, 1, 2)
	standby = w.writer(w.client, key, client.WriterOptions{State: state})
	if again := try.Value(standby.Pay(ctx, "a", usd(payee, 15))); again.NoteID != paid.NoteID {
		t.Errorf("paid %v, and then %v", paid.NoteID, again.NoteID)
	}
	w.expectBalance(key, 5)
}

func TestADrainReportsItsProgress(t *testing.T) {
	w, key := newWorld(t), client.GenerateKey()
	for range 60 {
		w.send(client.Payment{To: key.Address(), Memo: make([]byte, client.MaxMemo)})
	}
	var shares []float64
	writer := w.writer(w.client, key, client.WriterOptions{Draining: func(done, total uint64) { shares = append(shares, float64(done)/float64(total)) }})
	try.OK(t, writer.Receive(t.Context()))
	if len(shares) < 3 || shares[1] <= 0 || shares[1] >= 1 || shares[len(shares)-1] != 1 {
		t.Errorf("progress went %v", shares)
	}
}

func TestACrashedFolderYieldsItsLastEventWithoutFencing(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	key, payee, state := w.desk(10), client.GenerateKey(), t.TempDir()
	first := w.writer(w.client, key, client.WriterOptions{State: state})
	paid := try.Value(first.Pay(ctx, "last", usd(payee, 1)))
	first.Crash()
	standby := w.writer(w.client, key, client.WriterOptions{})
	try.OK(t, standby.Claim(ctx))

	reader := w.writer(w.client, key, client.WriterOptions{State: state})
	try.OK(t, reader.Refresh(ctx))
	if events := try.All(reader.Events(paid.Number - 1)); len(events) != 1 || events[0].Paid[0].NoteID != paid.NoteID {
		t.Errorf("got %v", events)
	}
	expect(t, result(standby.Pay(ctx, "next", usd(payee, 1))), client.Saved)
}
