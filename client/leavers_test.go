package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (tr *treasury) expectStranded(desk client.Key, advice string) {
	tr.t.Helper()
	if err := tr.leave(desk, tr.desks...); !errors.Is(err, client.ErrStranded) || !strings.Contains(err.Error(), advice) {
		tr.t.Fatalf("got %v, want the advice %q", err, advice)
	}
}

func TestARecoveredLeaverKeepsItsHeir(t *testing.T) {
	for name, step := range map[string]func(tr *treasury, leaver, heir client.Key){
		"it receives":         func(tr *treasury, leaver, _ client.Key) { tr.list(leaver) },
		"it hands over again": func(tr *treasury, leaver, heir client.Key) { try.OK(tr.t, tr.handOver(leaver, heir)) },
	} {
		t.Run(name, func(t *testing.T) {
			tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
			old, heir, shop := tr.desks[0], tr.desks[1], tr.desks[2]
			recovery := tr.protect(old)
			tr.pay(old, usd(wallet, 400))
			tr.receive(wallet, 1)
			try.OK(t, tr.handOver(old, heir))
			tr.receive(heir, 2)
			tr.pay(wallet, usd(old, 1))
			tr.inbox(old, 1)

			leaver := try.Value(tr.client.Recover(t.Context(), recovery))
			step(tr, leaver, heir)
			try.OK(t, tr.leave(leaver, leaver, heir, shop))
			tr.settleUntil(400, wallet)
			tr.pay(wallet, usd(shop, 400))
			tr.settleUntil(deposit+400, heir, shop)
		})
	}
}

func TestAnEmptyDeskNamesAnHeirForAPayoutThatComesBack(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.list(desk, bank)
	ours.pay(desk, usd(bank, deposit))
	try.OK(t, ours.client.CheckWoundUp(t.Context(), desk))
	try.OK(t, ours.leave(desk, ours.desks...))
	ours.settleUntil(2*deposit, bank, heir)
}

// The heir finds the return in one page with the bequest, which is not booked when it opens them.
func TestAReturnWaitsForTheBequestThatItNeeds(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank, branch := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1]
	ours.list(desk, bank)
	ours.pay(desk, usd(bank, deposit))
	try.OK(t, ours.leave(desk, ours.desks...))
	back := returnOf(theirs.inbox(bank, 1)[0])
	back.route.Payout = true
	theirs.list(bank, desk)
	theirs.succeed(bank, branch)
	theirs.standIn(branch, bank, heir, back)
	ours.inbox(heir, 2)
	ours.settleUntil(2*deposit, heir)
}

func TestAnEmptyDeskNamesAnHeirForAReturnThatComesBack(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, payer, branch := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1]
	theirs.list(payer, desk)
	theirs.pay(payer, usd(desk, 100))
	try.OK(t, theirs.handOver(payer, branch))
	ours.receive(desk, 1)
	ours.pay(desk, usd(heir, deposit))
	try.OK(t, ours.leave(desk, ours.desks...))
	theirs.succeed(payer, branch)
	ours.settleUntil(2*deposit, heir, branch)
	ours.expectBalance(heir, 2*deposit)
}

func TestNoReturnWaitsForAKeyThatWasNeverSent(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	gone, heir := tr.desks[0], tr.desks[1]
	tr.extend(gone, format.Public{Leaving: &format.Leaving{Heir: new(heir.Address())}}, seal.OutputKey{}, tr.bank.Address(), seal.Content{})
	tr.abandon(gone)
	tr.forge(client.GenerateKey(), forgery{heir.Address(), 5, client.Route{Returns: &client.Origin{Partition: gone.Address(), Number: 1}}})
	tr.receive(heir, 1)
	tr.expectWaiting(heir, 0)
	tr.expectBalance(heir, deposit)
}

func TestADeskWhosePayoutMayComeBackStaysIfNoOtherDoes(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	desk := tr.desks[0]
	tr.pay(desk, usd(tr.bank, deposit))
	for _, other := range tr.desks[1:] {
		tr.extend(other, format.Public{Leaving: &format.Leaving{}}, seal.OutputKey{}, tr.bank.Address(), seal.Content{})
	}
	tr.expectStranded(desk, "may yet come back")
}

