package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/testnet/try"
)

// An audited is a treasury that names its bank, and has an auditor.
type audited struct {
	*treasury
	auditor client.Key
	report  *client.Report // of the last close
}

func newAudited(t *testing.T, desks int) *audited {
	a := &audited{treasury: newTreasury(newWorld(t), desks), auditor: client.GenerateKey()}
	a.amend(func(r *client.Roster) {
		r.AddBank(a.bank.Address())
		r.Auditors = []client.Address{a.auditor.Address()}
	}, a.desks...)
	return a
}

// try goes on with a close, and returns what is wrong or lacking, or else the totals.
func (a *audited) try(options client.CloseOptions) string {
	a.t.Helper()
	verdict, report, err := a.client.CloseBooks(a.t.Context(), a.auditor, a.account, options)
	try.OK(a.t, err)
	a.report = report
	return a.describe(verdict)
}

func (a *audited) describe(v *client.Verdict) string {
	var words []string
	name := func(member client.Address) string {
		return fmt.Sprint(slices.IndexFunc(slices.Concat(a.desks, a.tellers), func(k client.Key) bool { return k.Address() == member }))
	}
	for _, f := range v.Faults {
		words = append(words, string(f.Kind))
		for _, member := range f.Members {
			words = append(words, name(member))
		}
	}
	for _, doubt := range v.Doubts {
		var members []string
		for _, member := range doubt.Members {
			members = append(members, name(member))
		}
		slices.Sort(members[1:]) // the leaver's creditors come by address
		words = append(append(words, "doubts"), members...)
	}
	for _, w := range v.Waits {
		words = append(words, "waits for", name(w.Member))
	}
	for _, t := range v.Totals {
		if t.Asset == "USD" {
			words = append(words, fmt.Sprint(t.Total, " = ", t.Held, " + ", t.Owed))
		}
	}
	return strings.Join(words, " ")
}

// answer has desks that do not run receive once, and answer if they can.
func (a *audited) answer(desks ...client.Key) {
	a.t.Helper()
	for _, desk := range desks {
		writer := a.open(a.client, desk, client.WriterOptions{Credit: new(client.Policy)})
		try.OK(a.t, writer.Receive(a.t.Context()))
		_, _ = writer.AnswerCloses(a.t.Context()) // the verdict tells
		try.OK(a.t, writer.Close())
	}
}

// closes goes on until the books are closed.
func (a *audited) closes(want string, options client.CloseOptions, desks ...client.Key) {
	a.t.Helper()
	var got string
	defer func() { a.t.Helper(); a.t.Log("the last verdict:", got) }()
	a.eventually("the close", func() bool {
		got = a.try(options)
		if a.report == nil {
			a.answer(desks...)
		}
		return a.report != nil
	})
	if offline := a.describe(try.Value(a.report.Verify(a.Network))); got != want || offline != want {
		a.t.Fatalf("the close comes to %q, and its report to %q, want %q", got, offline, want)
	}
}

// cannotTell goes on until all have answered, and requires that the books stay open.
func (a *audited) cannotTell(want string, desks ...client.Key) {
	a.t.Helper()
	var got string
	a.eventually("all answer", func() bool {
		a.answer(desks...)
		got = a.try(client.CloseOptions{})
		return strings.Contains(got, "=")
	})
	if got != want || a.report != nil {
		a.t.Fatalf("the close comes to %q, want %q and no report", got, want)
	}
}

func TestALaterAuditorCannotTellOnceTheHeirIsRecovered(t *testing.T) {
	a := newAudited(t, 3)
	leaver := a.desks[2]
	a.pay(leaver, usd(a.desks[0], 40))
	a.succeed(leaver, a.desks[1])
	a.desks[1] = try.Value(a.client.Recover(t.Context(), recoveryOf(a.desks[1])))
	a.auditor = client.GenerateKey()
	a.amend(func(r *client.Roster) { r.Auditors = []client.Address{a.auditor.Address()} }, a.desks...)
	a.cannotTell("doubts -1 0 1 3000 = 3000 + 0", a.desks...)
	a.closes("3000 = 3000 + 0", client.CloseOptions{AcceptOpenings: true, Expect: map[string]string{"USD": "3000"}}, a.desks...)
}

