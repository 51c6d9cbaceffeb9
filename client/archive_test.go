package client_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// skipper returns a writer that has only the key, and never reads the archived part of its chain.
func (w *world) skipper(key client.Key, state string) *client.Writer {
	w.t.Helper()
	writer := w.writer(w.client, key, client.WriterOptions{State: state})
	writer.LeaveGap()
	return writer
}

// payAndArchive has a desk pay 1 under each id, with an archive after each.
func (w *world) payAndArchive(desk, payee client.Key, ids ...string) (paid []client.Result) {
	w.t.Helper()
	writer := w.writer(w.client, desk, client.WriterOptions{})
	for _, id := range ids {
		paid = append(paid, try.Value(writer.Pay(w.t.Context(), id, usd(payee, 1))))
		try.OK(w.t, w.client.Archive(w.t.Context(), desk))
	}
	try.OK(w.t, writer.Close())
	return paid
}

func TestAnIDInTheArchivePaysOnce(t *testing.T) {
	w, payee, state := newWorld(t), client.GenerateKey(), t.TempDir()
	desk := w.desk(100)
	var ids []string
	for i := range 22 { // so that the index has runs of three levels
		ids = append(ids, fmt.Sprint("order ", i))
	}
	paid := w.payAndArchive(desk, payee, ids...)
	for first := range 2 { // the second time with the gap in the folder
		standby := w.skipper(desk, state)
		for i := len(ids) - 1 - first; i >= 0; i -= 2 { // backwards, since finding one id also reads those after it
			again := result(standby.Pay(t.Context(), ids[i], usd(payee, 1)))
			if again.NoteID != paid[i].NoteID || again.Number != paid[i].Number {
				t.Fatalf("%q was paid twice: %+v", ids[i], again)
			}
		}
		expect(t, result(standby.Pay(t.Context(), fmt.Sprint("new ", first), usd(payee, 1))), client.Saved)
		if standby.Gap() == 0 {
			t.Error("the standby read the whole chain")
		}
		try.OK(t, standby.Close())
	}
	w.expectBalance(desk, 100-22-2)
}

func TestAnIDInTheArchiveIsNeitherUnknownNorFreeForOtherTerms(t *testing.T) {
	w, payee := newWorld(t), client.GenerateKey()
	desk := w.desk(100)
	paid := w.payAndArchive(desk, payee, "first", "second")
	standby := w.skipper(desk, "")
	try.OK(t, standby.Claim(t.Context()))
	if found, err := standby.Lookup("second"); err != nil || found.NoteID != paid[1].NoteID {
		t.Errorf("a paid id was not found: %+v, %v", found, err)
	}
	expect(t, result(standby.Pay(t.Context(), "first", usd(payee, 2))), client.Refused, client.ErrKeyReused)
}

// The writer goes on committing, which would otherwise show that no other has paid the id.
func TestAnIDIsInDoubtWhileTheArchiveCannotBeSearched(t *testing.T) {
	w, payee := newWorld(t), client.GenerateKey()
	desk := w.desk(100)
	w.payAndArchive(desk, payee, "first")
	standby := w.writer(w.connect(client.Options{Timeout: 3 * time.Second}), desk, client.WriterOptions{})
	standby.LeaveGap()
	standby.StallSearches()
	results := make(chan client.Result, 1)
	standby.PayAsync("first", usd(payee, 1), func(r client.Result) { results <- r })
	w.send(usd(desk, 1))
	_ = standby.Receive(t.Context()) // on a slow machine it may run out of time, which changes no answer
	expect(t, <-results, client.InDoubt)
}

