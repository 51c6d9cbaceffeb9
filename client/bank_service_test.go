package client_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (w *world) banker(bank client.Key, state string) *client.Writer {
	return w.writer(w.client, bank, client.WriterOptions{Bank: true, State: state})
}

// payoutTo has a bank credit a payout, and returns its note.
func (tr *treasury) payoutTo(bank, payer client.Key, amount uint64) client.NoteID {
	tr.t.Helper()
	tr.pay(payer, usd(bank, amount))
	return tr.receiveWith(bank, client.WriterOptions{Bank: true}, 1)[0].ID
}

func TestABanksStandbyFindsArchivedDepositsAndPayouts(t *testing.T) {
	tr, bank, ctx := newTreasury(newWorld(t), 2), client.GenerateKey(), t.Context()
	desk := tr.desks[0]
	tr.nameBank(bank)
	kept, returned := tr.payoutTo(bank, desk, 30), tr.payoutTo(bank, desk, 12)
	first := tr.banker(bank, "")
	made := try.Value(first.Deposit(ctx, "credit", usd(desk, 5)))
	back := try.Value(first.ReturnPayout(ctx, returned, "closed"))
	try.OK(t, first.Close())
	try.OK(t, tr.client.Archive(ctx, bank))

	standby := tr.banker(bank, "")
	standby.LeaveGap()
	try.OK(t, standby.Claim(ctx))
	if standby.Gap() == 0 {
		t.Error("the standby read the whole chain")
	}
	expect(t, result(standby.SettlePayout(ctx, returned)), client.Refused, slip.BankReturned)
	expect(t, result(standby.SettlePayout(ctx, kept)), client.Saved)
	expect(t, result(standby.SettlePayout(ctx, made.NoteID)), client.Refused, client.ErrUnknownPayout)
	if again := try.Value(standby.ReturnPayout(ctx, returned, "other words")); again.NoteID != back.NoteID {
		t.Errorf("the payout was returned twice: %+v", again)
	}
	if again := try.Value(standby.Deposit(ctx, "credit", usd(desk, 5))); again.NoteID != made.NoteID {
		t.Errorf("the deposit was made twice: %+v", again)
	}
	tr.receive(desk, 3)
	tr.expectBalance(desk, deposit-30+5)
	tr.expectBalance(bank, 30)
}

func TestAPayoutIsStillAnsweredAfterATryThatAnOutageEnded(t *testing.T) {
	for _, private := range []bool{false, true} {
		t.Run(fmt.Sprint("private ids ", private), func(t *testing.T) { answerAfterAnOutage(t, private) })
	}
}

func answerAfterAnOutage(t *testing.T, privateIDs bool) {
	w, bank, ctx := newWorld(t), client.GenerateKey(), t.Context()
	tr := newTreasury(w, 2)
	desk := tr.desks[0]
	tr.nameBank(bank)
	first, kept, returned := tr.payoutTo(bank, desk, 1), tr.payoutTo(bank, desk, 30), tr.payoutTo(bank, desk, 12)
	options := client.WriterOptions{Bank: true, State: t.TempDir(), PrivateIDs: privateIDs}
	writer := w.writer(w.connect(client.Options{Timeout: 4 * time.Second}), bank, options)
	settles := func(payout client.NoteID) func() bool {
		return func() bool { return result(writer.SettlePayout(ctx, payout)).Err == nil }
	}
	returns := func() bool { return result(writer.ReturnPayout(ctx, returned, "closed")).Err == nil }
	w.eventually("a first settlement", settles(first))

	w.Freeze(0, 1, 2)
	if settles(kept)() || returns() {
		t.Fatal("two operators saved an answer")
	}
	w.Thaw(0, 1, 2)
	w.eventually("the settlement", settles(kept))
	w.eventually("the return", returns)
	tr.receive(desk, 3)
	tr.expectBalance(desk, deposit-1-30)
}

func TestADesksIDThatLooksLikeABanksAnswerStaysRefused(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, other, id := tr.desks[0], tr.desks[1], "nrreturn."+client.NoteID{1}.String()
	expect(t, tr.payOnce(desk, id, usd(other, deposit+1)), client.Refused)
	tr.pay(other, usd(desk, 1))
	tr.receive(desk, 1)
	expect(t, tr.payOnce(desk, id, usd(other, deposit+1)), client.Refused)
	tr.expectBalance(desk, deposit+1)
}