func TestACloseCountsMoneyOnItsWayAndNothingAfterItsRoot(t *testing.T) {
	a, wallet := newAudited(t, 3), client.GenerateKey()
	payroll, shop, fx := a.desks[0], a.desks[1], a.desks[2]
	a.pay(payroll, usd(wallet, 400))
	a.receive(wallet, 1)
	a.pay(wallet, usd(shop, 150))
	a.pay(wallet, usd(a.bank, 50))
	a.pay(fx, usd(shop, deposit))
	if got := a.try(client.CloseOptions{}); !strings.HasPrefix(got, "waits for 0 waits for 1 waits for 2") || a.report != nil {
		t.Fatalf("with no desk running, the close comes to %q", got)
	}

	a.pay(wallet, usd(a.bank, 200))
	a.sendFrom(a.bank, usd(payroll, 7))
	a.receiveWith(shop, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 2)
	a.closes("2950 = 2750 + 200", client.CloseOptions{}, a.desks...)
	a.closes("2757 = 2607 + 150", client.CloseOptions{}, a.desks...)

	for name, tamper := range map[string]func(*client.Report){
		"its time":    func(r *client.Report) { r.Call.Time++ },
		"its root":    func(r *client.Report) { r.Call.Root.Leaves[0].Number++ },
		"its answers": func(r *client.Report) { r.Answers = r.Answers[1:] },
	} {
		var changed client.Report
		try.OK(t, codec.Decode(codec.Encode(a.report), &changed))
		tamper(&changed)
		if _, err := changed.Verify(a.Network); err == nil {
			t.Errorf("a report holds after a change to %s", name)
		}
	}
	if _, _, err := a.client.CloseBooks(t.Context(), shop, a.account, client.CloseOptions{}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a desk closes the books: %v", err)
	}
}

func TestACloseNamesADeskThatPaidWhatItDidNotHave(t *testing.T) {
	a := newAudited(t, 2)
	forger := a.open(a.client, a.desks[1], client.WriterOptions{})
	try.OK(t, forger.Inflate(t.Context(), 500))
	expect(t, result(forger.Pay(t.Context(), "", usd(a.desks[0], deposit+1))), client.Saved)
	try.OK(t, forger.Close())
	a.closes("overdrawn 1 2000 = 2000 + 0", client.CloseOptions{}, a.desks...)
}

func TestBooksCloseAfterDesksLeaveAndAreRecovered(t *testing.T) {
	a := newAudited(t, 5)
	heir, payer, leaver, lost := a.desks[0], a.desks[1], a.desks[3], a.desks[4]
	a.pay(leaver, usd(client.GenerateKey(), 40))
	a.try(client.CloseOptions{}) // which no longer counts once the desk has left
	try.OK(t, a.handOver(leaver, heir))
	a.pay(payer, usd(leaver, 100))
	a.eventually("the desk leaves", func() bool {
		a.answer(heir)
		return a.leave(leaver, a.desks...) == nil
	})
	a.closes("5000 = 4960 + 40", client.CloseOptions{}, heir, payer, a.desks[2], lost)

	// The answer of a key that is then replaced may be a thief's.
	a.try(client.CloseOptions{})
	a.answer(heir, payer, a.desks[2], lost)
	a.desks[2] = try.Value(a.client.Recover(t.Context(), recoveryOf(a.desks[2])))
	a.eventually("the tellers answer", func() bool { return a.try(client.CloseOptions{}) == "waits for 2" })
	a.closes("5000 = 4960 + 40", client.CloseOptions{}, a.desks[2])

	a.pay(lost, usd(payer, 300))
	a.amend(func(r *client.Roster) { r.Left = append(r.Left, lost.Address()) }, heir, payer)
	a.cannotTell("doubts 4 1 4300 = 4260 + 40", a.desks[:3]...)
	a.closes("4300 = 4260 + 40", client.CloseOptions{AcceptOpenings: true}, a.desks[:3]...)
	a.closes("4300 = 4260 + 40", client.CloseOptions{}, a.desks[:3]...)
}

