package client_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// losing runs writes, and then has all operators reboot onto backups from before them.
func (w *world) losing(writes func()) {
	all := []int{0, 1, 2, 3, 4}
	w.Stop(all...)
	for _, nodes := range w.Nodes {
		try.OK(w.t, os.CopyFS(nodes[0].Data+".backup", os.DirFS(nodes[0].Data)))
	}
	w.Restart(all...)
	w.AwaitVoting()
	writes()
	w.Stop(all...)
	for _, nodes := range w.Nodes {
		n := nodes[0]
		try.OK(w.t, errors.Join(os.RemoveAll(n.Data), os.Rename(n.Data+".backup", n.Data)))
		n.Runtime += ".rebooted"
	}
	w.Restart(all...)
	if len(w.Nodes[0]) > 1 { // only each first node is restored, and the others can mostly tell
		w.agreeToRecover()
		if !w.client.HearsOfRecovery(w.t.Context()) { // they had saved no stamp since the backup
			w.markRecovery()
		}
	}
	w.AwaitVoting()
}

func expectAstray(t *testing.T, what string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "which the network's chain does not") {
		t.Errorf("%s: got %v, want word of a lost transition", what, err)
	}
}

func expectLost(t *testing.T, what string, r client.Result) {
	t.Helper()
	if r.Outcome != client.InDoubt {
		t.Errorf("%s is %v, want it in doubt", what, r.Outcome)
		return
	}
	expectAstray(t, what, r.Err)
}

func TestALostOutcomeIsNotGivenAgain(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	desk, wallet := w.desk(100), w.funded(100)
	folder := client.WriterOptions{State: t.TempDir()}
	writers := map[string]*client.Writer{"a desk": w.writer(w.client, desk, folder), "a wallet": w.writer(w.client, wallet, folder)}
	standby := w.writer(w.client, desk, client.WriterOptions{})
	w.losing(func() {
		for _, writer := range writers {
			try.Value(writer.Pay(ctx, "paid", usd(payee, 7)))
			expect(t, result(writer.Pay(ctx, "refused", usd(payee, 95))), client.Refused)
		}
		try.Value(standby.Prepare(ctx))
		try.OK(t, writers["a wallet"].Close())
	})
	writers["a wallet"], writers["a standby"] = w.writer(w.client, wallet, folder), standby
	check := func() {
		for name, writer := range writers {
			expectLost(t, name+"'s payment", result(writer.Pay(ctx, "paid", usd(payee, 7))))
			expectLost(t, name+"'s refusal", result(writer.Pay(ctx, "refused", usd(payee, 95))))
			expectLost(t, name+"'s other terms", result(writer.Pay(ctx, "paid", usd(payee, 1))))
			expectLost(t, name+"'s lookup", try.Value(writer.Lookup("paid")).Result)
			batch, _ := writer.PayAll(ctx, "paid", usd(payee, 7))
			expectLost(t, name+"'s batch", batch.Result)
		}
	}
	check()
	expectAstray(t, "the standby's claim", standby.Claim(ctx))
	for _, key := range []client.Key{desk, wallet} {
		fresh := w.writer(w.client, key, client.WriterOptions{})
		try.Value(fresh.Pay(ctx, "refused", usd(payee, 95)))
		try.Value(fresh.Pay(ctx, "paid", usd(payee, 1)))
		try.Value(fresh.Pay(ctx, "later", usd(payee, 1)))
	}
	check() // other transitions now have those numbers
	w.expectBalance(desk, 3)
	w.expectBalance(wallet, 3)
}

