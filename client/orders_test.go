package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// paidWallet returns a new key whose home has credited it so many USD from the first desk. Its account is not open.
func (tr *treasury) paidWallet(amount uint64) client.Key {
	wallet := client.GenerateKey()
	tr.pay(tr.desks[0], withMemo(usd(wallet, amount), "wages"))
	tr.eventually("the advice", func() bool { return len(try.All(tr.client.Inbox(tr.t.Context(), wallet))) > 0 })
	return wallet
}

func (tr *treasury) device(wallet client.Key) *client.Writer {
	return tr.open(tr.client, wallet, client.WriterOptions{})
}

func TestAWalletPaysFromItsKeyAloneWhileTheDeskThatPaidItIsStopped(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	wallet, shop := tr.paidWallet(100), tr.desks[1]
	phone, lamp := tr.device(wallet), withMemo(usd(shop, 30), "one lamp")
	paid := expect(t, result(phone.Pay(t.Context(), phone.NewID(lamp), lamp)), client.Saved)
	if !paid.Advice.Balances.Of("USD").Equals64(70) || paid.Acked.IsZero() {
		t.Errorf("got %+v", paid)
	}
	if sale := tr.receive(shop, 1)[0]; sale.Payer(tr.Network.Trusted...) != wallet.Address() || sale.Ref != paid.Ref || string(sale.Memo) != "one lamp" {
		t.Errorf("the shop saw %+v", sale)
	}
	tr.expectBalance(wallet, 70)
	if head := try.Value(tr.client.Head(t.Context(), wallet, wallet.Address())); head.Number != 0 {
		t.Errorf("it took %d transitions", head.Number)
	}
}

func TestEveryKindOfIDHasOneVerdictOnEveryDevice(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, shop := tr.paidWallet(100), tr.desks[0]
	cheap, dear := usd(shop, 10), usd(shop, 200)
	ids := func(p client.Payment) []string {
		return []string{tr.device(wallet).NewID(p), client.NewPayID(), fmt.Sprint("order-", p.Amount)}
	}
	paid, refused := ids(cheap), ids(dear)
	for range 2 {
		var devices sync.WaitGroup
		results := make([]client.Result, 12)
		for i := range results {
			id, p, device := paid[i%3], cheap, tr.device(wallet)
			if i >= 6 {
				id, p = refused[i%3], dear
			}
			devices.Go(func() { results[i], _ = device.Pay(t.Context(), id, p) })
		}
		devices.Wait()
		for i := range 6 {
			expect(t, results[6+i], client.Refused, client.ErrOverdraft)
			if expect(t, results[i], client.Saved).NoteID != results[i%3].NoteID {
				t.Errorf("%s has two note ids", paid[i%3])
			}
		}
		if try.Value(tr.client.Balance(t.Context(), wallet)).Balances.Of("USD").Equals64(70) { // enough for what was refused
			tr.pay(shop, usd(wallet, 800))
			tr.awaitUSD(wallet, 870)
			try.OK(t, tr.device(wallet).Receive(t.Context()))
		}
	}
	for _, id := range paid {
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, dear)), client.Refused, client.ErrKeyReused)
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, client.Payment{To: shop.Address()})), client.Refused, client.ErrKeyReused)
		outbox := try.Value(tr.client.OpenOutbox(t.Context(), wallet, ""))
		expect(t, result(outbox.Send(t.Context(), id, cheap)), client.Refused, client.ErrKeyReused)
		try.OK(t, outbox.Close())
	}
	tr.expectBalance(wallet, 870)
}

func (w *world) awaitUSD(key client.Key, want uint64) {
	w.t.Helper()
	w.eventually(fmt.Sprint("a balance of ", want), func() bool {
		return try.Value(w.client.Balance(w.t.Context(), key)).Balances.Of("USD").Equals64(want)
	})
}

