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
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/teller"
	"noterelay.example/noterelay/internal/testnet/try"
)

// impatient is for a call that must end in doubt.
var impatient = client.Options{Timeout: 3 * time.Second}

// awaitMail waits until so many notes wait for a key.
func (w *world) awaitMail(key client.Key, count int) {
	w.t.Helper()
	w.eventually("the notes", func() bool { return len(try.All(w.client.Inbox(w.t.Context(), key))) >= count })
}

// awaitEmptied waits until none does.
func (w *world) awaitEmptied(key client.Key) {
	w.t.Helper()
	w.eventually("an empty mailbox", func() bool { return !try.Value(w.client.HasReadyMail(w.t.Context(), key)) })
}

// The notes arrive as an operator that has caught up would serve them: the orders first.
func TestATellerBooksPricesAndWagesBeforeTheOrdersThatWaitWithThem(t *testing.T) {
	tr, ctx := found(newWorld(t), 1, 1), t.Context()
	desk, teller, taker, earner := tr.desks[0], tr.tellers[0], tr.paidWallet(100), client.GenerateKey()
	maker := tr.dealer(desk)
	take := client.Take{Offer: try.Value(maker.Offer(ctx, "q1", euros)).Link, Amount: 100}
	tr.quoted(tr.device(taker), desk, 1000)
	try.OK(t, tr.tellerWriters[0].Close())

	hurried := tr.open(tr.connect(impatient), taker, client.WriterOptions{})
	expect(t, taken(hurried.Take(ctx, "t1", take)), client.InDoubt)
	tr.order(earner, usd(desk, 30))
	before := len(try.All(tr.client.Inbox(ctx, teller)))
	try.Value(maker.Reprice(ctx, client.Quote{Offer: "q1", Want: 2000}))
	try.Value(maker.Pay(ctx, "wages", usd(earner, 50)))
	tr.awaitMail(teller, before+2)

	tr.runTeller(teller, client.WriterOptions{})
	expect(t, taken(tr.device(taker).Take(ctx, "t1", take)), client.Refused, client.ErrBelowLeast)
	tr.awaitUSD(earner, 20)
}

// The wages are saved, and wait for room in the mailbox, before the teller sees the order.
func TestAnOrderIsNotRefusedForWantOfWagesThatAreOnTheirWay(t *testing.T) {
	tr, ctx := found(newWorld(t, func(c *node.Config) { c.MailboxQuota = 256 << 10 }), 1, 1), t.Context()
	desk, teller, earner, pauper := tr.desks[0], tr.tellers[0], client.GenerateKey(), client.GenerateKey()
	try.OK(t, tr.tellerWriters[0].Close())
	tr.order(earner, usd(desk, 30))
	tr.order(pauper, usd(desk, 30))
	payer, payslip := tr.open(tr.client, desk, client.WriterOptions{}), strings.Repeat("x", 100<<10)
	for i, payee := range []client.Key{client.GenerateKey(), client.GenerateKey(), client.GenerateKey(), earner} {
		try.Value(payer.Pay(ctx, fmt.Sprint("wages-", i), withMemo(usd(payee, 50), payslip)))
	}
	isWages := func(n client.Incoming) bool { return n.Payee == earner.Address() }
	if slices.ContainsFunc(try.All(tr.client.Inbox(ctx, teller)), isWages) {
		t.Fatal("the mailbox had room for the wages")
	}

	tr.runTeller(teller, client.WriterOptions{})
	tr.advised(pauper, slip.Refused, 0)
	tr.awaitUSD(earner, 20)
}