// The deposit comes after the hand-over has emptied the mailbox, and before the chain says that the desk is leaving.
func TestALeaverConsumesItsDirectNotes(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	leaver, heir := tr.desks[0], tr.desks[1]
	sendDeposit := sync.OnceFunc(func() { tr.sendFrom(tr.bank, usd(leaver, 100)) })
	writer := tr.open(tr.client, leaver, client.WriterOptions{OnSign: func(*client.Event) { sendDeposit() }})
	try.OK(t, errors.Join(writer.HandOver(t.Context(), heir.Address()), writer.Close()))
	tr.receive(heir, 2)
	tr.expectStranded(leaver, "a direct note waits")
	tr.succeed(leaver, heir)
	tr.expectBalance(heir, 2*deposit+100)
}

func TestALeaverWithAFullMailboxGetsWhatAnEarlierLeaverPaidIt(t *testing.T) {
	tr := newTreasury(newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), 3)
	heir, leaver, earlier := tr.desks[0], tr.desks[1], tr.desks[2]
	try.OK(t, tr.handOver(leaver, heir))
	tr.clog(tr.funded(1), leaver)
	last := usd(leaver, deposit)
	last.Memo = make([]byte, 60<<10)
	tr.pay(earlier, last)
	try.OK(t, tr.leave(earlier, tr.desks...))
	tr.desks = tr.desks[:2]
	tr.eventually("the payment has arrived", func() bool {
		return slices.ContainsFunc(try.All(tr.client.Inbox(t.Context(), leaver)), func(n client.Incoming) bool { return n.Amount == deposit })
	})
	tr.succeed(leaver, heir)
	tr.expectBalance(heir, 3*deposit)
}

// The key that opens the bounce is in the same page, and so is not booked yet.
func TestARunningHeirTriesABounceAgain(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, payee := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.list(payer, payee)
	ours.pay(payer, usd(payee, 100))
	try.OK(t, ours.handOver(payer, heir))
	ours.abandon(payer)
	theirs.abandon(payee)
	ours.inbox(heir, 3)
	writer := ours.open(ours.client, heir, client.WriterOptions{})
	ours.follow(writer)
	ours.eventually("the heir has it all", func() bool { return writer.State().Balances.Of("USD").Equals64(2 * deposit) })
}

func TestAnEmptyDeskNamesAnHeirForWhatAColleagueTurnsDown(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	heir, desk, shop := tr.desks[0], tr.desks[1], tr.desks[2]
	tr.pay(desk, usd(shop, deposit))
	try.OK(t, tr.leave(desk, tr.desks...))
	tr.receiveWith(shop, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.settleUntil(2*deposit, shop, heir)
	tr.expectBooks(shop, deposit, 0, 0)
}

func TestWhatComesBackToAnAbandonedDeskWaitsForAPerson(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	gone, shop, foreigner := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.pay(gone, usd(shop, 70))
	ours.pay(gone, usd(foreigner, 30))
	ours.abandon(gone)
	ours.receiveWith(shop, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	ours.receive(shop, 1)
	entry := ours.expectBooks(shop, deposit, 0, 70)[0]
	if err := ours.settle(shop, entry, client.Decision{To: client.Dismissed}); !errors.Is(err, client.ErrInvalid) || entry.Party != gone.Address() {
		t.Errorf("dismissing %+v gave %v", entry, err)
	}
	try.OK(t, ours.settle(shop, entry, client.Decision{To: client.ToBalance, Amount: 50}))
	ours.expectBooks(shop, deposit+50, 0, 20)

	theirs.receive(foreigner, 1)
	teller := ours.tellerWriters[slices.Index(ours.account.Tellers.Addresses, ours.home(foreigner).Address())]
	ours.eventually("the teller has it in suspense", func() bool { return try.Value(teller.Suspended()).Amounts.Of("USD").Equals64(30) })
	entry = try.Value(teller.SuspenseEntries())[0]
	if _, err := teller.Settle(t.Context(), entry.ID, client.Decision{To: client.ToBalance}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a teller that keeps it got %v", err)
	}
	try.Value(teller.Settle(t.Context(), entry.ID, client.Decision{To: client.ToWallet, Wallet: new(shop.Address())}))
	ours.settleUntil(deposit+80, shop)
}

// The other desk states that it leaves between this one's two checks.
func TestARejectedHandOverLeavesTheDeskAsItWas(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	desk, heir := tr.desks[0], tr.desks[1]
	tr.sendFrom(tr.bank, usd(desk, 1))
	var once sync.Once
	writer := tr.open(tr.client, desk, client.WriterOptions{OnSign: func(*client.Event) {
		once.Do(func() {
			if err := tr.handOver(heir, tr.desks[2]); err != nil {
				t.Error(err)
			}
		})
	}})
	if err := writer.HandOver(t.Context(), heir.Address()); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("handing over to a desk that leaves: %v", err)
	}
	try.OK(t, writer.Close())
	tr.pay(tr.desks[2], usd(desk, 5))
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit+6)
}

