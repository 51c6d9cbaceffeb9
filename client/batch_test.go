package client_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// fundedDesk returns the key of a new account's desk, whose committed balance is amount.
func (w *world) fundedDesk(amount uint64) client.Key {
	key := client.GenerateKey()
	w.send(usd(key, amount))
	writer := w.writer(w.client, key, client.WriterOptions{Account: soleDesk(key), KeepNothing: true})
	try.OK(w.t, errors.Join(writer.Receive(w.t.Context()), writer.Close()))
	return key
}

func settled(s client.Settlement, _ error) client.Result { return s.Result }

func (w *world) expectInbox(key client.Key, want ...client.NoteID) {
	w.t.Helper()
	var got []client.NoteID
	w.eventually("the payments to arrive", func() bool {
		got = nil
		for _, note := range try.All(w.client.Inbox(w.t.Context(), key)) {
			got = append(got, note.ID)
		}
		return len(got) >= len(want)
	})
	if len(got) != len(want) || slices.ContainsFunc(want, func(id client.NoteID) bool { return !slices.Contains(got, id) }) {
		w.t.Fatalf("the inbox holds %v, want %v", got, want)
	}
}

func TestABatchCommitsTogetherOrNotAtAll(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, ann, ben := w.fundedDesk(100), soleBank, client.GenerateKey()
	writer := w.writer(w.client, desk, client.WriterOptions{})

	expect(t, settled(writer.PayAll(ctx, "too much", usd(ann, 60), usd(ben, 41))), client.Refused, client.ErrOverdraft)
	w.expectBalance(desk, 100)
	first := try.Value(writer.PayAll(ctx, "both", usd(ann, 60), usd(ben, 30), usd(ann, 1)))
	event := try.All(writer.Events(first.Number - 1))[0]
	if len(event.Paid) != 3 || len(first.NoteIDs) != 3 || event.Paid[1].NoteID != first.NoteIDs[1] {
		t.Fatalf("the event paid %v, and the answer was %v", event.Paid, first)
	}
	w.expectInbox(ann, first.NoteIDs[0], first.NoteIDs[2])
	w.expectInbox(idleTeller(desk), first.NoteIDs[1])

	for _, payments := range [][]client.Payment{nil, slices.Repeat([]client.Payment{usd(ann, 0)}, client.MaxBatch+1), {usd(ann, 1), {}},
		{{To: ann.Address(), Memo: make([]byte, client.MaxMemo)}, {To: ben.Address(), Memo: []byte{1}}}} {
		expect(t, settled(writer.PayAll(ctx, "bad", payments...)), client.Refused, client.ErrInvalid)
	}
	expect(t, settled(writer.PayAll(ctx, "", usd(ann, 1), usd(ann, 1))), client.Refused, client.ErrInvalid)
	w.expectBalance(desk, 9)

	wallet := w.writer(w.client, w.funded(5), client.WriterOptions{})
	expect(t, settled(wallet.PayAll(ctx, "a wallet's", usd(ann, 1), usd(ben, 1))), client.Refused)
}

func TestARefusedBatchLeavesNothingToReturn(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk := w.fundedDesk(100)
	writer := w.writer(w.client, desk, client.WriterOptions{})
	expect(t, settled(writer.PayAll(ctx, "too much", usd(soleBank, 60), usd(soleBank, 41))), client.Refused, client.ErrOverdraft)
	try.Value(writer.PayAll(ctx, "both", usd(soleBank, 10), usd(soleBank, 20)))

	paid := w.inbox(soleBank, 2)[0]
	tooMuch, all := slipBack(paid), slipBack(paid)
	tooMuch.Amount, all.Amount = 31, 30
	w.forgeSlips(soleBank, desk, tooMuch, all)
	w.inbox(desk, 2)
	try.OK(t, writer.Receive(ctx))
	w.expectBalance(desk, 100)
}

func TestABatchPaysOnceAcrossRestartsAndTakeovers(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, ann, state := w.fundedDesk(100), client.GenerateKey(), t.TempDir()
	payments := []client.Payment{usd(ann, 1), usd(ann, 2), usd(ann, 3)}
	w.list(desk, ann) // a payment to a bank is not signed in an outage

	// The first process dies with the batch signed, stored and unanswered.
	doomed := w.writer(w.connect(hasty), desk, client.WriterOptions{State: state})
	w.eventually("a first payment", func() bool { return result(doomed.Pay(ctx, "first", usd(desk, 0))).Err == nil })
	w.Freeze(0, 1, 2, 3, 4)
	expect(t, settled(doomed.PayAll(ctx, "x", payments...)), client.InDoubt)
	expect(t, try.Value(doomed.Lookup("x")).Result, client.InDoubt)
	doomed.Crash()
	w.Thaw(0, 1, 2, 3, 4)

	var first client.Settlement
	for _, state := range []string{state, state, t.TempDir()} {
		writer := w.writer(w.client, desk, client.WriterOptions{State: state})
		got := try.Value(writer.PayAll(ctx, "x", payments...))
		if first.NoteIDs == nil {
			first = got
		}
		for _, s := range []client.Settlement{got, try.Value(writer.Lookup("x"))} {
			if s.Number != first.Number || !slices.Equal(s.NoteIDs, first.NoteIDs) {
				t.Fatalf("got %v, and at first %v", s, first)
			}
		}
		expect(t, settled(writer.PayAll(ctx, "x", payments[:2]...)), client.Refused, client.ErrKeyReused)
		expect(t, settled(writer.PayAll(ctx, "x", payments[2], payments[1], payments[0])), client.Refused, client.ErrKeyReused)
		expect(t, result(writer.Pay(ctx, "x", payments[0])), client.Refused, client.ErrKeyReused)
		try.OK(t, writer.Close())
	}
	w.expectBalance(desk, 94)
	w.expectInbox(ann, first.NoteIDs...)
}

func TestBatchesAreNeverSplitBetweenTransitions(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, ann := w.fundedDesk(10_000), client.GenerateKey()
	writer := w.writer(w.client, desk, client.WriterOptions{})
	const size = 250 // a transition holds four, and has room for part of a fifth
	var callers sync.WaitGroup
	for i := range 6 {
		callers.Go(func() {
			try.Value(writer.PayAll(ctx, fmt.Sprint("batch ", i), slices.Repeat([]client.Payment{usd(ann, 1)}, size)...))
		})
		callers.Go(func() { try.Value(writer.Pay(ctx, fmt.Sprint("lone ", i), usd(ann, 1))) })
	}
	callers.Wait()
	for _, event := range try.All(writer.Events(0)) {
		notes := map[string][]client.NoteID{}
		for _, paid := range event.Paid {
			notes[paid.ID] = append(notes[paid.ID], paid.NoteID)
		}
		for id, want := range notes {
			if got := try.Value(writer.Lookup(id)); !slices.Equal(got.NoteIDs, want) || len(want) != 1 && len(want) != size {
				t.Errorf("%s has %d notes in transition %d, and %d by lookup", id, len(want), event.Number, len(got.NoteIDs))
			}
		}
	}
	w.expectBalance(desk, 10_000-6*size-6)
}
