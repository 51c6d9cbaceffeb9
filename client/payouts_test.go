package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// payOutUnrecorded has a desk pay a bank as an earlier release did, with no folder that shows it.
func (tr *treasury) payOutUnrecorded(desk, bank client.Key, amount uint64) {
	tr.extend(desk, format.Public{Salt: format.Salt{1}}, seal.DeskOutputKey(tr.Network, desk), bank.Address(), seal.Content{Asset: "USD", Amount: amount, Route: client.Route{Payout: true}})
}

// claimPayout has a key tell an heir that a payout of a desk's transition comes back.
func (tr *treasury) claimPayout(from, heir, desk client.Key, number, amount uint64, memo []byte) {
	route := client.Route{Returns: &client.Origin{Partition: desk.Address(), Number: number}, Payout: true}
	tr.extend(from, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: amount, Memo: memo, Route: route})
}

// awaitNote has some keys receive in turn, until a note waits for the heir.
func (w *world) awaitNote(heir client.Key, keys ...client.Key) {
	w.t.Helper()
	w.eventually("a note waits for the heir", func() bool {
		for _, key := range keys {
			w.receive(key, 0)
		}
		return len(try.All(w.client.Inbox(w.t.Context(), heir))) > 0
	})
}

func TestAPaymentToTheHeirDoesNotPassForAHandOver(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.list(desk, bank)
	try.OK(t, ours.handOver(desk, heir))
	ours.payOutUnrecorded(desk, bank, 7)
	ours.pay(desk, client.Payment{To: heir.Address(), Memo: []byte("goodbye")})
	var err error
	ours.eventually("the heir has it all", func() bool {
		ours.receive(heir, 0)
		err = ours.client.CheckWoundUp(t.Context(), desk)
		return err == nil || !strings.Contains(err.Error(), "not yet consumed")
	})
	if !errors.Is(err, client.ErrStranded) || !strings.Contains(err.Error(), "payouts") {
		t.Fatalf("got %v, want the advice to hand over again", err)
	}
}

// Whoever hands over, and however often, the heir can take back each of the folder's payouts once.
func TestHandOversTellTheHeirOfEachPayoutOnce(t *testing.T) {
	type step func(tr *treasury, paid *client.Writer, desk, heir client.Key)
	var before step = func(tr *treasury, paid *client.Writer, _, heir client.Key) {
		try.OK(tr.t, paid.HandOverAsBefore(tr.t.Context(), heir.Address()))
	}
	var own step = func(tr *treasury, paid *client.Writer, _, heir client.Key) {
		try.OK(tr.t, paid.HandOver(tr.t.Context(), heir.Address()))
	}
	var heirReceives step = func(tr *treasury, _ *client.Writer, _, heir client.Key) { tr.receive(heir, 1) }
	for name, steps := range map[string][]step{
		"after an earlier release": {before, own},
		"again and again":          {own, own, heirReceives, own},
		"all of those":             {before, own, before, heirReceives, own},
	} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := twoTreasuries(t)
			desk, heir, bank := ours.desks[0], ours.desks[1], theirs.desks[0]
			writer, wallet := ours.payOutAsBefore(desk, bank)
			later := expect(t, result(writer.Pay(t.Context(), "", usd(bank, 3))), client.Saved)
			for _, step := range steps {
				step(ours, writer, desk, heir)
			}
			ours.succeed(desk, heir) // from another folder
			ours.settleUntil(100, bank, heir, wallet)
			ours.settleUntil(2*deposit-100, bank, heir)

			ours.claimPayout(bank, heir, desk, 1, 1, nil)
			ours.claimPayout(bank, heir, desk, later.Number, 1, nil)
			ours.inbox(heir, 2)
			ours.receive(heir, 0)
			ours.expectBalance(heir, 2*deposit-100)
		})
	}
}