// The orders wait for the desk's notes, and those wait for the room that the orders take.
func TestOrdersThatWaitForMoneyLeaveRoomForIt(t *testing.T) {
	const bulk = 100 << 10
	for name, test := range map[string]struct {
		wallets, each int
		host          client.Options
	}{
		"more than the intake holds": {booking.IntakeWeight/bulk + 8, 1, patient},
		"more than a wallet's share": {1, 8, patient},
		"few enough to wait":         {4, 1, impatient},
	} {
		t.Run(name, func(t *testing.T) {
			orders, memo, ctx := test.wallets*test.each, strings.Repeat("x", bulk), t.Context()
			quota := (orders + 1) * (bulk + 1<<10)
			tr := found(newWorld(t, func(c *node.Config) { c.MailboxQuota = uint64(quota) }), 1, 1)
			desk, teller, earner := tr.desks[0], tr.tellers[0], client.GenerateKey()
			try.OK(t, tr.tellerWriters[0].Close())
			for range test.wallets {
				pauper := client.GenerateKey()
				for range test.each { // one token could fill only half of the mailbox
					c := try.Value(client.New(tr.Network, format.IssueToken(tr.Network, tr.Keys[0], 1e6), patient))
					order, _ := orderNote(tr.Network, pauper, teller, withMemo(usd(desk, 30), memo))
					expect(t, c.SendNotes(ctx, order)[0], client.Saved)
					c.Close()
				}
			}
			payer := tr.open(tr.client, desk, client.WriterOptions{})
			try.Value(payer.Pay(ctx, "wages", withMemo(usd(earner, 50), memo+memo)))
			isWages := func(n client.Incoming) bool { return n.Payee == earner.Address() }
			if slices.ContainsFunc(try.All(tr.client.Inbox(ctx, teller)), isWages) {
				t.Fatal("the mailbox had room for the wages")
			}

			tr.follow(tr.open(tr.connect(test.host), teller, client.WriterOptions{}))
			tr.awaitUSD(earner, 50)
			tr.awaitEmptied(teller)
		})
	}
}

func (w *world) runTellerAnHourOn(teller client.Key) *client.Writer {
	later := patient
	later.Now = func() time.Time { return time.Now().Add(time.Hour) }
	host := w.open(w.connect(later), teller, client.WriterOptions{})
	go func() { _ = host.Follow(w.t.Context()) }() // a teller that stops fails whatever waits for it
	return host
}

func (w *world) awaitExpiry(desk client.Key) {
	w.t.Helper()
	isRelease := func(n client.Incoming) bool { return n.Reason == slip.OfferExpired }
	w.eventually("the release of an offer", func() bool {
		return slices.ContainsFunc(try.All(w.client.Inbox(w.t.Context(), desk)), isRelease)
	})
}

// The teller's next host finds the old expiry past, and the list that prolongs the offer behind an earlier one.
func TestAnOfferOutlastsItsOldExpiryOnceItsRepricingIsSaved(t *testing.T) {
	tr, ctx := found(newWorld(t), 1, 1), t.Context()
	desk, teller, taker := tr.desks[0], tr.tellers[0], tr.paidWallet(100)
	maker, brief := tr.dealer(desk), euros
	brief.Amount, brief.Life = 400, 30*time.Minute
	link := try.Value(maker.Offer(ctx, "q1", brief)).Link
	tr.quoted(tr.device(taker), desk, 1000)
	try.OK(t, tr.tellerWriters[0].Close())
	try.Value(maker.Offer(ctx, "q2", brief))
	try.Value(maker.Reprice(ctx, client.Quote{Offer: "q1", Want: 1500}))
	try.Value(maker.Reprice(ctx, client.Quote{Offer: "q1", Want: 2000, Life: 24 * time.Hour}))

	tr.runTellerAnHourOn(teller)
	tr.awaitExpiry(desk)
	open := try.Value(tr.device(taker).Offers(ctx, client.Hash{}, desk.Address()))
	if len(open) != 1 || open[0].Ref != link.Ref || open[0].Want != 2000 {
		t.Errorf("the teller has %+v", open)
	}
}

func TestOrdersTooManyToHoldWaitForTheEndOfTheirPassAndKeepTheirOrder(t *testing.T) {
	const rounds, bulk = 20, booking.IntakeWeight / 8 / slip.MaxEnclosure
	tr := found(newWorld(t), 1, 1)
	desk, teller, earner := tr.desks[0], tr.tellers[0], client.GenerateKey()
	try.OK(t, tr.tellerWriters[0].Close())
	stranger := seal.NewSealer(tr.Network, client.GenerateKey())
	for range rounds {
		tr.order(earner, usd(desk, 1))
		notes := make([]client.Note, bulk)
		for i := range notes {
			notes[i] = format.NewNote(teller.Address(), time.Now(), nil)
			try.OK(t, stranger.Direct(&notes[i], &slip.Order{
				Ref: keyed.NewSource(client.Hash{}, time.Now()).Ref, Payee: desk.Address(), Asset: "USD", Amount: 1,
				Enclosure: make([]byte, slip.MaxEnclosure),
			}))
		}
		for _, sent := range tr.client.SendNotes(t.Context(), notes...) {
			expect(t, sent, client.Saved)
		}
	}
	tr.order(earner, usd(desk, 100)) // which has the money only if it passes the others
	wages := tr.pay(desk, usd(earner, 100))
	tr.eventually("the wages", func() bool { return tr.client.HasInMailbox(t.Context(), teller.Address(), wages) })

	tr.runTeller(teller, client.WriterOptions{})
	tr.awaitEmptied(teller)
	tr.awaitUSD(earner, 100-rounds)
}