func TestAReturnOfAnArchivedPaymentIsCreditedOnce(t *testing.T) {
	w, payee := newWorld(t), soleBank
	desk := w.desk(100)
	w.payAndArchive(desk, payee, "first")
	w.payAndArchive(desk, client.GenerateKey(), "second")
	paid := w.inbox(payee, 1)[0]
	// One page must not hold both the payment and its return, or finding either would find the other.
	writer := w.writer(w.client, desk, client.WriterOptions{})
	for range 300 {
		try.Value(writer.Pay(t.Context(), "", usd(client.GenerateKey(), 0)))
	}
	try.OK(t, writer.Close())
	for range 2 {
		w.forgeSlips(payee, desk, slipBack(paid))
		w.inbox(desk, 1)
		standby := w.skipper(desk, "")
		try.OK(t, standby.Receive(t.Context()))
		if back := try.All(standby.Events(standby.State().Number - 1))[0].Received[0]; back.Returns.Note != paid.ID {
			t.Errorf("the return names %v", back.Returns)
		}
		try.OK(t, errors.Join(standby.Close(), w.client.Archive(t.Context(), desk)))
		if got := try.Value(w.client.Balance(t.Context(), desk)).Balances.Of("USD"); !got.Equals64(99) {
			t.Fatalf("a return was misjudged: the balance is %v", got)
		}
	}
}

// The chain is long enough for the writer to archive it unasked. It sets, replaces and deletes records on both sides of that.
func TestADeskArchivesItsLongChainAndAStandbyEndsWithTheSameRecords(t *testing.T) {
	const transitions, each = 100, 2000 // 120 MB, which would starve the tests beside it
	w, key := newSoleWorld(t), client.GenerateKey()
	commitChanges(t, w.client, key, transitions, func(number uint64) ledger.Change {
		change := payroll(number, 10)
		for i := range uint64(each) {
			edit := ledger.Edit{Key: fmt.Sprint("x", (number*each/2+i)%(5*each))}
			if (number+i)%3 > 0 {
				edit.Value = fmt.Appendf(nil, "%600d", number)
			}
			change.Edits = append(change.Edits, edit)
		}
		return change
	})
	first := w.open(w.client, key, client.WriterOptions{})
	try.Value(first.Pay(t.Context(), "", usd(key, 0)))
	w.eventually("the archive", func() bool { return !first.Archiving() })
	if number, _, err := w.client.Archived(t.Context(), key); err != nil || number == 0 || number >= transitions {
		t.Fatalf("the archive ends at %d: %v", number, err)
	}
	standby := w.open(w.client, key, client.WriterOptions{State: t.TempDir()})
	try.OK(t, standby.Claim(t.Context()))
	w.eventually("the gap to close", func() bool { return standby.Gap() == 0 })
	if got, want := try.Value(standby.Register()), try.Value(first.Register()); !maps.Equal(got, want) {
		t.Errorf("the standby has %d records, and they are not the first writer's %d", len(got), len(want))
	}
}

func TestPrepareLeavesNoGap(t *testing.T) {
	w, payee, state := newWorld(t), client.GenerateKey(), t.TempDir()
	desk := w.desk(100)
	w.payAndArchive(desk, payee, "first")
	standby := w.skipper(desk, state)
	try.Value(standby.Prepare(t.Context()))
	records := try.Value(w.client.OpenRecords(t.Context(), desk, state))
	defer func() { try.OK(t, records.Close()) }()
	if standby.Gap() > 0 || !try.Value(records.Knows("first")) {
		t.Error("the folder lacks an archived id")
	}
}

func TestARejectedRepeatsRecordDoesNotHideAnArchivedPayment(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	desk := w.desk(100)
	paid := w.payAndArchive(desk, payee, "first")
	try.OK(t, w.client.ReserveID(ctx, desk, "first", usd(payee, 2)))
	try.Value(w.outbox(w.client, desk).Send(ctx, "message", usd(payee, 0)))
	stalled := w.writer(w.connect(client.Options{Timeout: 3 * time.Second}), desk, client.WriterOptions{})
	stalled.LeaveGap()
	stalled.StallSearches()
	expect(t, result(stalled.Pay(ctx, "first", usd(payee, 1))), client.InDoubt)

	standby := w.skipper(desk, "")
	if again := try.Value(standby.Pay(ctx, "first", usd(payee, 1))); again.NoteID != paid[0].NoteID {
		t.Error("the id made a second note")
	}
	try.Value(standby.Pay(ctx, "second", usd(payee, 1)))
}

