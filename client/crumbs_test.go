package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet/try"
)

func forgetAll(t *testing.T, writer *client.Writer) {
	t.Helper()
	try.OK(t, writer.Trim(writer.State().Number))
	if tables := try.Value(writer.Tables()); tables["k"]+tables["r"]+tables["x"] > 0 {
		t.Fatalf("the folder has more than crumbs: %v", tables)
	}
}

func storedBytes(writer *client.Writer) (bytes int) {
	for _, size := range try.Value(writer.Tables()) {
		bytes += size
	}
	return bytes
}

func TestAnOldPaymentLeavesTenBytesAtMostInAnyFolder(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk := w.desk(1)
	writer, standby := w.writer(w.client, desk, client.WriterOptions{}), w.writer(w.client, desk, client.WriterOptions{State: t.TempDir()})
	try.Value(standby.ReadPolicy(ctx)) // so that it skips nothing
	for range 3 {
		payThousand(writer)
	}
	forgetAll(t, writer)
	try.OK(t, w.client.Archive(ctx, desk))
	empty := w.writer(w.client, desk, client.WriterOptions{})
	for name, folder := range map[string]*client.Writer{"the desk": writer, "a standby": standby, "a new standby": empty} {
		try.Value(folder.Prepare(ctx))
		if bytes := storedBytes(folder); bytes > 3000*10 {
			t.Errorf("%s has %v", name, try.Value(folder.Tables()))
		}
	}
}

func TestAForgottenIDKeepsItsFirstOutcome(t *testing.T) {
	w, ctx, state := newWorld(t), t.Context(), t.TempDir()
	desk, ann, bob := w.desk(100), client.GenerateKey(), client.GenerateKey()
	writer := w.writer(w.client, desk, client.WriterOptions{State: state})
	one := try.Value(writer.Pay(ctx, "one", usd(ann, 1)))
	both := try.Value(writer.PayAll(ctx, "both", usd(ann, 2), usd(bob, 3)))
	expect(t, result(writer.Pay(ctx, "dear", usd(ann, 500))), client.Refused, client.ErrOverdraft)
	w.send(usd(desk, 1000))
	try.OK(t, writer.Receive(ctx))
	repeat := func(writer *client.Writer) {
		t.Helper()
		if again := try.Value(writer.Pay(ctx, "one", usd(ann, 1))); again.NoteID != one.NoteID || again.Number != one.Number || again.Ref != one.Ref {
			t.Errorf("a repeat gave %+v", again)
		}
		for _, again := range []client.Settlement{try.Value(writer.PayAll(ctx, "both", usd(ann, 2), usd(bob, 3))), try.Value(writer.Lookup("both"))} {
			if !slices.Equal(again.NoteIDs, both.NoteIDs) {
				t.Errorf("a batch's notes are now %v", again.NoteIDs)
			}
		}
		expect(t, result(writer.Pay(ctx, "one", usd(ann, 2))), client.Refused, client.ErrKeyReused)
		expect(t, result(writer.Pay(ctx, "dear", usd(ann, 500))), client.Refused)
		if _, err := writer.Lookup("never"); !errors.Is(err, client.ErrUnknownKey) {
			t.Errorf("an unused id got %v", err)
		}
		w.expectBalance(desk, 1094)
		if tables := try.Value(writer.Tables()); tables["k"]+tables["o"] > 0 {
			t.Errorf("the folder has ids: %v", tables)
		}
		try.OK(t, writer.Close())
	}
	forgetAll(t, writer)
	repeat(writer)
	repeat(w.writer(w.client, desk, client.WriterOptions{State: state}))

	standby := w.writer(w.client, desk, client.WriterOptions{})
	try.Value(standby.ReadPolicy(ctx))
	try.OK(t, w.client.Archive(ctx, desk))
	for _, standby := range []*client.Writer{standby, w.writer(w.client, desk, client.WriterOptions{})} {
		try.Value(standby.Prepare(ctx))
		repeat(standby)
	}
}