func TestAnIDStaysWithItsFirstSource(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, friend := tr.paidWallet(10), client.GenerateKey()
	tr.send(usd(wallet, 100))
	try.OK(t, tr.writer(tr.client, wallet, client.WriterOptions{}).Receive(t.Context()))
	fromAccount, fromOwn := []string{"first", client.NewPayID()}, []string{"second", client.NewPayID()}
	pay := func(ids []string, source client.Funds, ordered bool) {
		for _, id := range ids {
			if paid := expect(t, result(tr.device(wallet).Pay(t.Context(), id, from(source, usd(friend, 5)))), client.Saved); (paid.Advice != nil) != ordered {
				t.Fatalf("%s was paid from the other source", id)
			}
		}
	}
	pay(fromAccount, client.Funds{}, true)
	pay(fromOwn, client.OwnBalance, false)
	pay(fromAccount, client.OwnBalance, true) // although only the own balance could pay it now
	tr.pay(tr.desks[0], usd(wallet, 50))
	tr.awaitUSD(wallet, 140)
	pay(fromOwn, client.Funds{}, false)
	tr.expectBalance(wallet, 140)
}

func TestAnOrderWithNoVerdictIsInDoubtUntilItsTellerIsBack(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet := tr.paidWallet(100)
	for _, teller := range tr.tellerWriters {
		try.OK(t, teller.Close())
	}
	phone, p := tr.open(tr.connect(hasty), wallet, client.WriterOptions{}), usd(tr.desks[0], 30)
	id := phone.NewID(p)
	tr.eventually("a try that is saved", func() bool {
		return errors.Is(expect(t, result(phone.Pay(t.Context(), id, p)), client.InDoubt).Err, client.ErrTellerSilent)
	})
	tr.runTeller(tr.home(wallet), client.WriterOptions{})
	expect(t, result(tr.device(wallet).Pay(t.Context(), id, p)), client.Saved)
	tr.expectBalance(wallet, 70)
}

func TestInAnOutageNoWalletRefusesAnIDByItself(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p := tr.paidWallet(100), usd(tr.desks[0], 30)
	options := client.WriterOptions{State: t.TempDir()}
	phone := tr.open(tr.client, wallet, options)
	paid, fresh := phone.NewID(p), phone.NewID(p)
	expect(t, result(phone.Pay(t.Context(), paid, p)), client.Saved)
	expect(t, result(phone.Pay(t.Context(), "lamp", p)), client.Saved)
	try.OK(t, phone.Close())

	tr.Stop(0, 1, 2, 3, 4)
	options.PrivateIDs = true
	phone = tr.open(tr.connect(hasty), wallet, options)
	for _, id := range []string{paid, "lamp", fresh} {
		expect(t, result(phone.Pay(t.Context(), id, p)), client.InDoubt, client.ErrNotOrdered)
	}
	message := client.Payment{To: p.To, Memo: []byte("from the key's own chain")}
	expect(t, result(phone.Pay(t.Context(), "lamp", message)), client.InDoubt)
	expect(t, result(phone.Pay(t.Context(), "", p)), client.Refused)
	try.OK(t, phone.Close())

	tr.Restart(0, 1, 2, 3, 4)
	phone = tr.open(tr.client, wallet, options)
	for _, id := range []string{paid, "lamp", fresh} {
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, p)), client.Saved)
		expect(t, result(phone.Pay(t.Context(), id, p)), client.Saved)
	}
	tr.awaitUSD(wallet, 10)
}