func TestAnIDInTheArchivePaysOnceAfterANewOne(t *testing.T) {
	w, payee := newWorld(t), client.GenerateKey()
	desk := w.desk(100)
	paid := w.payAndArchive(desk, payee, "first", "second")
	standby := w.skipper(desk, t.TempDir())
	expect(t, result(standby.Pay(t.Context(), "new", usd(payee, 1))), client.Saved)
	if again := result(standby.Pay(t.Context(), "first", usd(payee, 1))); again.NoteID != paid[0].NoteID || again.Number != paid[0].Number {
		t.Fatalf("it was paid twice: %+v", again)
	}
}

func TestDebtsAndIDsAreReadFromTheRightArchive(t *testing.T) {
	w := newBareTreasury(newWorld(t), 1)
	desk, payee, wallet := w.desks[0], w.bank, client.GenerateKey()
	ids := []string{"first", "second", "third", "after the archives"}
	var paid []client.Result
	writer := w.open(w.client, desk, client.WriterOptions{})
	for i, id := range ids {
		if i > 0 {
			try.OK(t, w.client.Archive(t.Context(), desk))
		}
		try.OK(t, writer.SetRecord(t.Context(), ledger.OwedKey(wallet.Address(), "USD"), &ledger.Sum{Lo: uint64(i + 1)}))
		paid = append(paid, try.Value(writer.Pay(t.Context(), id, usd(payee, 1))))
	}
	if owed := try.Value(w.client.Owed(t.Context(), desk, paid[0].Number-2)); len(owed) > 0 {
		t.Errorf("before the first archive it owes %v", owed)
	}
	for i, id := range ids {
		if owed := try.Value(w.client.Owed(t.Context(), desk, paid[i].Number)).Of("USD"); !owed.Equals64(uint64(i + 1)) {
			t.Errorf("after %q it owes %v", id, owed)
		}
		if sent := try.Value(w.client.Find(t.Context(), desk, id)); sent.NoteID != paid[i].NoteID {
			t.Errorf("%q is %+v", id, sent)
		}
	}
}

// Only its tag shows whose money an earlier release passed on to a bank, and only until that has come back.
func TestAnEarlierReturnIsJudgedByItsArchivedTag(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk := w.desk(100)
	paid := w.payAndArchive(desk, soleBank, "first", "second")[0]
	route := client.Route{For: &client.Origin{Partition: client.GenerateKey().Address(), Number: 1}, Payout: true}
	var tags client.Hash
	tag := ledger.TagOf(w.Network, desk, paid.NoteID, soleBank.Address(), "USD", 1, &route)
	copy(tags[:], tag[:])
	route.Returns = &client.Origin{Partition: desk.Address(), Number: paid.Number, Note: paid.NoteID}
	writer := w.writer(w.client, desk, client.WriterOptions{})
	try.OK(t, writer.SetRecord(ctx, ledger.TagsKey(paid.Number), &tags))
	for range 300 { // or finding the tag would find its return on the same page
		try.Value(writer.Pay(ctx, "", usd(client.GenerateKey(), 0)))
	}
	try.OK(t, writer.Close())
	for _, proved := range []bool{true, false} {
		try.OK(t, w.client.Archive(ctx, desk))
		w.forge(soleBank, forgery{desk.Address(), 1, route})
		w.inbox(desk, 1)
		standby := w.skipper(desk, "")
		try.OK(t, standby.Receive(ctx))
		events := try.All(standby.Events(0))
		slices.Reverse(events)
		back := events[slices.IndexFunc(events, func(e *client.Event) bool { return len(e.Received) > 0 })].Received[0]
		if back.PassedOn() != proved || back.Suspended() == proved {
			t.Fatalf("a return was misjudged: %s", back.Discarded)
		}
		try.OK(t, standby.Close())
	}
}
