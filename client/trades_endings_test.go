package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// market returns a desk that offers euros, and the link by which another desk finds them.
func market(t *testing.T) (tr *treasury, maker *client.Writer, link *client.OfferLink) {
	tr = newTreasury(newWorld(t), 2)
	maker = tr.dealer(tr.desks[0])
	return tr, maker, try.Value(maker.Offer(t.Context(), "q1", euros)).Link
}

// sendsTakes has desk 1 send takes while no teller runs. The first will be filled, and the second refused.
func (tr *treasury) sendsTakes(link *client.OfferLink) map[string]client.Take {
	tr.t.Helper()
	for _, teller := range tr.tellerWriters {
		try.OK(tr.t, teller.Close())
	}
	takes := map[string]client.Take{"filled": {Offer: link, Amount: 100}, "refused": {Offer: link, Amount: 100, Least: 81}}
	taker := tr.open(tr.connect(client.Options{Timeout: 2 * time.Second}), tr.desks[1], client.WriterOptions{})
	for id, take := range takes {
		tr.eventually("the take to be sent", func() bool {
			return expect(tr.t, taken(taker.Take(tr.t.Context(), id, take)), client.InDoubt).Number > 0
		})
	}
	try.OK(tr.t, taker.Close())
	return takes
}

func (tr *treasury) restartTellers() {
	for _, teller := range tr.tellers {
		tr.runTeller(teller, client.WriterOptions{})
	}
}

func TestEveryReaderGivesADesksTakeItsTellersVerdict(t *testing.T) {
	tr, _, link := market(t)
	takes, ctx := tr.sendsTakes(link), t.Context()
	standby, outbox := tr.device(tr.desks[1]), tr.outbox(tr.client, tr.desks[1])
	try.OK(t, standby.Claim(ctx))
	read := func(id string) [2]client.Outcome {
		return [2]client.Outcome{try.Value(standby.Lookup(id)).Outcome, try.Value(outbox.Find(ctx, id)).Outcome}
	}
	if got := read("refused"); got != [2]client.Outcome{client.InDoubt, client.InDoubt} {
		t.Errorf("with no teller it is %v", got)
	}
	tr.restartTellers()
	want := map[string]client.Outcome{"filled": client.Saved, "refused": client.Refused}
	for range 2 { // while the answers wait, and once they are consumed
		for id, outcome := range want {
			tr.eventually("one outcome", func() bool { return read(id) == [2]client.Outcome{outcome, outcome} })
		}
		for id, outcome := range want {
			expect(t, taken(standby.Take(ctx, id, takes[id])), outcome)
		}
	}
}

func TestALeavingDeskReadsItsTakesVerdictWhereItWaits(t *testing.T) {
	tr, _, link := market(t)
	takes, ctx := tr.sendsTakes(link), t.Context()
	leaver := tr.device(tr.desks[1])
	try.OK(t, leaver.HandOver(ctx, tr.desks[0].Address()))
	tr.restartTellers()
	if traded := try.Value(leaver.Take(ctx, "filled", takes["filled"])); traded.Got != 80 {
		t.Errorf("the take comes to %+v", traded)
	}
	expect(t, taken(leaver.Take(ctx, "refused", takes["refused"])), client.Refused, client.ErrBelowLeast)
}

func TestADeskThatHasLeftSettlesItsDeals(t *testing.T) {
	tr, maker, link := market(t)
	key := tr.desks[1]
	take, ctx, leaver := client.Take{Offer: link, Amount: 100}, t.Context(), tr.device(key)
	try.Value(leaver.Take(ctx, "t1", take))
	try.OK(t, errors.Join(leaver.Close(), maker.Close()))
	tr.succeed(key, tr.desks[0])
	if traded := try.Value(tr.device(key).Take(ctx, "t1", take)); traded.Got != 80 {
		t.Errorf("the repeat comes to %+v", traded)
	}
	expect(t, taken(tr.device(key).Take(ctx, "t2", take)), client.Refused)
}

func TestADeskLeavesOnlyWithTheVerdictsOnItsTakes(t *testing.T) {
	tr, maker, link := market(t)
	try.OK(t, maker.Close())
	takes, ctx, key, heir := tr.sendsTakes(link), t.Context(), tr.desks[1], tr.desks[0]
	try.OK(t, tr.handOver(key, heir))
	tr.eventually("only the takes to keep the desk", func() bool {
		tr.receive(heir, 0)
		err := tr.client.CheckWoundUp(ctx, key)
		if err == nil {
			t.Fatal("the desk may leave")
		}
		return strings.Contains(err.Error(), "has no answer yet")
	})
	tr.restartTellers()
	tr.windUp(key, heir)
	tr.awaitHoldings(heir, tr.device(heir), 280, 2*deposit) // so the answers have gone there

	if traded := try.Value(tr.device(key).Take(ctx, "filled", takes["filled"])); traded.Got != 80 {
		t.Errorf("the take comes to %+v", traded)
	}
	expect(t, taken(tr.device(key).Take(ctx, "refused", takes["refused"])), client.Refused, client.ErrBelowLeast)
}

func TestADeskThatHasLeftSettlesItsCancels(t *testing.T) {
	tr, maker, link := market(t)
	key, ctx := tr.desks[0], t.Context()
	try.Value(maker.Pay(ctx, "rent", usd(client.GenerateKey(), 1)))
	try.OK(t, maker.Close())
	tr.succeed(key, tr.desks[1])
	for _, offer := range []string{"q1", link.String()} {
		try.Value(tr.device(key).Cancel(ctx, offer))
	}
	for _, id := range []string{"rent", "unused"} {
		done, _ := tr.device(key).Cancel(ctx, id)
		expect(t, done.Result, client.Refused, client.ErrNoOffer)
	}
}

func TestARecoveredDeskCancelsBeforeItSaysWhomItCredits(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	try.OK(t, tr.dealer(tr.desks[0]).Close())
	desk := tr.device(try.Value(tr.client.Recover(ctx, recoveryOf(tr.desks[0]))))
	try.Value(desk.Offer(ctx, "q1", euros))
	if done := try.Value(desk.Cancel(ctx, "q1")); done.Released != euros.Amount {
		t.Errorf("the cancel comes to %+v", done)
	}
}

func TestAnOfferThatHasEndedIsNeitherListedNorDatedAnew(t *testing.T) {
	tr, maker, link := market(t)
	ctx, taker := t.Context(), tr.device(tr.desks[1])
	whole := euros
	whole.Amount, whole.Want, whole.Taker = 80, 100, tr.desks[1].Address()
	first := try.Value(maker.Offer(ctx, "q2", whole))
	try.Value(taker.Take(ctx, "", client.Take{Offer: first.Link, Amount: 100}))
	tr.eventually("the maker, which consumes nothing, to list only its other offer", func() bool {
		open := try.Value(maker.Offers(ctx, client.Hash{}, link.Maker))
		return len(open) == 1 && open[0].Ref == link.Ref
	})
	tr.awaitHoldings(tr.desks[0], maker, 120, deposit+100)
	if again := try.Value(maker.Offer(ctx, "q2", whole)); *again.Link != *first.Link {
		t.Errorf("the offer had %+v, and its repeat has %+v", first.Link, again.Link)
	}
}