func TestAnOrderOutlivesTheOperatorThatTookIt(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p := tr.paidWallet(100), usd(tr.desks[0], 30)
	for _, lose := range []func(...int){tr.Freeze, tr.Stop} {
		var entry atomic.Int32
		var dialled, lost sync.Once
		options, gone := patient, make(chan struct{})
		options.Dial = func(ctx context.Context, operator int, address string) (net.Conn, error) {
			dialled.Do(func() { entry.Store(int32(operator)) })
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		options.OnSent = func() { go lost.Do(func() { lose(int(entry.Load())); close(gone) }) }
		phone := tr.open(tr.connect(options), wallet, client.WriterOptions{})
		expect(t, result(phone.Pay(t.Context(), phone.NewID(p), p)), client.Saved)
		<-gone
		defer tr.Thaw(int(entry.Load()))
	}
	tr.awaitUSD(wallet, 40)
}

func TestALateOrderIsRefusedForGood(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p, slow := tr.paidWallet(100), usd(tr.desks[0], 30), patient
	slow.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	expect(t, result(tr.open(tr.connect(slow), wallet, client.WriterOptions{}).Pay(t.Context(), "late", p)), client.Refused, slip.Expired)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "late", p)), client.Refused, slip.Expired)
}

func TestAWalletClearsItsAdvicesByItselfAndLeavesItsMessages(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, saved := tr.paidWallet(100), new(client.Memory)
	tr.send(client.Payment{To: wallet.Address(), Memo: []byte("hello")})
	visit := func(do func(*client.Writer)) uint64 {
		phone := tr.open(tr.client, wallet, client.WriterOptions{Memory: saved})
		do(phone)
		try.OK(t, phone.Close())
		return try.Value(tr.client.Head(t.Context(), wallet, wallet.Address())).Number
	}
	for _, fresh := range []int{1, 0} {
		visit(func(phone *client.Writer) {
			got := try.Value(phone.Collect(t.Context()))
			if len(got.Advices) != fresh || !got.Balances.Of("USD").Equals64(100) || !got.Accounts[0].Open {
				t.Fatalf("got %+v", got)
			}
		})
	}
	const purchases = client.ClearAt - 2 // besides the credit, and the answer that opened the account
	for i := range purchases {
		p := withMemo(usd(tr.desks[0], 1), fmt.Sprint("tea ", i))
		if head := visit(func(phone *client.Writer) { expect(t, result(phone.Pay(t.Context(), phone.NewID(p), p)), client.Saved) }); head != uint64(i+1)/purchases {
			t.Fatalf("%d purchases took %d transitions", i+1, head)
		}
	}
	if left := try.All(tr.client.Inbox(t.Context(), wallet)); len(left) != 1 || string(left[0].Memo) != "hello" {
		t.Errorf("these wait: %+v", left)
	}
	history := map[string]client.Address{}
	for _, m := range try.All(tr.client.Postings(t.Context(), wallet, 0, 0))[0].Movements {
		history[m.Memo] = m.Party
	}
	if desk := tr.desks[0].Address(); len(history) != purchases+1 || history["wages"] != desk || history["tea 7"] != desk {
		t.Errorf("the key alone tells %v", history)
	}
	if got := try.Value(tr.device(wallet).Collect(t.Context())); !got.Balances.Of("USD").Equals64(100 - purchases) {
		t.Errorf("a new device has %v", got.Balances)
	}
}

func TestABurstSendsOnlyAsManyOrdersAsCanBeAnswered(t *testing.T) {
	const burst = 3 * wire.MaxAwaiting
	tr := newTreasury(newWorld(t), 1)
	wallet := tr.paidWallet(burst)
	for _, teller := range tr.tellerWriters {
		try.OK(t, teller.Close())
	}
	var posted atomic.Int64
	options := client.Options{Timeout: 3 * time.Second, OnPosted: func(client.Posted) { posted.Add(1) }}
	phone, results := tr.open(tr.connect(options), wallet, client.WriterOptions{}), make(chan client.Result, burst)
	tea := usd(tr.desks[0], 1)
	for range burst {
		phone.PayAsync(phone.NewID(tea), tea, func(r client.Result) { results <- r })
	}
	busy := 0
	for range burst {
		if r := expect(t, <-results, client.InDoubt); errors.Is(r.Err, client.ErrBusy) && r.Acked.IsZero() {
			busy++
		}
	}
	if sent := int(posted.Load()); sent > wire.MaxAwaiting || sent+busy < burst {
		t.Errorf("of %d payments it sent %d, and said that %d were busy", burst, sent, busy)
	}
}
