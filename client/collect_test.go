package client_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAFencedWalletGivesEachPaymentOnceAndCommitsNothing(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, tea := tr.paidWallet(100), usd(tr.desks[0], 1)
	phone, told := tr.device(wallet), map[string]int{}
	trade := func(rounds int) {
		for range rounds {
			expect(t, result(phone.Pay(t.Context(), phone.NewID(tea), tea)), client.Saved)
			for _, advice := range try.Value(phone.Collect(t.Context())).Advices {
				told[string(advice.Memo)]++
			}
		}
	}
	try.OK(t, phone.Claim(t.Context()))
	tr.receiveAll(wallet)
	if phone.Confirm(t.Context()) == nil {
		t.Fatal("the other device has not fenced it")
	}
	tr.pay(tr.desks[0], withMemo(usd(wallet, 500), "invoice"))
	tr.awaitUSD(wallet, 600)
	before := tr.head(wallet)
	trade(client.ClearAt + 2)
	if made := tr.head(wallet) - before; told["invoice"] != 1 || made > 0 {
		t.Errorf("it gave %v, and made %d transitions", told, made)
	}
}

func TestAnEmptyPageDoesNotVouchForTheChain(t *testing.T) {
	s, wallet := newStage(t), client.GenerateKey()
	var change []byte
	_, committed := s.chain(wallet, func(x *format.Transition) codec.Value { change = slices.Clone(x.Change); return nil })
	open := func() *client.Writer {
		return try.Value(s.connect(patient).OpenWriter(t.Context(), wallet, client.WriterOptions{}))
	}
	phone, laptop := open(), open()
	try.Value(phone.Pay(t.Context(), "", usd(wallet, 0)))
	try.OK(t, phone.Close())
	s.play(func(_ int, body codec.Value) codec.Value { // as an operator that has missed the transition, and asks its peers only where it must
		if read, is := body.(*wire.ReadChain); !is {
			return &wire.Page{}
		} else if read.From == wire.FromSnapshot {
			return &wire.History{}
		}
		return &wire.History{Head: 1, Stretch: *s.certify(wallet.Address(), *committed...), Changes: [][]byte{change}}
	})
	if got := try.Value(laptop.Collect(t.Context())); got.Number != 1 {
		t.Errorf("it gave the state after transition %d", got.Number)
	}
	try.OK(t, laptop.Close())
}

func TestNeitherACrashNorARepeatMakesAPaymentNewAgain(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, tea, folder := tr.paidWallet(100), usd(tr.desks[0], 1), client.WriterOptions{State: t.TempDir()}
	pay := func(device *client.Writer) { expect(t, result(device.Pay(t.Context(), "tea", tea)), client.Saved) }
	for start, want := range []int{1, 0, 0} {
		phone := tr.open(tr.client, wallet, folder)
		if news := try.Value(phone.Collect(t.Context())).Advices; len(news) != want {
			t.Errorf("start %d gave %+v", start, news)
		}
		if start == 1 {
			pay(phone)
			pay(tr.device(wallet))
		}
		phone.Crash()
	}
}

func TestALookKeepsAPaymentThatIsMadeMeanwhile(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, tea := tr.paidWallet(100), usd(tr.desks[0], 1)
	phone := tr.device(wallet)
	for paid := range uint64(30) {
		tr.receiveAll(wallet) // so that the next look finds the chain moved
		var looking sync.WaitGroup
		looking.Go(func() {
			time.Sleep(time.Duration(paid) * time.Millisecond / 2) // to meet each stage of the payment
			_, _ = phone.Collect(t.Context())
		})
		expect(t, result(phone.Pay(t.Context(), phone.NewID(tea), tea)), client.Saved)
		looking.Wait()
		if got := try.Value(phone.Collect(t.Context())); !got.Balances.Of("USD").Equals64(99 - paid) {
			t.Fatalf("after %d payments it has %+v", paid+1, got.State)
		}
	}
}

// The operators skip only filed notes, so each step is repeated until they have.
func TestAWalletIsNotSentTheAdvicesThatItHasUnlessItRebuildsItsPurse(t *testing.T) {
	try.Long(t)
	tr := newTreasury(newWorld(t), 1)
	wallet, c := tr.paidWallet(100), tr.connect(client.Options{})
	var named, whole, moved, inquiries atomic.Uint64
	c.WatchCalls(func(body codec.Value) {
		if _, is := body.(*wire.Send); is {
			inquiries.Add(1)
		}
		switch fetch, is := body.(*wire.Fetch); {
		case !is:
		case fetch.Seen == nil:
			whole.Add(1)
		default:
			named.Store(uint64(len(fetch.Seen.Marks)))
			fetch.Seen.Number = moved.Load() // as if the chain had moved only after the page
		}
	})
	phone, laptop := tr.open(c, wallet, client.WriterOptions{}), tr.device(wallet)
	try.Value(phone.Collect(t.Context()))
	collectsAll := func() bool {
		whole.Store(0)
		got := try.Value(phone.Collect(t.Context()))
		if len(got.Advices) > 0 || got.Balances.Of("USD").Big().Uint64() != 100 {
			t.Fatalf("it gave %+v", got)
		}
		return whole.Load() > 0
	}
	tr.eventually("it names what it has", func() bool {
		inquiries.Store(0)
		return !collectsAll() && named.Load() > 0 && inquiries.Load() == 0
	})
	tr.eventually("it fetches what was skipped", func() bool {
		try.Value(laptop.Pay(t.Context(), "", usd(tr.desks[0], 0)))
		moved.Store(tr.head(wallet))
		return collectsAll()
	})
	if inquiries.Load() > 0 {
		t.Error("it lost its balance, and had to ask its teller")
	}
}

func TestNeitherTidyingNorAClosedWriterTakesAnAdviceFromCollect(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, folder := tr.paidWallet(100), client.WriterOptions{State: t.TempDir()}
	phone := tr.open(tr.client, wallet, folder)
	if state := try.Value(phone.Tidy(t.Context())); !state.Balances.Of("USD").Equals64(100) {
		t.Errorf("tidying found %+v", state)
	}
	try.OK(t, phone.Close())
	if late, err := phone.Collect(t.Context()); !errors.Is(err, client.ErrClosed) || len(late.Advices) > 0 {
		t.Errorf("the closed writer gave %+v and %v", late.Advices, err)
	}
	if news := try.Value(tr.open(tr.client, wallet, folder).Collect(t.Context())).Advices; len(news) != 1 {
		t.Errorf("the next run was given %+v", news)
	}
}