func TestAnEarlierReleasesStandbyFindsOutThatItReadALostPayment(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	key := w.desk(100)
	pay := func(options client.WriterOptions, id string) client.Result {
		writer := w.writer(w.client, key, options)
		defer func() { try.OK(t, writer.Close()) }()
		return result(writer.Pay(ctx, id, usd(payee, 1)))
	}
	prepare := func() client.WriterOptions {
		options := client.WriterOptions{State: t.TempDir()}
		standby := w.writer(w.client, key, options)
		try.Value(standby.Prepare(ctx))
		try.OK(t, errors.Join(standby.ForgetReach(), standby.Close()))
		return options
	}
	kept := expect(t, pay(client.WriterOptions{}, "kept"), client.Saved)
	sound := prepare()
	var astray, upgraded client.WriterOptions
	w.losing(func() {
		expect(t, pay(client.WriterOptions{}, "lost"), client.Saved)
		astray, upgraded = prepare(), prepare()
		standby := w.writer(w.client, key, upgraded)
		try.Value(standby.Prepare(ctx)) // which finds nothing new
		try.OK(t, standby.Close())
	})
	for _, next := range []string{"first", "second", "third"} { // the chain is shorter, as long, and longer
		for _, options := range []client.WriterOptions{astray, upgraded} {
			expectLost(t, "a new payment before the "+next, pay(options, "new"))
			expectLost(t, "the repeat before the "+next, pay(options, "lost"))
		}
		expect(t, pay(client.WriterOptions{}, next), client.Saved)
	}
	if again := expect(t, pay(sound, "kept"), client.Saved); again.NoteID != kept.NoteID {
		t.Error("the payment that survived has another note")
	}
	expect(t, pay(sound, "lost"), client.Saved)
	w.expectBalance(key, 95)
}

func TestARepeatInAnOutageIsInDoubtBeforeCloseReturns(t *testing.T) {
	w, payee := newWorld(t), client.GenerateKey()
	key, folder := w.desk(100), client.WriterOptions{State: t.TempDir()}
	const count = 20
	writer := w.writer(w.client, key, folder)
	results := payAll(writer, payee, count)
	for range count {
		expect(t, <-results, client.Saved)
	}
	try.OK(t, writer.Close())
	w.Stop(0, 1, 2)
	writer = w.writer(w.connect(hasty), key, folder)
	results = payAll(writer, payee, count)
	try.OK(t, writer.Close())
	if len(results) != count {
		t.Fatalf("Close left %d repeats unanswered", count-len(results))
	}
	for range count {
		expect(t, <-results, client.InDoubt)
	}
}

func TestALoopOfLookupsLeavesMostOfTheTokensRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenRate, lookups = 80, 100
		s, desk := newPipedStage(t), client.GenerateKey()
		_, committed := s.chain(desk, func(*format.Transition) codec.Value { return nil })
		s.tokenRate = tokenRate
		writer := try.Value(s.client().OpenWriter(t.Context(), desk, client.WriterOptions{}))
		try.Value(writer.Pay(t.Context(), "a", usd(desk, 0)))
		reads, began := 0, time.Now()
		s.play(func(int, codec.Value) codec.Value {
			reads++
			return &wire.History{Head: 1, Stretch: *s.certify(desk.Address(), *committed...)}
		})
		for range lookups {
			expect(t, try.Value(writer.Lookup("a")).Result, client.Saved)
		}
		earned := tokenRate * time.Since(began).Seconds()
		try.OK(t, writer.Close())
		s.play(nil)
		if reads < lookups || float64(reads) > earned/4 {
			t.Errorf("%d lookups made %d reads, while the token earned %.0f", lookups, reads, earned)
		}
	})
}

func TestAWriterThatPreparesWhileItsClaimIsOvertakenIsFenced(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	key := w.desk(100)
	var held atomic.Bool
	granted, prepared := make(chan struct{}), make(chan struct{})
	slow := w.writer(w.client, key, client.WriterOptions{Progress: func(_, _ uint64) {
		if !held.Swap(true) {
			close(granted)
			<-prepared
		}
	}})
	claimed := make(chan error, 1)
	go func() { claimed <- slow.Claim(ctx) }()
	<-granted
	try.Value(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "rival", usd(client.GenerateKey(), 1)))
	_, err := slow.Prepare(ctx)
	close(prepared)
	try.OK(t, err)
	if err := <-claimed; !errors.Is(err, client.ErrFenced) {
		t.Fatalf("got %v, want ErrFenced", err)
	}
}

