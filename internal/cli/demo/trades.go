package demo

import (
	"context"
	"fmt"
	"time"

	"noterelay.example/noterelay/client"
)

// euros is the payroll desk's offer, of all that the bank has given it.
var euros = client.Offer{Asset: "EUR", Amount: deposit, For: asset, Want: deposit * 108 / 100, Life: client.MaxOfferLife}

func (m *market) makeOffer() error {
	if err := m.deposit(m.bank, m.keys[payroll], euros.Asset); err != nil {
		return err
	}
	if err := m.desks[payroll].Receive(m.ctx); err != nil {
		return err
	}
	made, err := m.desks[payroll].Offer(m.ctx, "euros", euros)
	m.offer = made.Link
	return err
}

// take has a wallet buy euros, and returns how many. The book must have been offered it.
func (m *market) take(taker wallet, dollars uint64, due time.Time) (uint64, error) {
	take := client.Take{Offer: m.offer, Amount: dollars}
	traded, err := taker.Take(m.ctx, taker.NewTakeID(take), take)
	m.book.answered(traded.Result, due)
	return traded.Got, err
}

// showTrade has a wallet look at the stopped desk's price, and buy at it.
func (s *show) showTrade(ctx context.Context) error {
	const dollars = 2700
	taker := s.wallets[0]
	if err := await(ctx, "a wallet sees the offer", func() (bool, error) {
		links, err := taker.Offers(ctx, client.Hash{}, s.offer.Maker)
		return len(links) > 0, err
	}); err != nil {
		return err
	}
	s.book.offer(1)
	began := time.Now()
	got, err := s.take(taker, dollars, began)
	if err != nil {
		return fmt.Errorf("trade while the maker is stopped: %w", err)
	}
	s.say("The stopped desk has left an offer of euros. After %d ms the wallet has traded %d USD cents for %d EUR cents, both in one step.", time.Since(began).Milliseconds(), dollars, got)
	return nil
}

// checkTrades compares what the desk has given with what the wallets' accounts hold.
func (s *show) checkTrades(ctx context.Context, total totals) error {
	var held uint64
	for _, w := range s.wallets {
		state, err := s.traders.Balance(ctx, w.key)
		if err != nil {
			return err
		}
		held += state.Balances.Of(euros.Asset).Lo
	}
	if held != total.sold {
		return fmt.Errorf("desk %d has sold %d EUR cents, and wallets hold %d", payroll, total.sold, held)
	}
	s.say("  ok  %d trades have both legs: desk %d was paid for just the %d EUR cents that wallets hold", total.trades, payroll, held)
	return nil
}