func TestTwoIDsWithOneCrumbAreToldApart(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	desk := w.desk(100)
	writer := w.writer(w.client, desk, client.WriterOptions{})
	first := try.Value(writer.Pay(ctx, "first", usd(payee, 1)))
	try.OK(t, w.client.Archive(ctx, desk))
	last := try.Value(writer.Pay(ctx, "last", usd(payee, 1)))
	forgetAll(t, writer)
	try.OK(t, errors.Join(writer.Collide("first", last.Number), writer.Collide("new", last.Number)))
	if again := try.Value(writer.Pay(ctx, "first", usd(payee, 1))); again.NoteID != first.NoteID {
		t.Error("an id whose crumb was replaced paid twice")
	}
	try.Value(writer.Pay(ctx, "new", usd(payee, 1)))
	w.expectBalance(desk, 97)
}

func TestAForgottenIDThatCannotBeSearchedIsInDoubtAndHoldsUpNoOther(t *testing.T) {
	w, ctx, payee, state := newWorld(t), t.Context(), client.GenerateKey(), t.TempDir()
	desk := w.desk(100)
	writer := w.writer(w.client, desk, client.WriterOptions{State: state, PrivateIDs: true})
	try.Value(writer.Pay(ctx, "old", usd(payee, 1)))
	forgetAll(t, writer)
	writer.StallSearches()
	results := make(chan client.Result, 1)
	writer.PayAsync("old", usd(payee, 1), func(r client.Result) { results <- r })
	try.Value(writer.Pay(ctx, "new", usd(payee, 1)))
	if len(results) > 0 {
		t.Fatal("the new payment waited for the old one")
	}
	writer.Crash()
	hasty := w.writer(w.connect(client.Options{Timeout: time.Second}), desk, client.WriterOptions{State: state, PrivateIDs: true})
	hasty.StallSearches()
	expect(t, result(hasty.Pay(ctx, "old", usd(payee, 1))), client.InDoubt)
}

func TestAForgottenPaymentComesBackOnceAndByItsName(t *testing.T) {
	w, ctx, state := newWorld(t), t.Context(), t.TempDir()
	desk := w.desk(100)
	writer := w.writer(w.client, desk, client.WriterOptions{State: state})
	try.Value(writer.Pay(ctx, "old", usd(soleBank, 7)))
	paid := w.inbox(soleBank, 1)[0]
	for range 2 {
		forgetAll(t, writer)
		w.forgeSlips(soleBank, desk, slipBack(paid))
		w.inbox(desk, 1)
		try.OK(t, writer.Receive(ctx))
		if back := try.All(writer.Events(writer.Trimmed()))[0].Received[0]; back.Returns.Note != paid.ID {
			t.Errorf("the return names %v", back.Returns)
		}
		w.expectBalance(desk, 100)
	}
}

func TestAForgottenPaymentBounces(t *testing.T) {
	tr, ctx, state := newTreasury(newWorld(t), 3), t.Context(), t.TempDir()
	payer, payee := tr.desks[0], tr.desks[1]
	try.OK(t, tr.handOver(payee, tr.desks[2]))
	writer := tr.open(tr.client, payer, client.WriterOptions{State: state})
	paid := try.Value(writer.Pay(ctx, "old", usd(payee, 100)))
	forgetAll(t, writer)
	tr.windUp(payee, tr.desks[2])
	tr.inbox(payer, 1)
	try.OK(t, writer.Receive(ctx))
	tr.expectBalance(payer, deposit)
	if !slices.ContainsFunc(try.All(writer.Events(writer.Trimmed())), func(e *client.Event) bool {
		return len(e.Received) > 0 && e.Received[0].Returns.Note == paid.NoteID
	}) {
		t.Error("no event names the payment that bounced")
	}
}

