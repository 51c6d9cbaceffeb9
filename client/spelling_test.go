package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAMisspeltIDPaysNothing(t *testing.T) {
	w, payee := newWorld(t), soleBank
	wallet, desk := w.funded(100), w.fundedDesk(100)
	outbox := w.outbox(w.client, client.GenerateKey())
	walletWriter, deskWriter := w.writer(w.client, wallet, client.WriterOptions{}), w.writer(w.client, desk, client.WriterOptions{})
	expect(t, result(deskWriter.Pay(t.Context(), "march-1", usd(payee, 1))), client.Saved)
	for id, cause := range map[string]string{"march-1\r": "carriage return", "\ufeffmarch-1": "byte order mark", "march-1 ": "space", "m\xe4rz": "UTF-8"} {
		for range 2 { // the first try must leave nothing that passes for a use
			try.OK(t, w.client.ReserveID(t.Context(), desk, id, usd(payee, 1)))
			for _, r := range []client.Result{
				result(outbox.Send(t.Context(), id, usd(payee, 1))),
				result(walletWriter.Pay(t.Context(), id, usd(payee, 1))),
				result(deskWriter.Pay(t.Context(), id, usd(payee, 1))),
				settled(deskWriter.PayAll(t.Context(), id, usd(payee, 1), usd(payee, 2))),
			} {
				expect(t, r, client.Refused, client.ErrInvalid)
				if !strings.Contains(r.Err.Error(), cause) {
					t.Errorf("%q: the error does not name the cause: %v", id, r.Err)
				}
				if !strings.Contains(r.Err.Error(), "Mend only the ids that are rejected") {
					t.Errorf("%q: the error lets paid ids be mended too: %v", id, r.Err)
				}
			}
		}
	}
	w.expectPaid(payee, 1)
	if walletWriter.HasClaimed() {
		t.Error("a bad id fenced the key's other writers")
	}
}

func TestAMisspeltIDThatWasUsedKeepsItsOutcome(t *testing.T) {
	w, payee := newWorld(t), soleBank
	const paid, overdrawn = "march-1\r", "march-2\r"
	for _, key := range []client.Key{w.funded(100), w.fundedDesk(100)} {
		first := w.writer(w.client, key, client.WriterOptions{})
		before := expect(t, first.PayUnchecked(paid, usd(payee, 1)), client.Saved)
		expect(t, first.PayUnchecked(overdrawn, usd(payee, 1000)), client.Refused)
		for _, writer := range []*client.Writer{first, w.writer(w.client, key, client.WriterOptions{})} {
			if again := expect(t, result(writer.Pay(t.Context(), paid, usd(payee, 1))), client.Saved); again.NoteID != before.NoteID {
				t.Error("a repeat made another note")
			}
			expect(t, result(writer.Pay(t.Context(), paid, usd(payee, 2))), client.Refused, client.ErrKeyReused)
			if r := expect(t, result(writer.Pay(t.Context(), overdrawn, usd(payee, 1000))), client.Refused); errors.Is(r.Err, client.ErrInvalid) {
				t.Errorf("a refusal became bad input: %v", r.Err)
			}
		}
	}
	sender := client.GenerateKey()
	before := expect(t, w.outbox(w.client, sender).SendUnchecked(t.Context(), paid, usd(payee, 1)), client.Saved)
	if again := expect(t, result(w.outbox(w.client, sender).Send(t.Context(), paid, usd(payee, 1))), client.Saved); again.NoteID != before.NoteID {
		t.Error("a repeat made another direct note")
	}
	w.expectPaid(payee, 3)
}

func TestAMisspeltIDIsInDoubtInAnOutage(t *testing.T) {
	w, key := newWorld(t), client.GenerateKey()
	c := w.connect(hasty)
	w.Close()
	for _, r := range []client.Result{
		result(w.outbox(c, key).Send(t.Context(), "march-1\r", usd(key, 1))),
		result(w.writer(c, key, client.WriterOptions{}).Pay(t.Context(), "march-1\r", usd(key, 1))),
	} {
		expect(t, r, client.InDoubt)
		if errors.Is(r.Err, client.ErrInvalid) || !strings.Contains(r.Err.Error(), "carriage return") {
			t.Errorf("got %v", r.Err)
		}
	}
}

func TestTypeScriptTakesAMisspeltIDOnlyAsARepeat(t *testing.T) {
	w, payee := newWorld(t, withWeb), client.GenerateKey()
	phone, key := w.newDevice(), w.funded(100)
	before := expect(t, w.writer(w.client, key, client.WriterOptions{}).PayUnchecked("m\u00e4rz-1 ", usd(payee, 1)), client.Saved)
	if again := phone.call("pay", key, "m\u00e4rz-1 ", usd(payee, 1)); again.NoteID != before.NoteID {
		t.Errorf("a repeat gave %+v", again)
	}
	for range 2 {
		if answer := phone.ask("pay", key, "m\u00e4rz-2 ", usd(payee, 1)); !strings.Contains(answer.Rejected, "space") {
			t.Errorf("a new id gave %+v", answer)
		}
	}
	w.expectWaiting(payee, 1)
}

func TestACleanedIDRepeatsTheOneThatAnEarlierReleaseUsed(t *testing.T) {
	w, payee, folder := newWorld(t), soleBank, t.TempDir()
	spellings := map[string]string{"march-1": "march-1\r", "m\u00e4rz 2": "\ufeffma\u0308rz\u00a02 "}
	for _, key := range []client.Key{w.funded(100), w.fundedDesk(100)} {
		for clean, used := range spellings {
			earlier := w.writer(w.client, key, client.WriterOptions{State: folder})
			before := expect(t, earlier.PayUnchecked(used, usd(payee, 1)), client.Saved)
			try.OK(t, earlier.Close())
			for range 2 { // the second start has no event of it
				writer := w.writer(w.client, key, client.WriterOptions{State: folder})
				if again := expect(t, result(writer.Pay(t.Context(), clean, usd(payee, 1))), client.Saved); again.NoteID != before.NoteID {
					t.Errorf("%q paid again", clean)
				}
				expect(t, result(writer.Pay(t.Context(), clean, usd(payee, 2))), client.Refused, client.ErrKeyReused)
				try.OK(t, writer.Trim(writer.State().Number), writer.Close())
			}
		}
	}
	sender := client.GenerateKey()
	earlier := try.Value(w.client.OpenOutbox(t.Context(), sender, folder))
	before := expect(t, earlier.SendUnchecked(t.Context(), "march-1\r", usd(payee, 1)), client.Saved)
	try.OK(t, earlier.Close())
	outbox := try.Value(w.client.OpenOutbox(t.Context(), sender, folder))
	if again := expect(t, result(outbox.Send(t.Context(), "march-1", usd(payee, 1))), client.Saved); again.NoteID != before.NoteID {
		t.Error("it was sent again")
	}
	try.OK(t, outbox.Close())
}
