package client_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A briefMarket has the offer q1, which lasts half an hour, and a wallet that may take it.
type briefMarket struct {
	*treasury
	desk, taker client.Key
	link        *client.OfferLink
}

func newBriefMarket(t *testing.T, tellers int) *briefMarket {
	tr, brief := found(newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), 1, tellers), euros
	m := &briefMarket{treasury: tr, desk: tr.desks[0]}
	tr.sendFrom(tr.bank, usd(m.desk, 1_000_000))
	tr.receive(m.desk, 1)
	m.taker, brief.Life = tr.paidWallet(1000), 30*time.Minute
	try.Value(tr.dealer(m.desk).Offer(t.Context(), "q1", brief))
	m.link = tr.quoted(tr.device(m.taker), m.desk, 1000)
	return m
}

func (m *briefMarket) stopTellers() {
	for _, teller := range m.tellerWriters {
		try.OK(m.t, teller.Close())
	}
}

// releaseAt has a teller that is down release its share, by a clock that is past the expiry.
func (m *briefMarket) releaseAt(teller client.Key) {
	host := m.runTellerAnHourOn(teller)
	m.awaitExpiry(m.desk)
	try.OK(m.t, host.Close())
}

// orderTake leaves a take in the mailbox of a teller that is down.
func (m *briefMarket) orderTake(amount uint64) {
	taker := m.open(m.connect(client.Options{Timeout: time.Second}), m.taker, client.WriterOptions{})
	m.eventually("the take to be sent", func() bool {
		_, _ = taker.Take(m.t.Context(), "t1", client.Take{Offer: m.link, Amount: amount}) // its teller cannot answer
		isTake := func(n client.Incoming) bool { return n.Kind == client.KindTake }
		return slices.ContainsFunc(try.All(m.client.Inbox(m.t.Context(), m.home(m.taker))), isTake)
	})
}

// prolongLate gives q1 a new life. The desk's clock goes on by an hour while a list waits for room at the tellers,
// which are down until then.
func (m *briefMarket) prolongLate(life time.Duration) (ended []string, err error) {
	m.jam(m.desk)
	var ahead atomic.Int64
	options, done := patient, make(chan struct{})
	options.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	maker := m.open(m.connect(options), m.desk, client.WriterOptions{})
	try.OK(m.t, maker.Claim(m.t.Context()))
	before := maker.State().Number
	go func() {
		defer close(done)
		ended, err = maker.Reprice(m.t.Context(), client.Quote{Offer: "q1", Life: life})
	}()
	m.eventually("the desk's own new expiry", func() bool { return maker.State().Number > before })
	ahead.Store(int64(time.Hour))
	m.restartTellers()
	<-done
	return ended, err
}

func (m *briefMarket) expectNothingOnSale() {
	m.t.Helper()
	for _, teller := range m.tellers {
		wallet := client.GenerateKey()
		for m.home(wallet).Address() != teller.Address() {
			wallet = client.GenerateKey()
		}
		if open := try.Value(m.device(wallet).Offers(m.t.Context(), client.Hash{}, m.desk.Address())); len(open) > 0 {
			m.t.Errorf("a teller still has %+v", open[0])
		}
	}
}

func TestARepricingThatCameTooLateSaysThatItsOfferHasEnded(t *testing.T) {
	for name, tellers := range map[string]int{"at its only teller": 1, "at one teller of two": 2} {
		t.Run(name, func(t *testing.T) {
			m := newBriefMarket(t, tellers)
			m.stopTellers()
			m.releaseAt(m.tellers[0])
			ended, err := m.prolongLate(24 * time.Hour)
			if len(ended) != 1 || !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrNoOffer) {
				t.Errorf("the repricing ends with %v and %v", ended, err)
			}
			m.expectNothingOnSale()
		})
	}
}

func TestALateRepricingIsSavedIfAShareHasSoldOut(t *testing.T) {
	for name, tellers := range map[string]int{"the only one": 1, "one of two": 2} {
		t.Run(name, func(t *testing.T) {
			m := newBriefMarket(t, tellers)
			m.stopTellers()
			m.orderTake(1000 / uint64(tellers))
			if ended, err := m.prolongLate(24 * time.Hour); len(ended) > 0 || err != nil {
				t.Errorf("the repricing ends with %v and %v", ended, err)
			}
			taker := m.device(m.taker)
			m.eventually("the take to empty the offer", func() bool {
				return len(try.Value(taker.Offers(t.Context(), client.Hash{}, m.desk.Address()))) == 0
			})
		})
	}
}

func TestALateRepricingIsSavedIfItsNewExpiryHasPassedToo(t *testing.T) {
	m := newBriefMarket(t, 1)
	m.stopTellers()
	m.releaseAt(m.tellers[0])
	if ended, err := m.prolongLate(45 * time.Minute); len(ended) > 0 || err != nil {
		t.Errorf("the repricing ends with %v and %v", ended, err)
	}
}

func TestALateRepricingIsInDoubtIfOneTellerHasReleasedAndAnotherHasSold(t *testing.T) {
	m := newBriefMarket(t, 2)
	m.stopTellers()
	isAway := func(teller client.Key) bool { return teller.Address() != m.home(m.taker).Address() }
	m.releaseAt(m.tellers[slices.IndexFunc(m.tellers, isAway)])
	m.orderTake(100)
	if _, err := m.prolongLate(24 * time.Hour); !errors.Is(err, client.ErrInDoubt) || errors.Is(err, client.ErrRefused) {
		t.Errorf("the repricing ends with %v", err)
	}
	m.expectNothingOnSale()
}

// The first call runs out of time, so it never learns that a teller has released its share. The repeat is not late.
func TestKnownTheRepeatOfALateRepricingIsSavedThoughATellerHasReleasedItsShare(t *testing.T) {
	m, quote := newBriefMarket(t, 2), client.Quote{Offer: "q1", Life: 24 * time.Hour}
	m.stopTellers()
	m.releaseAt(m.tellers[0])
	m.jam(m.desk)
	first := m.open(m.connect(impatient), m.desk, client.WriterOptions{})
	m.eventually("the desk's own new expiry", func() bool {
		if _, err := first.Reprice(t.Context(), quote); err == nil {
			t.Fatal("the first call is saved")
		}
		open, _ := first.Offers(t.Context(), client.Hash{}, m.desk.Address())
		return len(open) == 1 && open[0].Until > m.link.Until
	})
	first.Crash()
	m.restartTellers()
	later := patient
	later.Now = func() time.Time { return time.Now().Add(time.Hour) }
	if _, err := m.open(m.connect(later), m.desk, client.WriterOptions{}).Reprice(t.Context(), quote); err != nil {
		t.Errorf("the known issue may be gone: %v", err)
	}
}