// jammedMarket has a dealer with an offer, and a teller that is down and whose mailbox is full.
func jammedMarket(t *testing.T) (tr *treasury, taker client.Key, take client.Take) {
	tr = found(newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), 1, 1)
	desk, taker := tr.desks[0], tr.paidWallet(100)
	maker := tr.dealer(desk)
	take = client.Take{Offer: try.Value(maker.Offer(t.Context(), "q1", euros)).Link, Amount: 100}
	tr.quoted(tr.device(taker), desk, 1000)
	try.OK(t, errors.Join(maker.Close(), tr.tellerWriters[0].Close()))
	tr.sendFrom(tr.bank, usd(desk, 1_000_000))
	tr.receive(desk, 1)
	tr.jam(desk)
	return tr, taker, take
}

// jam has a rich desk fill the mailbox of a teller that is down.
func (tr *treasury) jam(desk client.Key) {
	payer, refused := tr.open(tr.connect(impatient), desk, client.WriterOptions{}), false
	for round := 0; !refused; round++ { // until the operators take no more of the desk's notes for that teller
		results := make(chan client.Result, 200)
		for i := range cap(results) {
			wages := usd(client.GenerateKey(), 1)
			payer.PayAsync(fmt.Sprint(round, "-", i), wages, func(r client.Result) { results <- r })
		}
		for range cap(results) {
			r := <-results
			problem, _ := errors.AsType[*client.Problem](r.Err)
			refused = refused || problem != nil && problem.Reason == wire.RecipientFull
		}
	}
	payer.Crash()
}

func TestAPriceThatItsTellerHasNoRoomForIsInDoubtAndIsSentLater(t *testing.T) {
	tr, taker, _ := jammedMarket(t)
	desk, ctx := tr.desks[0], t.Context()
	maker := tr.open(tr.connect(impatient), desk, client.WriterOptions{})
	tr.eventually("the desk's own new price", func() bool {
		if _, err := maker.Reprice(ctx, client.Quote{Offer: "q1", Want: 2000}); !errors.Is(err, client.ErrInDoubt) {
			t.Fatalf("the repricing ends with %v", err)
		}
		own, err := maker.Offers(ctx, client.Hash{}, desk.Address())
		return err == nil && own[0].Want == 2000
	})
	maker.Crash()

	tr.runTeller(tr.tellers[0], client.WriterOptions{})
	tr.follow(tr.device(desk)) // which has only the chain to go by
	phone := tr.device(taker)
	tr.eventually("the teller's new price", func() bool {
		links, err := phone.Offers(ctx, client.Hash{}, desk.Address())
		return err == nil && links[0].Want == 2000
	})
}

func TestAnOfferAndAPriceAreInDoubtUntilTheirTellerCanGetThem(t *testing.T) {
	tr, ctx := found(newWorld(t, func(c *node.Config) { c.MailboxQuota = 16 << 10 }), 1, 1), t.Context()
	desk, teller, small := tr.desks[0], tr.tellers[0], euros
	small.Amount = 10
	try.Value(tr.dealer(desk).Offer(ctx, "q", small))
	try.OK(t, tr.tellerWriters[0].Close())
	maker := tr.open(tr.connect(impatient), desk, client.WriterOptions{})
	// untilInDoubt fills the teller's mailbox, which must have each note that is called saved.
	untilInDoubt := func(write func(round int) error) (rounds int) {
		for ; ; rounds++ {
			before := len(try.All(tr.client.Inbox(ctx, teller)))
			if err := write(rounds); errors.Is(err, client.ErrInDoubt) {
				return rounds
			} else if err != nil || len(try.All(tr.client.Inbox(ctx, teller))) == before {
				t.Fatalf("round %d ends with %v, and the teller has no new note", rounds, err)
			}
		}
	}
	untilInDoubt(func(int) error {
		_, err := maker.Reprice(ctx, client.Quote{Offer: "q", Want: 2000})
		return err
	})
	last := untilInDoubt(func(round int) error { return made(maker.Offer(ctx, fmt.Sprint(round), small)).Err })

	tr.runTeller(teller, client.WriterOptions{})
	tr.eventually("the offer", func() bool { return made(maker.Offer(ctx, fmt.Sprint(last), small)).Err == nil })
}

