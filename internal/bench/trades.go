package bench

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/format/slip"
)

// Each desk has one standing offer, of a second asset for the first. Its price moves within a band.
const (
	soldAsset = "EUR"
	stock     = 10 << 50 // more than a teller can sell its share of in any run
	cheapest  = 12 << 50 // for all of that
	dearest   = 13 << 50
)

// openOffers has each desk make its offer, and gives every load process the links. The wages follow them to the tellers.
func (r *run) openOffers(ctx context.Context) error {
	if r.Mix.WalletTakes == 0 {
		return nil
	}
	var mu sync.Mutex
	mine := map[int]string{}
	if err := r.eachDesk(ctx, func(ctx context.Context, d *desk) error {
		h := d.paying.Load()
		if h == nil {
			return fmt.Errorf("desk %d is not there to make its offer", d.number)
		}
		life := min(r.Duration.Duration()+time.Hour, client.MaxOfferLife)
		made, err := h.realWriter().Offer(ctx, "", client.Offer{Asset: soldAsset, Amount: stock, For: asset, Want: d.quote(), Life: life})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		mine[d.number] = made.Link.String()
		return nil
	}); err != nil {
		return err
	}
	parts, err := meet(ctx, r, "done with the offers", mine)
	if err != nil {
		return err
	}
	for _, theirs := range parts {
		maps.Copy(mine, theirs)
	}
	r.offers = make([]*client.OfferLink, r.Desks)
	for desk := range r.offers {
		r.offers[desk], err = client.ParseOfferLink(mine[desk])
		if err != nil {
			return fmt.Errorf("the offer of desk %d: %w", desk, err)
		}
	}
	return nil
}

// quote draws the desk's next price, and records it before any teller can have it.
func (d *desk) quote() (want uint64) {
	want = cheapest + rand.Uint64N(dearest-cheapest)
	d.run.record.Quotes.Add(history.Quote{Maker: history.PartyOf(d.key.Address()), Give: stock, Want: want, From: history.Now()})
	return want
}

// reprice changes the desk's price each second that it is there. The desks' turns are spread over the second.
func (d *desk) reprice(ctx context.Context) {
	r := d.run
	for at := workload.Seconds(d.number) / workload.Seconds(r.Desks); r.offers != nil && at < r.Duration && at.Reach(ctx, r.start); at++ {
		if h := d.paying.Load(); h != nil {
			_, err := h.realWriter().Reprice(ctx, client.Quote{Offer: r.offers[d.number].String(), Want: d.quote()})
			if d.paying.Load() == h {
				r.trouble.warn("reprice an offer", err)
			}
		}
	}
}

// takeOf returns a take that accepts any price in the band.
func (r *run) takeOf(desk int, amount uint64) *client.Take {
	least, _ := client.Price{Give: stock, Want: dearest}.Buys(amount)
	return &client.Take{Offer: r.offers[desk], Amount: amount, Least: least}
}

// trade is buy for an order that is a take. Its maker knows it by the Ref in its id.
func (r realPrograms) trade(ctx context.Context, s *session, o *order) verdict {
	var traded client.Traded
	writer, err := s.open(ctx)
	if err == nil {
		if o.id == "" {
			o.id = writer.NewTakeID(*o.take)
		}
		traded, err = writer.Take(ctx, o.id, *o.take)
	}
	traded.Err = err
	v := verdictOf(traded.Result)
	s.wallet.read(v.Advice)
	if o.id != "" {
		r.record.Takes.Add(history.Take{Payment: paymentOf(o.id), Least: o.take.Least, Got: traded.Got})
	}
	return v
}

// timeTrade takes a take's verdict. Its maker may be away, so it is in no figure of settling.
func (r *run) timeTrade(t *figures.Timing, v verdict) {
	took := figures.Purchase{Due: t.Due, Verdict: history.Never, Take: true}
	if v.Outcome == client.Saved {
		took.Verdict = v.known
	}
	t.Desk = -1
	r.sales.Add(sale{Purchase: took})
	r.time(t)
}

// recordLegs says what a teller's transition does to takers, and what a desk's takes in from fills.
func (r *run) recordLegs(e *client.Event) {
	if r.Mix.WalletTakes == 0 {
		return
	}
	step := stepOf(e)
	book := func(entry history.Entry, index int, take client.Ref, wallet client.Address, amount uint64) {
		r.record.Bookings.Add(history.Booking{Step: step, Entry: entry, Index: uint32(index), Ref: shortRef(take), Wallet: history.PartyOf(wallet), Amount: amount})
	}
	for i := range e.Relayed {
		if a, wallet := e.Relayed[i].Advice, e.Relayed[i].To; a != nil && !a.Repeat && a.Event == slip.Traded {
			book(history.Debited, i, a.Ref, wallet, a.Amount.Lo)
			book(history.Bought, i, a.Ref, wallet, a.Trade.Amount)
			book(history.Holds, i, a.Ref, wallet, a.Balances.Of(soldAsset).Lo)
		}
	}
	for i := range e.Received {
		if n := &e.Received[i]; n.Kind == client.KindFill && n.Discarded == "" {
			book(history.Credited, i, n.Trade.Ref, n.For.Partition, n.Amount)
			book(history.Sold, i, n.Trade.Ref, n.For.Partition, n.Trade.Amount)
		}
	}
}