// The desk's own writer consumes a payment after the first check, and before it is fenced.
func TestADeskThatIsRefusedItsLeavingGoesOnConsuming(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	stayer, desk := tr.desks[0], tr.desks[1]
	tr.pay(desk, usd(stayer, deposit))
	tr.receive(stayer, 1)
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	try.OK(t, tr.client.CheckWoundUp(t.Context(), desk))
	tr.pay(stayer, usd(desk, 1))
	tr.receive(desk, 1)
	if err := client.StandStill(writer, t.Context(), tr.account); !errors.Is(err, client.ErrStranded) {
		t.Fatalf("leaving with a balance: %v", err)
	}
	tr.pay(stayer, usd(desk, 10))
	tr.receive(desk, 1)
	tr.expectBalance(desk, 11)
}

func TestADeskLeavesWhileTwoOperatorsAreDown(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	leaver, heir := tr.desks[0], tr.desks[1]
	tr.Stop(0, 1)
	tr.succeed(leaver, heir)
	tr.expectBalance(heir, 2*deposit)
}

func TestADeskLeavesThoughItReachesOnlyTwoOperators(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	leaver, heir := tr.desks[0], tr.desks[1]
	tr.client = tr.connect(client.Options{Timeout: time.Minute, Dial: func(ctx context.Context, operator int, address string) (net.Conn, error) {
		if operator >= 2 {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	tr.succeed(leaver, heir)
	tr.expectBalance(heir, 2*deposit)
}

func TestAStrangersFullMailboxKeepsNoDeskFromLeaving(t *testing.T) {
	tr := newTreasury(newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), 2)
	desk, heir, stranger, wallet := tr.desks[0], tr.desks[1], tr.funded(70), client.GenerateKey()
	tr.pay(desk, usd(wallet, 100))
	tr.receive(wallet, 1)
	tr.clog(desk, stranger)
	tr.pay(stranger, ownUSD(desk, 70))
	tr.inbox(desk, 1)
	tr.succeed(desk, heir)
	tr.pay(wallet, usd(heir, 100))
	tr.settleUntil(2*deposit, heir)
	tr.settleUntil(70, stranger)
}

func TestAStandbysEventsShowNoRecordsOfAHandOver(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	leaver, heir := tr.desks[0], tr.desks[1]
	tr.pay(leaver, usd(client.GenerateKey(), 100))
	try.OK(t, tr.handOver(leaver, heir))
	first := tr.receiveWith(heir, client.WriterOptions{KeepUnhandled: true}, 2)
	standby := tr.open(tr.client, heir, client.WriterOptions{})
	try.OK(t, standby.Claim(t.Context()))
	memos := map[client.NoteID]string{}
	for _, e := range try.All(standby.Events(0)) {
		for _, note := range e.Received {
			memos[note.ID] = string(note.Memo)
		}
	}
	for _, note := range first {
		if memos[note.ID] != string(note.Memo) {
			t.Errorf("the standby shows %q in place of %q", memos[note.ID], note.Memo)
		}
	}
}

func TestAHandOverFirstSendsWhatWaitsForTheTokensRate(t *testing.T) {
	const count = 40
	tr, stranger, forger := newTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	for range count {
		tr.sendFrom(stranger, usd(desk, 1))
	}
	tr.forge(forger, slices.Repeat([]forgery{{to: desk.Address(), amount: 1}}, count)...)
	tr.inbox(desk, 2*count)
	poor := try.Value(client.New(tr.Network, format.IssueToken(tr.Network, tr.Keys[0], 80), patient))
	defer poor.Close()
	writer := tr.open(poor, desk, client.WriterOptions{})
	try.OK(t, errors.Join(writer.HandOver(t.Context(), heir.Address()), writer.Close()))
	tr.inbox(stranger, count)
	tr.inbox(forger, count)
}
