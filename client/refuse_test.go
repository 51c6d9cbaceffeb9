package client_test

import (
	"errors"
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestNoFolderPaysWhatAnotherRefused(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	empty := func(uint64) client.Key { return client.GenerateKey() }
	for name, c := range map[string]struct {
		fund func(uint64) client.Key
		id   string
	}{
		"a desk":                        {w.desk, "rent"},
		"a wallet":                      {w.funded, "rent"},
		"a wallet's drawn id":           {w.funded, client.NewPayID()},
		"a key with no chain":           {empty, "rent"},
		"a drawn id of a key with none": {empty, client.NewPayID()},
	} {
		t.Run(name, func(t *testing.T) {
			key, bob, home := c.fund(10), client.GenerateKey(), client.WriterOptions{State: t.TempDir()}
			first := w.writer(w.client, key, home)
			expect(t, result(first.Pay(ctx, c.id, usd(bob, 50))), client.Refused, client.ErrOverdraft)
			first.Crash()
			w.send(usd(key, 100))
			for _, options := range []client.WriterOptions{{}, home, {}} {
				later := w.writer(w.client, key, options)
				try.OK(t, later.Receive(ctx))
				expect(t, result(later.Pay(ctx, c.id, usd(bob, 50))), client.Refused, client.ErrRefused)
				expect(t, result(later.Pay(ctx, c.id, usd(bob, 1))), client.Refused, client.ErrKeyReused)
				try.OK(t, later.Close())
			}
			if found := try.Value(w.client.Find(ctx, key, c.id)); found.Outcome != client.Refused {
				t.Errorf("found %v", found)
			}
			w.expectWaiting(bob, 0)
		})
	}
}

func TestARefusalOutlastsASnapshot(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), client.GenerateKey()
	key, id := w.funded(10), client.NewPayID()
	first := w.writer(w.client, key, client.WriterOptions{})
	expect(t, result(first.Pay(ctx, id, usd(bob, 50))), client.Refused)
	w.send(usd(key, 100))
	try.OK(t, first.Receive(ctx))
	for range 20 {
		try.Value(first.Pay(ctx, "", usd(bob, 1)))
	}
	expect(t, result(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, id, usd(bob, 50))), client.Refused)
	w.expectBalance(key, 90)
}

func TestADeskDoesNotPayWhatItsKeyRefusedBeforeItJoined(t *testing.T) {
	w, ctx, key, bob := newWorld(t), t.Context(), client.GenerateKey(), client.GenerateKey()
	expect(t, result(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "a", usd(bob, 7))), client.Refused)
	w.send(usd(key, 100))
	desk := w.writer(w.client, key, client.WriterOptions{Account: soleDesk(key)})
	try.OK(t, desk.Receive(ctx))
	expect(t, result(desk.Pay(ctx, "a", usd(bob, 7))), client.Refused)
	w.expectBalance(key, 100)
}

// A folder with private ids refuses as earlier releases did, with no word to the operators.
func TestARefusalThatOnlyOneFolderKnowsIsCheckedBeforeItIsRepeated(t *testing.T) {
	w, ctx, bob, state := newWorld(t), t.Context(), client.GenerateKey(), t.TempDir()
	key := w.desk(100)
	w.Stop(0)
	cutOff := w.writer(w.connect(hasty, 0), key, client.WriterOptions{State: state, PrivateIDs: true})
	for _, id := range []string{"paid since", "unpaid"} {
		expect(t, result(cutOff.Pay(ctx, id, usd(bob, 7))), client.Refused)
	}
	try.OK(t, cutOff.Close())
	try.Value(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "paid since", usd(bob, 7)))

	for _, state := range []string{state, ""} {
		later := w.writer(w.client, key, client.WriterOptions{State: state})
		expect(t, result(later.Pay(ctx, "paid since", usd(bob, 7))), client.Saved)
		expect(t, result(later.Pay(ctx, "unpaid", usd(bob, 7))), client.Refused)
	}
	w.expectBalance(key, 93)
}

func TestNoFolderSendsWhatAFullMailboxRefused(t *testing.T) {
	w, ctx := newWorld(t, func(c *node.Config) { c.MailboxQuota = 256 << 10 }), t.Context()
	alice, bob := client.GenerateKey(), client.GenerateKey()
	long, id := client.Payment{To: bob.Address(), Memo: make([]byte, 32<<10)}, 0
	filler := w.outbox(w.connect(hasty), alice)
	w.eventually("the mailbox is full", func() bool {
		id++
		return result(filler.Send(ctx, fmt.Sprint(id), long)).Outcome == client.Refused
	})
	try.OK(t, w.writer(w.client, bob, client.WriterOptions{}).Receive(ctx))
	expect(t, result(w.outbox(w.client, alice).Send(ctx, fmt.Sprint(id), long)), client.Refused)
}