func TestAReturnIsTracedThroughTheArchivesIndex(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	payer, payee := tr.desks[0], tr.desks[1]
	writer := tr.open(tr.client, payer, client.WriterOptions{})
	try.Value(writer.Pay(ctx, "old", usd(payee, 100)))
	tr.receiveWith(payee, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.inbox(payer, 1)
	try.OK(t, errors.Join(writer.Receive(ctx), tr.client.Archive(ctx, payer)))
	legs := []client.Leg{try.Value(tr.client.Find(ctx, payer, "old")).Leg()}
	try.OK(t, tr.client.Trace(ctx, payer, 0, legs))
	if legs[0].Fate != client.Returned || legs[0].BackIn != writer.State().Number {
		t.Errorf("the payment is %+v", legs[0])
	}
}

type meteredConn struct {
	net.Conn
	read *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

// bytesRead returns what a new client reads from one operator for some work.
func (w *world) bytesRead(work func(*client.Client)) int64 {
	var read atomic.Int64
	options := patient
	options.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return meteredConn{conn, &read}, err
	}
	c := w.connect(options, 0)
	defer c.Close()
	work(c)
	return read.Load()
}

// Each question is about the chain's end, or about its start, which is longer than a page.
func TestQuestionsReadNoMoreOfALongerChain(t *testing.T) {
	w, ctx, state := newWorld(t), t.Context(), t.TempDir()
	desk := w.desk(100)
	account, writer := soleDesk(desk), w.writer(w.client, desk, client.WriterOptions{State: state})
	try.Value(writer.Pay(ctx, "old", usd(soleBank, 7)))
	w.receiveWith(soleBank, client.WriterOptions{Accept: client.AcceptAll}, 1)
	root := func() (root *client.Root) {
		w.eventually("the root", func() bool {
			root = try.Value(w.client.Root(ctx, desk, account))
			return root.Leaves[0].Number == writer.State().Number
		})
		return root
	}
	costs := func(lengthen int) map[string]int64 {
		for range lengthen {
			try.OK(t, writer.SetRecord(ctx, "~padding", padding{}))
		}
		forgetAll(t, writer)
		audited := root()
		try.Value(writer.Pay(ctx, fmt.Sprint(lengthen), usd(soleBank, 1)))
		latest, costs := root(), map[string]int64{}
		ask := func(name, state string, question func(*client.Client, *client.Records)) {
			costs[name] = w.bytesRead(func(c *client.Client) {
				records := try.Value(c.OpenRecords(ctx, desk, state))
				question(c, records)
				try.OK(t, records.Close())
			})
		}
		isConsumed := func(records *client.Records, legs ...client.Leg) {
			try.OK(t, records.Trace(ctx, legs))
			if client.FateOf(legs) != client.Consumed {
				t.Errorf("the old payment is %+v", legs)
			}
		}
		try.OK(t, writer.Close())
		ask("the fate of an old id", state, func(_ *client.Client, r *client.Records) { isConsumed(r, try.Value(r.TrimmedLegs("old"))...) })
		ask("the fate of an unknown id", state, func(c *client.Client, r *client.Records) {
			if _, err := r.Find(ctx, w.outbox(c, desk), "never"); !errors.Is(err, client.ErrUnknownKey) {
				t.Errorf("an unused id got %v", err)
			}
		})
		ask("the debts at a root", state, func(_ *client.Client, r *client.Records) { try.Value(r.OwedAt(ctx, latest)) })
		ask("a repeated audit", "", func(c *client.Client, _ *client.Records) {
			try.Value(c.Audit(ctx, desk, account, audited, func(checked, _ uint64) {
				if checked > latest.Height()-audited.Height() {
					t.Errorf("a repeated audit checked %d transitions", checked)
				}
			}))
		})
		try.OK(t, w.client.Archive(ctx, desk))
		ask("a fate from the key alone", "", func(c *client.Client, r *client.Records) { isConsumed(r, try.Value(c.Find(ctx, desk, "old")).Leg()) })
		writer = w.writer(w.client, desk, client.WriterOptions{State: state})
		return costs
	}
	short, long := costs(12), costs(108)
	for name := range short {
		t.Log(name, short[name], long[name])
		if long[name] > short[name]*3/2+100_000 {
			t.Errorf("%s took %d bytes, and %d with a tenth of the chain", name, long[name], short[name])
		}
	}
}

type padding struct{}

func (padding) Code(c *codec.Coder) { c.Fixed(make([]byte, 200_000)) }