func TestARemovedBanksRepeatIsSavedAndItsNewDepositDeclined(t *testing.T) {
	tr, bank, ctx := newTreasury(newWorld(t), 2), client.GenerateKey(), t.Context()
	desk := tr.desks[0]
	tr.nameBank(bank)
	first := tr.banker(bank, "")
	made := try.Value(first.Deposit(ctx, "credit", usd(desk, 5)))
	try.OK(t, first.Close())
	tr.receive(desk, 1)
	tr.amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) }, tr.desks...)
	if try.Value(tr.client.IsBank(ctx, bank.Address())) || !try.Value(tr.client.EverBank(ctx, bank.Address())) {
		t.Error("it is not known as a former bank")
	}

	next := tr.banker(bank, "")
	if again := result(next.Deposit(ctx, "credit", usd(desk, 5))); again.NoteID != made.NoteID || again.Err != nil {
		t.Errorf("the repeat of a credited deposit: %+v", again)
	}
	try.Value(next.Deposit(ctx, "late", usd(desk, 7)))
	try.OK(t, next.Close())
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit+5)
	if note := tr.receiveWith(bank, client.WriterOptions{Bank: true}, 1)[0]; !note.DeclinesDeposit() {
		t.Errorf("the bank has heard %+v", note)
	}
}

func TestADeskThatHasLeftDoesNotCallAPayoutSettledThatWentBackToItsHeir(t *testing.T) {
	tr, bank, ctx := newTreasury(newWorld(t), 2), client.GenerateKey(), t.Context()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.nameBank(bank)
	payouts := map[string]client.NoteID{}
	fates := map[string]client.Fate{"paid": client.FateSettled, "taken": client.Consumed}
	for id := range fates {
		expect(t, tr.payOnce(desk, id, usd(bank, 30)), client.Saved)
		payouts[id] = tr.receiveWith(bank, client.WriterOptions{Bank: true}, 1)[0].ID
	}
	banker := tr.banker(bank, "")
	try.Value(banker.SettlePayout(ctx, payouts["paid"]))
	tr.receive(desk, 1)
	for id, fate := range fates {
		tr.awaitFate(desk, id, fate)
	}

	tr.succeed(desk, heir)
	for _, payout := range payouts {
		try.Value(banker.ReturnPayout(ctx, payout, "closed"))
		tr.receive(heir, 1)
	}
	tr.expectBalance(heir, 2*deposit)
	for id, words := range map[string]string{"paid": "has settled it", "taken": "has taken it"} {
		legs := []client.Leg{try.Value(tr.client.Find(ctx, desk, id)).Leg()}
		try.OK(t, tr.client.Trace(ctx, desk, 0, legs))
		if leg := legs[0]; leg.Fate != client.Unknown || !leg.Saved || !strings.Contains(leg.Reason, words) {
			t.Errorf("%s is %s: %q", id, leg.Fate, leg.Reason)
		}
	}
}

func TestADepositThatARecoveryLostAtTheBankIsCreditedOnce(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	desk, bank := w.keyOn(spared), w.keyOn(restored)
	tr := foundWith(w, 2, desk, w.keyOn(spared), w.keyOn(spared))
	tr.nameBank(bank)
	depositOnce := func() client.NoteID {
		writer := w.banker(bank, "")
		defer func() { try.OK(t, writer.Close()) }()
		return try.Value(writer.Deposit(ctx, "credit", usd(desk, 70))).NoteID
	}
	var lost client.NoteID
	w.losing(func() {
		lost = depositOnce()
		tr.receive(desk, 1)
	})
	w.reconcile(desk)
	w.reconcile(bank, desk)
	if depositOnce() == lost {
		t.Fatal("the bank's chain has lost nothing")
	}
	if repeat := tr.receive(desk, 1)[0]; repeat.Discarded != slip.DepositRepeats.String() {
		t.Errorf("the desk says %+v", repeat)
	}
	w.expectBalance(desk, deposit+70)
}

func TestAReturnThatARecoveryLostAtTheBankComesBackOnce(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	desk, bank := w.keyOn(spared), w.keyOn(restored)
	tr := foundWith(w, 2, desk, w.keyOn(spared), w.keyOn(spared))
	tr.nameBank(bank)
	tr.payoutTo(bank, desk, 100) // so that the desk's sum would cover a second return
	payout := tr.payoutTo(bank, desk, 40)
	returnOnce := func() {
		writer := w.banker(bank, "")
		try.Value(writer.ReturnPayout(ctx, payout, "closed"))
		try.OK(t, writer.Close())
		tr.receive(desk, 1)
	}
	w.losing(returnOnce)
	w.reconcile(desk)
	w.reconcile(bank, desk)
	banker := w.banker(bank, "")
	expect(t, result(banker.SettlePayout(ctx, payout)), client.Refused)
	try.OK(t, banker.Close())
	returnOnce()
	w.expectBalance(desk, deposit-100)
	w.expectBalance(bank, 100)
}