func TestNoRefusalBarsACarryOver(t *testing.T) {
	w, state, wallet := newWorld(t), t.TempDir(), client.GenerateKey()
	key := w.desk(1)
	carry := func(c *client.Client, private bool) client.Result {
		writer, results := w.writer(c, key, client.WriterOptions{State: state, PrivateIDs: private}), make(chan client.Result, 1)
		defer func() { try.OK(t, writer.Close()) }()
		writer.CarryOver(client.Debt{Wallet: wallet.Address(), Asset: "USD", Amount: 5}, func(r client.Result) { results <- r })
		return <-results
	}
	w.Stop(0)
	expect(t, carry(w.connect(hasty, 0), true), client.Refused)
	expect(t, carry(w.client, false), client.Saved)
}

func TestADrawnIDIsOneNoteInEveryFolder(t *testing.T) {
	w, ctx, alice, bob := newWorld(t), t.Context(), client.GenerateKey(), client.GenerateKey()
	home := w.outbox(w.client, alice)
	for _, id := range []string{client.NewID(), home.NewID(usd(bob, 7))} {
		sent := try.Value(home.Send(ctx, id, usd(bob, 7)))
		away := w.outbox(w.client, alice)
		expect(t, result(away.Send(ctx, id, usd(bob, 8))), client.Refused, client.ErrKeyReused)
		if try.Value(away.Send(ctx, id, usd(bob, 7))).NoteID != sent.NoteID {
			t.Error("the repeat is another note")
		}
	}
	w.expectWaiting(bob, 2)
}

func TestADirectNotesIDOutlastsItsKeysReplacement(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), client.GenerateKey()
	key := w.desk(1)
	recovery := recoveryOf(key)
	protector := w.writer(w.client, key, client.WriterOptions{Recovery: recovery.Secret.Address()})
	try.OK(t, errors.Join(protector.Claim(ctx), protector.Close()))
	ids := []string{"first", "second"}
	for i := range ids {
		try.Value(w.outbox(w.client, key).Send(ctx, ids[i], usd(bob, 0)))
		key = try.Value(w.client.Recover(ctx, recovery))
		for _, id := range ids[:i+1] {
			try.Value(w.outbox(w.client, key).Send(ctx, id, usd(bob, 0)))
		}
	}
	w.expectWaiting(bob, len(ids))
}

func TestRefusalsThatOnlyOneFolderKnowsCanBePublished(t *testing.T) {
	w, ctx, bob, state := newWorld(t), t.Context(), client.GenerateKey(), t.TempDir()
	key := w.desk(100)
	w.Stop(0)
	cutOff := w.writer(w.connect(hasty, 0), key, client.WriterOptions{State: state, PrivateIDs: true})
	expect(t, result(cutOff.Pay(ctx, "rent", usd(bob, 7))), client.Refused)
	try.OK(t, cutOff.Close())
	try.OK(t, w.writer(w.client, key, client.WriterOptions{State: state}).PublishRefusals(ctx))
	expect(t, result(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "rent", usd(bob, 7))), client.Refused)
}

func TestARefusalThatOnlyOneOutboxKnowsBindsNoOther(t *testing.T) {
	w, ctx, alice, bob := newWorld(t), t.Context(), client.GenerateKey(), client.GenerateKey()
	old := w.outbox(w.client, alice)
	try.Value(old.Send(ctx, "rent", usd(bob, 7)))
	try.OK(t, old.RefuseAsBefore("rent"))
	expect(t, result(old.Send(ctx, "rent", usd(bob, 7))), client.InDoubt)
	expect(t, result(w.outbox(w.client, alice).Send(ctx, "rent", usd(bob, 7))), client.Saved)
	try.OK(t, w.writer(w.client, bob, client.WriterOptions{}).Receive(ctx))
	expect(t, result(old.Send(ctx, "rent", usd(bob, 7))), client.Saved)
}

func TestAReplacementKeysSlipLeavesAPaidIDAsItWas(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), client.GenerateKey()
	key := w.desk(10)
	recovery := recoveryOf(key)
	first := w.writer(w.client, key, client.WriterOptions{Recovery: recovery.Secret.Address()})
	try.OK(t, errors.Join(first.Claim(ctx), w.client.ReserveID(ctx, key, "rent", usd(bob, 7))))
	try.Value(first.Pay(ctx, "rent", usd(bob, 7)))
	key = try.Value(w.client.Recover(ctx, recovery))
	expect(t, result(w.outbox(w.client, key).Send(ctx, "rent", usd(bob, 0))), client.Refused, client.ErrKeyReused)
	try.OK(t, w.client.ReserveID(ctx, key, "rent", usd(bob, 7)))
}

func TestARefusalHoldsOnAChainWithNoRecords(t *testing.T) {
	w, ctx, key, id := newWorld(t), t.Context(), client.GenerateKey(), client.NewPayID()
	options := client.WriterOptions{State: t.TempDir()}
	first := w.writer(w.client, key, options)
	expect(t, result(first.Pay(ctx, id, usd(key, 5))), client.Refused)
	try.OK(t, first.Close())
	for _, options := range []client.WriterOptions{options, {}, {}} { // each must leave the chain marked for the next
		later := w.writer(w.client, key, options)
		w.send(usd(key, 10))
		try.OK(t, errors.Join(later.Claim(ctx), later.Receive(ctx)))
		expect(t, result(later.Pay(ctx, id, usd(key, 5))), client.Refused)
	}
}