func TestTheFolderThatPaidHandsOverAfterAnother(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank, wallet := ours.desks[0], ours.desks[1], theirs.desks[0], client.GenerateKey()
	ours.list(desk, bank)
	ours.pay(desk, usd(wallet, 100))
	ours.receive(wallet, 1)
	ours.pay(wallet, usd(bank, 100))
	ours.inbox(desk, 1)
	folder := client.WriterOptions{State: t.TempDir()}
	paid := ours.open(ours.client, desk, folder)
	try.OK(t, errors.Join(paid.Receive(t.Context()), paid.ForgetPayouts(t.Context()), paid.Close()))
	for range 2 {
		try.OK(t, ours.handOver(desk, heir))
		paid = ours.open(ours.client, desk, folder)
		try.OK(t, errors.Join(paid.HandOver(t.Context(), heir.Address()), paid.Close()))
	}
	ours.succeed(desk, heir)
	ours.settleUntil(100, bank, heir, wallet)

	ours.claimPayout(bank, heir, desk, 1, 1, nil)
	ours.inbox(heir, 1)
	ours.receive(heir, 0)
	ours.expectBalance(heir, 2*deposit-100)
}

// The bank is listed, and its heir is not. So the heir's word is worth nothing yet.
func TestAnUnrecordedPayoutThatItsBanksHeirSendsOnWaits(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank, branch, stranger := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1], theirs.desks[2]
	ours.list(desk, bank)
	ours.list(heir, bank)
	ours.payOutUnrecorded(desk, bank, 100)
	try.OK(t, ours.handOver(desk, heir))
	theirs.receive(bank, 1)
	theirs.succeed(bank, branch)
	ours.succeed(desk, heir)
	held := try.Value(ours.client.Balance(t.Context(), heir)).Balances.Of("USD").Lo
	ours.awaitNote(heir, branch)
	ours.claimPayout(stranger, heir, desk, 1, 100, fmt.Appendf(nil, "in place of desk %v: no", bank.Address()))
	ours.inbox(heir, 2)
	ours.receive(heir, 0)
	ours.expectWaiting(heir, 1)
	ours.expectBalance(heir, held)

	ours.list(heir, bank, branch)
	ours.settleUntil(held+100, heir)
	ours.expectWaiting(heir, 0)
}

// A standby of an earlier release pays out after the sums began, and the bank leaves without consuming that.
func TestTheBounceOfAnUnrecordedPayoutWaitsUntilTheHeirListsItsBank(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.list(desk, bank)
	ours.pay(desk, usd(bank, 1))
	ours.payOutUnrecorded(desk, bank, 100)
	ours.succeed(desk, heir)
	held := try.Value(ours.client.Balance(t.Context(), heir)).Balances.Of("USD").Lo
	theirs.abandon(bank)
	ours.inbox(heir, 2)
	ours.receive(heir, 0)
	ours.expectWaiting(heir, 1)
	ours.expectBalance(heir, held+1)

	ours.list(heir, bank)
	ours.expectWaiting(heir, 0)
	ours.expectBalance(heir, held+101)
}

// The standby's folder shows its payout, but not the larger one that is in the sum. So it cannot tell that the sum lacks its own.
func TestAStandbysPayoutThatALargerSumHidesWaitsUntilTheHeirListsItsBank(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.list(desk, bank)
	ours.pay(desk, usd(bank, 100))
	note := ours.payTagged(desk, bank, 50, client.Route{Payout: true})
	folder := client.WriterOptions{State: t.TempDir()}
	standby := ours.open(ours.client, desk, folder)
	try.OK(t, errors.Join(standby.Receive(t.Context()), standby.ShowPaid(note, usd(bank, 50)), standby.Close()))
	standby = ours.open(ours.client, desk, folder)
	try.OK(t, errors.Join(standby.HandOver(t.Context(), heir.Address()), standby.Close()))
	ours.windUp(desk, heir)
	held := ours.holding(heir)
	ours.eventually("both returns wait for the heir", func() bool {
		ours.receive(bank, 0)
		return len(try.All(ours.client.Inbox(t.Context(), heir))) == 2
	})
	ours.receive(heir, 0)
	ours.expectWaiting(heir, 1)
	ours.expectBalance(heir, held+100)

	ours.list(heir, bank)
	ours.expectWaiting(heir, 0)
	ours.expectBalance(heir, held+150)
}