func TestAnEarlierReleasesStandbyKeepsNoRecordOfALostTransition(t *testing.T) {
	tr, ctx := newBareTreasury(newWorld(t), 1), t.Context()
	desk, partner := tr.desks[0], client.GenerateKey()
	tr.list(desk, tr.bank, partner)
	tr.pay(desk, usd(tr.bank, 5))
	back := slipBack(tr.inbox(tr.bank, 1)[0])
	folder := client.WriterOptions{State: t.TempDir()}
	var neverPaid slip.Slip
	tr.losing(func() {
		tr.forgeSlips(tr.bank, desk, back)
		tr.receive(desk, 1)
		tr.pay(desk, usd(partner, 70))
		neverPaid = slipBack(tr.inbox(partner, 1)[0])
		standby := tr.open(tr.client, desk, folder)
		try.Value(standby.Prepare(ctx))
		try.OK(t, errors.Join(standby.ForgetReach(), standby.Close()))
	})
	for range 3 { // so that the chain is as long again
		tr.send(usd(desk, 0))
		tr.receive(desk, 1)
	}
	tr.forgeSlips(tr.bank, desk, back)
	tr.forgeSlips(partner, desk, neverPaid)
	tr.inbox(desk, 2)
	standby := tr.open(tr.client, desk, folder)
	try.OK(t, errors.Join(standby.Receive(ctx), standby.Close()))
	tr.expectBalance(desk, deposit)
}

func TestAFolderThatAnEarlierReleaseComparedKeepsNoLostDebt(t *testing.T) {
	tr, ctx := newBareTreasury(newWorld(t), 1), t.Context()
	desk, wallet, shop := tr.desks[0], client.GenerateKey(), client.GenerateKey()
	try.OK(t, tr.open(tr.client, desk, client.WriterOptions{}).SetRecord(ctx, ledger.OwedKey(wallet.Address(), "USD"), &ledger.Sum{Lo: 7}))
	folder := client.WriterOptions{State: t.TempDir()}
	standby := tr.open(tr.client, desk, folder)
	try.Value(standby.Prepare(ctx))
	try.OK(t, errors.Join(standby.KeepLostDebt(usd(shop, 7), usd(wallet, 7)), standby.Close()))
	tr.forge(shop, spendVia(desk, desk, 7)) // which it never got
	tr.inbox(desk, 1)
	standby = tr.open(tr.client, desk, folder)
	try.OK(t, errors.Join(standby.Receive(ctx), standby.Close()))
	tr.expectBalance(desk, deposit)
	tr.expectOwed(desk, 7)
}

func TestAStandbyThatReadOnAfterALossDoesNotCallTheLostPaymentSaved(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	key, folder := w.desk(100), client.WriterOptions{State: t.TempDir()}
	pay := func(writer *client.Writer, id string) client.Result {
		return result(writer.Pay(ctx, id, usd(payee, 1)))
	}
	before := w.writer(w.client, key, client.WriterOptions{})
	w.losing(func() {
		expect(t, pay(w.writer(w.client, key, client.WriterOptions{}), "lost"), client.Saved)
		try.Value(before.Prepare(ctx))
	})
	fresh := w.writer(w.client, key, client.WriterOptions{})
	first := expect(t, pay(fresh, "first"), client.Saved)
	expect(t, pay(fresh, "second"), client.Saved)
	standby := w.writer(w.client, key, folder)
	try.Value(standby.Prepare(ctx))
	try.OK(t, errors.Join(standby.ReadOn(before, "lost"), standby.Close()))

	standby = w.writer(w.client, key, folder)
	expect(t, pay(standby, "lost"), client.InDoubt)
	if again := expect(t, pay(standby, "first"), client.Saved); again.NoteID != first.NoteID {
		t.Error("a payment that survived has another note")
	}
	expect(t, pay(standby, "lost"), client.Saved)
	w.expectBalance(key, 97)
}

func TestAFolderThatWroteOnAfterALossDoesNotCallTheLostPaymentSaved(t *testing.T) {
	w, ctx, payee := newWorld(t), t.Context(), client.GenerateKey()
	key, folder := w.desk(100), client.WriterOptions{State: t.TempDir()}
	writer := w.writer(w.client, key, folder)
	lost := try.Value(writer.Pay(ctx, "lost", usd(payee, 1)))
	try.Value(writer.Pay(ctx, "later", usd(payee, 1)))
	try.OK(t, errors.Join(writer.AlterEvent(lost.Number), writer.Close()))
	expectLost(t, "its repeat", result(w.writer(w.client, key, folder).Pay(ctx, "lost", usd(payee, 1))))
}