func TestRunningDesksAnswerWhileTheyTradeAndKeepFewRecords(t *testing.T) {
	a := newAudited(t, 2)
	ctx, stop := context.WithCancel(t.Context())
	var trading sync.WaitGroup
	defer trading.Wait()
	defer stop()
	var desk *client.Writer
	for i, key := range a.desks {
		writer := a.open(a.client, key, client.WriterOptions{})
		trading.Go(func() { _ = writer.Follow(ctx) }) // a desk that stops fails the close
		trading.Go(func() {
			for ctx.Err() == nil {
				_, _ = writer.Pay(ctx, "", usd(a.desks[1-i], 1)) // the total is the same whether or not it is paid
			}
		})
		desk = writer
	}
	for closes := 0; closes < 2 || desk.State().Number < 3*money.FoldEvery; closes++ {
		if got := a.try(client.CloseOptions{Wait: time.Minute}); got != "2000 = 2000 + 0" {
			t.Fatalf("the close comes to %q", got)
		}
	}
	stop()
	trading.Wait()
	if records := try.Value(desk.FlowRecords()); records > 2*money.FoldEvery {
		t.Errorf("after %d transitions, a desk has %d records of its flows", desk.State().Number, records)
	}
}

func TestAnAnswerMayHaveManyAssetsAndSenders(t *testing.T) {
	const count = 40 // more than one side chain's value holds, and more senders than are named
	a := newAudited(t, 2)
	for i := range count {
		a.sendFrom(client.GenerateKey(), client.Payment{To: a.desks[0].Address(), Asset: fmt.Sprint("A", i), Amount: 1})
	}
	a.receiveWith(a.desks[0], client.WriterOptions{Credit: &client.Policy{Anyone: true}}, count)
	a.closes(strings.Repeat("no_bank 0 ", count)+"2000 = 2000 + 0", client.CloseOptions{}, a.desks...)
}

func TestBooksCloseOnceUnnamedSendersArePaidBack(t *testing.T) {
	a, listed := newAudited(t, 2), new(client.Policy)
	for range 20 {
		sender := client.GenerateKey()
		a.sendFrom(sender, usd(a.desks[0], 5))
		listed.Senders = append(listed.Senders, sender.Address())
	}
	a.receiveWith(a.desks[0], client.WriterOptions{Credit: &client.Policy{Anyone: true}}, len(listed.Senders))
	payBack := func(amount uint64) {
		writer := a.open(a.client, a.desks[0], client.WriterOptions{Credit: listed})
		for _, sender := range listed.Senders {
			expect(t, result(writer.Pay(t.Context(), "", client.Payment{To: sender, Asset: "USD", Amount: amount})), client.Saved)
		}
		try.OK(t, writer.Close())
	}
	payBack(4)
	a.closes(strings.Repeat("no_bank 0 ", 17)+"2020 = 2020 + 0", client.CloseOptions{}, a.desks...)
	payBack(1)
	a.closes("2000 = 2000 + 0", client.CloseOptions{}, a.desks...)
}

func TestBooksCloseAfterAPayoutToAKeyThatThenJoins(t *testing.T) {
	for _, then := range []string{"it is credited", "it is turned down", "its payer has left"} {
		t.Run(then, func(t *testing.T) {
			a, newcomer := newAudited(t, 3), client.GenerateKey()
			payer := a.open(a.client, a.desks[2], client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{newcomer.Address()}}})
			expect(t, result(payer.Pay(t.Context(), "", usd(newcomer, 100))), client.Saved)
			try.OK(t, payer.Close())
			if then == "its payer has left" {
				try.OK(t, a.handOver(a.desks[2], a.desks[0]))
				a.eventually("the desk leaves", func() bool {
					a.answer(a.desks[0])
					return a.leave(a.desks[2], a.desks...) == nil
				})
				a.desks = a.desks[:2]
			}
			joining := client.WriterOptions{Account: a.add(newcomer), Recovery: recoveryOf(newcomer).Secret.Address(), Credit: new(client.Policy)}
			if then == "it is turned down" {
				joining.Credit, joining.Accept = nil, func(*client.Incoming) bool { return false }
			}
			a.receiveWith(newcomer, joining, 1)
			a.closes("3000 = 3000 + 0", client.CloseOptions{}, append(a.desks, newcomer)...)
		})
	}
}