var bankHistory = flag.Int("bank-history", 0, "time a bank's calls after so many deposits, and as many payouts")

func TestABanksCallsAfterAHistory(t *testing.T) {
	if *bankHistory == 0 {
		t.Skip("it only measures: give -bank-history")
	}
	tr, bank, ctx := newTreasury(newWorld(t), 2), client.GenerateKey(), t.Context()
	tr.nameBank(bank)
	desk, writer := tr.writer(tr.client, tr.desks[0], client.WriterOptions{}), tr.banker(bank, t.TempDir())
	try.Value(writer.Deposit(ctx, "funds", usd(tr.desks[0], 1<<40)))
	tr.eventually("the funds", func() bool {
		return desk.Receive(ctx) == nil && desk.State().Balances.Of("USD").Lo > 1<<39
	})
	var payouts []client.NoteID
	began := time.Now()
	for done := 0; done < *bankHistory; done += 10_000 {
		var group errgroup.Group
		group.SetLimit(2000)
		notes := make([]client.NoteID, min(10_000, *bankHistory-done))
		for i := range notes {
			group.Go(func() error {
				paid, err := desk.Pay(ctx, "", usd(bank, 1))
				notes[i] = paid.NoteID
				if err == nil {
					_, err = writer.Deposit(ctx, fmt.Sprint("old ", done+i), usd(tr.desks[0], 1))
				}
				return err
			})
		}
		try.OK(t, group.Wait())
		payouts = append(payouts, notes...)
		tr.eventually("the payouts", func() bool {
			return writer.Receive(ctx) == nil && writer.State().Balances.Of("USD").Equals64(uint64(len(payouts)))
		})
		try.OK(t, writer.SetBookmark(writer.State().Number))
		t.Logf("%d of each after %v", len(payouts), time.Since(began))
	}
	measure := func(what string, count int, call func(i int) (client.Result, error)) {
		took := make([]time.Duration, count)
		for i := range took {
			began := time.Now()
			try.Value(call(i))
			took[i] = time.Since(began)
		}
		slices.Sort(took)
		t.Logf("%s: median %v, worst %v", what, took[count/2], took[count-1])
	}
	measure("a deposit", 21, func(i int) (client.Result, error) {
		return writer.Deposit(ctx, fmt.Sprint("new ", i), usd(tr.desks[0], 1))
	})
	measure("a repeat", 21, func(i int) (client.Result, error) {
		return writer.Deposit(ctx, fmt.Sprint("old ", i), usd(tr.desks[0], 1))
	})
	measure("a settlement", 21, func(i int) (client.Result, error) { return writer.SettlePayout(ctx, payouts[i]) })
	measure("a return", 21, func(i int) (client.Result, error) {
		return writer.ReturnPayout(ctx, payouts[i], "closed")
	})
	try.OK(t, writer.Close())
	measure("a takeover and its first return", 3, func(i int) (client.Result, error) {
		standby := tr.banker(bank, t.TempDir())
		defer standby.Crash()
		return standby.ReturnPayout(ctx, payouts[21+i], "closed")
	})
	measure("reading all postings", 3, func(int) (client.Result, error) {
		try.All(tr.client.Postings(ctx, bank, 0, 0))
		return client.Result{}, nil
	})
}

func TestADepositPassesAnOldKeyThatHasJoinedAnotherTreasury(t *testing.T) {
	tr, bank, ctx := newTreasury(newWorld(t), 2), client.GenerateKey(), t.Context()
	tr.nameBank(bank)
	stolen, words := tr.paidWallet(100), client.NewWords()
	try.Value(tr.client.Protect(ctx, stolen, words))
	try.Value(tr.client.RecoverWallet(ctx, words))
	joining := client.WriterOptions{Account: soleDesk(stolen), Accept: client.AcceptAll}
	try.OK(t, tr.open(tr.distrustful().client, stolen, joining).Claim(ctx))

	teller := tr.banker(bank, "")
	try.Value(teller.Deposit(ctx, "credit", usd(stolen, 5)))
	tr.eventually("the wallet's home answers", func() bool { // which has no allowance for this bank
		return len(try.All(tr.client.Inbox(ctx, bank))) > 0
	})
}