func TestAStolenKeysOfferEndsOnceTheDisksHaveRoom(t *testing.T) {
	tr, disks := lowMarket(t, 1)
	desk, ctx := tr.desks[0], t.Context()
	recovery := tr.protect(desk)
	try.Value(tr.dealer(desk).Offer(ctx, "for a cent", euros))
	disks.Fill(ctx, tr.client)
	key := tr.recoverUntold(recovery)
	tr.makeRoom(disks)
	tr.follow(tr.open(tr.client, key, client.WriterOptions{Credit: new(client.Policy)})) // and no note comes
	tr.awaitHoldings(key, nil, 1000, deposit)
}

func TestAHandOverThatIsRepeatedAfterLowDisksEndsTheOffers(t *testing.T) {
	tr, disks := lowMarket(t, 2)
	heir, leaver, wallet, ctx := tr.desks[0], tr.desks[1], tr.paidWallet(100), t.Context()
	take := client.Take{Offer: try.Value(tr.dealer(leaver).Offer(ctx, "q1", euros)).Link, Amount: 100}
	disks.Fill(ctx, tr.client)
	first := tr.open(tr.connect(client.Options{Timeout: 5 * time.Second}), leaver, client.WriterOptions{})
	if err := first.HandOver(ctx, heir.Address()); !errors.Is(err, client.ErrInDoubt) {
		t.Fatalf("the hand-over ends with %v", err)
	}
	first.Crash()
	tr.makeRoom(disks)
	try.OK(t, tr.device(leaver).HandOver(ctx, heir.Address()))
	expect(t, taken(tr.device(wallet).Take(ctx, "t1", take)), client.Refused, client.ErrNoOffer)
}

func TestAStandbyTakesOverForAnOfferThatHasExpired(t *testing.T) {
	tr := found(newWorld(t), 1, 1)
	desk := tr.desks[0]
	maker := tr.dealer(desk)
	try.Value(maker.Offer(t.Context(), "q1", euros))
	try.Value(maker.Reprice(t.Context(), client.Quote{Offer: "q1", Life: 5 * time.Second}))
	tr.awaitEmptied(tr.tellers[0])
	tr.tellerWriters[0].Crash()

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	host := &teller.Host{Client: tr.connect(patient), Key: tr.tellers[0]}
	running.Go(func() { _ = host.Run(ctx) }) // a host that stops fails what waits for it
	tr.awaitHoldings(desk, maker, 1000, deposit)
}

func TestOffersThatHaveEndedCloseNoNewOffersID(t *testing.T) {
	tr, ctx, small := found(newWorld(t), 1, 1), t.Context(), euros
	small.Amount = 10
	maker := tr.dealer(tr.desks[0])
	try.OK(t, tr.tellerWriters[0].Close())
	for i := range slip.MaxDeskOffers {
		try.Value(maker.Offer(ctx, fmt.Sprint(i), small))
	}
	expect(t, made(maker.Offer(ctx, "one too many", small)), client.Refused)
	try.Value(maker.Reprice(ctx, client.Quote{Offer: "0", Life: time.Millisecond}))
	tr.eventually("its expiry", func() bool {
		return len(try.Value(maker.Offers(ctx, client.Hash{}, tr.desks[0].Address()))) < slip.MaxDeskOffers
	})
	expect(t, made(maker.Offer(ctx, "next", small)), client.InDoubt, client.ErrBusy)
	expect(t, made(maker.Offer(ctx, "1", small)), client.Saved)

	tr.runTeller(tr.tellers[0], client.WriterOptions{})
	tr.follow(maker)
	tr.eventually("the next offer", func() bool { return made(maker.Offer(ctx, "next", small)).Err == nil })
}

// recoverUntold replaces a desk's key while no teller can be told. On a starved machine a try may time out sooner.
func (w *world) recoverUntold(recovery client.RecoveryKey) (key client.Key) {
	w.t.Helper()
	c := w.connect(client.Options{Timeout: 5 * time.Second})
	w.eventually("a recovery whose offers may stand", func() bool {
		var err error
		key, err = c.Recover(w.t.Context(), recovery)
		if err == nil {
			w.t.Fatal("the recovery is saved, though no teller can be told")
		}
		return errors.Is(err, client.ErrOffersMayStand) && errors.Is(err, client.ErrInDoubt)
	})
	return key
}
