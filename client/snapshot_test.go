package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A modelWallet is one lone chain and its mailbox, at operators that list the calls which they get.
type modelWallet struct {
	*stage
	key     client.Key
	headers []format.Header
	changes [][]byte
	waiting []format.Run
	hidden  int // transitions that a peek does not show
	calls   []string
}

func newModelWallet(t *testing.T) *modelWallet {
	m := &modelWallet{stage: newStage(t), key: client.GenerateKey()}
	m.play(m.operate)
	return m
}

func (m *modelWallet) operate(_ int, body codec.Value) codec.Value {
	m.calls = append(m.calls, strings.TrimPrefix(fmt.Sprintf("%T", body), "*wire."))
	name, head := m.key.Address(), len(m.headers)
	switch call := body.(type) {
	case *wire.Claim:
		return &wire.Claimed{Head: *m.certify(name, m.headers[max(head-1, 0):]...)}
	case *wire.AskStanding:
		return new(wire.Standing)
	case *wire.Fetch:
		return &wire.Page{Runs: m.waiting, Number: uint64(head)}
	case *wire.Submit:
		if t := call.Transition; int(t.Number) > head {
			m.headers, m.changes, m.waiting = append(m.headers, t.Header), append(m.changes, t.Change), nil
		}
		return m.certify(name, m.headers[call.Transition.Number-1:]...)
	case *wire.ReadChain:
		from := call.From
		if from == wire.FromSnapshot {
			from, head = 1, head-m.hidden
		}
		if call.From == wire.FromSnapshot && head > 0 {
			public, _, _ := format.SplitChange(m.changes[head-1])
			from = max(public.Snapshot, 1)
		}
		return &wire.History{Stretch: *m.certify(name, m.headers[from-1:head]...), Changes: m.changes[from-1 : head], Head: uint64(head)}
	}
	return nil
}

// session runs a writer that starts from the key alone, and returns its calls.
func (m *modelWallet) session(do func(*client.Writer)) (calls string) {
	m.locked(func() { m.calls = nil })
	w := try.Value(m.connect(patient, 0).OpenWriter(m.t.Context(), m.key, client.WriterOptions{Accept: client.AcceptAll}))
	do(w)
	try.OK(m.t, w.Close())
	m.locked(func() { calls = strings.Join(m.calls, " ") })
	return calls
}

func (m *modelWallet) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *modelWallet) collect(amounts ...uint64) string {
	var notes []format.Note
	for _, amount := range amounts {
		notes = append(notes, try.Value(client.Seal(m.network, m.key, usd(m.key, amount))))
	}
	m.locked(func() { m.waiting = []format.Run{{Position: format.Position{Seq: 1}, Notes: notes}} })
	return m.session(func(w *client.Writer) { try.OK(m.t, w.Receive(m.t.Context())) })
}

func TestAWalletPaysInTwoCallsAndCollectsInThree(t *testing.T) {
	m := newModelWallet(t)
	for i := range 20 {
		if calls := m.collect(1); calls != "ReadChain Fetch Submit" {
			t.Fatalf("collection %d called %s", i, calls)
		}
		pay := func(w *client.Writer) { try.Value(w.Pay(t.Context(), client.NewPayID(), usd(m.key, 1))) }
		if calls := m.session(pay); calls != "ReadChain Submit" {
			t.Fatalf("payment %d called %s", i, calls)
		}
	}
}

func TestPayingAnotherKeyTakesALoneKeyOneMoreCall(t *testing.T) {
	m := newModelWallet(t)
	m.collect(1)
	pay := func(w *client.Writer) { try.Value(w.Pay(t.Context(), client.NewPayID(), usd(client.GenerateKey(), 1))) }
	if calls := m.session(pay); calls != "ReadChain AskStanding Submit" {
		t.Errorf("it called %s", calls)
	}
}

func TestATransitionThatClearsNotesTakesASmallSnapshotAlong(t *testing.T) {
	m := newModelWallet(t)
	expectAfter := func(notes int, want uint64) {
		m.collect(slices.Repeat([]uint64{1}, notes)...)
		m.locked(func() {
			public, _, _ := format.SplitChange(m.changes[len(m.changes)-1])
			if head := m.headers[len(m.headers)-1]; public.Snapshot != want || head.Checkpoint < want {
				t.Errorf("transition %d names the snapshot %d and the checkpoint %d, want %d", head.Number, public.Snapshot, head.Checkpoint, want)
			}
		})
	}
	expectAfter(8, 0)
	expectAfter(7, 0)
	expectAfter(8, 3)
	for i := range 5 {
		m.session(func(w *client.Writer) { try.Value(w.Pay(t.Context(), fmt.Sprint(i), usd(m.key, 1))) })
	}
	expectAfter(8, 3)
	expectAfter(32, 10)
}

func TestAStaleOperatorCausesNoOverdraftAndNoStaleBalance(t *testing.T) {
	m := newModelWallet(t)
	m.collect(1)
	m.collect(10)
	m.locked(func() { m.hidden = 1 })
	m.session(func(w *client.Writer) {
		try.OK(t, w.Receive(t.Context()))
		if got := w.State().Balances.Of("USD"); !got.Equals64(11) {
			t.Errorf("after an empty collection, the balance is %v", got)
		}
	})
	m.session(func(w *client.Writer) { expect(t, result(w.Pay(t.Context(), "", usd(m.key, 5))), client.Saved) })
}

func TestASnapshotHoldsEveryIDAndRecord(t *testing.T) {
	const count = 70
	w, ctx := newWorld(t), t.Context()
	key, payee, state := client.GenerateKey(), client.GenerateKey(), t.TempDir()
	w.send(usd(key, count))
	first := w.writer(w.client, key, client.WriterOptions{State: state, MaxNotes: 1, Credit: &client.Policy{Anyone: true}})
	try.OK(t, first.Receive(ctx))
	paid := map[string]client.Result{}
	for results := payAll(first, payee, count/2); len(paid) < count/2; { // so that snapshots are made over a pipeline
		expect(t, <-results, client.Saved)
		id := fmt.Sprint(len(paid))
		paid[id] = try.Value(first.Pay(ctx, id, usd(payee, 1)))
	}
	try.OK(t, first.Close())
	for i := count / 2; i < count; i++ {
		next := w.open(w.client, key, client.WriterOptions{})
		paid[fmt.Sprint(i)] = try.Value(next.Pay(ctx, fmt.Sprint(i), usd(payee, 1)))
		try.OK(t, next.Close())
	}

	var read uint64
	last := w.open(w.client, key, client.WriterOptions{Progress: func(_, total uint64) { read = max(read, total) }})
	try.OK(t, last.Claim(ctx))
	if read > count/3 {
		t.Errorf("it read %d transitions", read)
	}
	for id, want := range paid {
		if got := try.Value(last.Pay(ctx, id, usd(payee, 1))); got.NoteID != want.NoteID || got.Number != want.Number {
			t.Errorf("id %s was %v, and is now %v", id, want, got)
		}
	}
	// The payee trusts nobody. Its returns are credited only if the tags of all payments have lasted.
	picky := w.open(w.client, payee, client.WriterOptions{Credit: &client.Policy{}})
	w.eventually("all the money is back", func() bool {
		try.OK(t, errors.Join(picky.Receive(ctx), last.Receive(ctx)))
		return last.State().Balances.Of("USD").Equals64(count)
	})
	if policy := try.Value(last.Policy()); policy == nil || !policy.Anyone {
		t.Errorf("the policy is %v", policy)
	}
}
