// Package demo shows the whole job on a throwaway network, and then checks it.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
)

const (
	victim     = 0 // the operator that is killed
	payroll    = 0 // the desk that stops; it is the busiest shop too, so that it comes back to a backlog
	actSeconds = 4
	patience   = 30 * time.Second // for any one step, on a slow machine
	startLimit = 2 * time.Minute  // for the many steps of the network's start, as in 'dev up'
)

// A Summary is what a demo that passed its checks did.
type Summary struct {
	Saved    int    `json:"saved"`
	Consumed int    `json:"consumed"`
	Refused  int    `json:"refused"`
	InDoubt  int    `json:"in_doubt"`
	Height   uint64 `json:"height"`
}

// Run plays the demo and narrates it to out. However it ends, it stops its nodes and removes its folder.
// With keep, a demo that passed its checks goes on until ctx ends.
func Run(ctx context.Context, out io.Writer, keep bool) (summary Summary, err error) {
	dir, err := os.MkdirTemp("", "noterelay-demo-")
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	shape := devnet.DefaultShape()
	shape.Disposable = true
	s := &show{out: out}
	s.say("Starting %d operators, each a process with its own disk, and a treasury of %d desks and %d tellers.", shape.Operators, shape.Desks, shape.Tellers)
	s.local, err = devnet.Create(ctx, dir, shape, devnet.Options{})
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, s.local.Close()) }()
	starting, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if err := s.local.Up(starting); err != nil {
		return summary, fmt.Errorf("start the network: %w", err)
	}
	s.market, err = openMarket(ctx, s.local)
	if err != nil {
		return summary, err
	}
	defer s.close()
	s.auditor, err = client.LoadKey(s.local.AuditorKeyFile())
	if err != nil {
		return summary, err
	}
	link, err := s.link(ctx)
	if err != nil {
		return summary, err
	}
	s.say("The live page, as the auditor sees it:\n%s", link)
	if err := s.trade(ctx); err != nil {
		return summary, err
	}
	summary, err = s.check(ctx)
	if err == nil && keep {
		err = s.keepGoing(ctx, link)
	}
	return summary, err
}

// A show is one run of the demo.
type show struct {
	*market
	out     io.Writer
	local   *devnet.Net
	auditor client.Key
	began   time.Time
}

func (s *show) say(text string, args ...any) { _, _ = fmt.Fprintf(s.out, text+"\n", args...) }

// trade plays three acts under steady traffic.
func (s *show) trade(ctx context.Context) error {
	for desk := range s.desks {
		if desk != payroll {
			s.goOnline(desk)
		}
	}
	if err := s.showPurchase(ctx); err != nil {
		return err
	}
	if err := s.showTrade(ctx); err != nil {
		return err
	}
	s.book.takeRecent() // the opening is no part of the figures
	defer s.startTraffic()()
	s.began = time.Now()
	for _, act := range []struct {
		title string
		start func() error
	}{
		{fmt.Sprintf("Desks pay wallets, which spend that at any desk or buy euros. One wallet has made its money up. Notes for desk %d wait.", payroll),
			func() error { return nil }},
		{fmt.Sprintf("Killing operator %d with SIGKILL. There is no election to wait for.", victim),
			func() error { return s.local.Kill(ctx, s.local.Operators(victim)...) }},
		{fmt.Sprintf("Desk %d comes back and consumes its backlog.", payroll),
			s.restartPayroll},
	} {
		s.say("\n%s", act.title)
		if err := act.start(); err != nil {
			return err
		}
		if err := s.showFigures(ctx); err != nil {
			return err
		}
	}
	return nil
}

// showPurchase stops the payroll desk, and has a wallet spend what that has paid it.
func (s *show) showPurchase(ctx context.Context) error {
	const shop, price = payroll + 1, 1250
	_, err := s.settle(ctx)
	if err := errors.Join(err, s.desks[payroll].Close()); err != nil {
		return err
	}
	s.say("\nDesk %d has paid %d wallets %d cents each, and is now stopped. The tellers keep that money.", payroll, wallets, wages)
	s.book.offer(1)
	began := time.Now()
	result, err := s.wallets[0].Pay(ctx, "", client.Payment{To: s.keys[shop].Address(), Asset: asset, Amount: price, Memo: []byte("a lamp")})
	if err != nil {
		return fmt.Errorf("buy while the paying desk is stopped: %w", err)
	}
	s.book.answered(result, began)
	s.say("A wallet buys from desk %d all the same. After %d ms its teller has paid %d cents, and says that %v are left.",
		shop, time.Since(began).Milliseconds(), price, result.Advice.Balances.Of(asset))
	return nil
}

// showFigures prints a line a second, for one act.
func (s *show) showFigures(ctx context.Context) error {
	const row = "  %4v  %6v  %7v  %8v  %8v  %8v  %7v  %11v"
	s.say(row, "time", "voting", "saved/s", "ack p50", "ack p99", "consumed", "waiting", "root height")
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	for range actSeconds {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-seconds.C:
		}
		recent, total := s.book.takeRecent(), s.book.totals()
		root, err := s.watcher.Root(ctx, s.auditor, s.account)
		if err != nil {
			return fmt.Errorf("read the treasury's root: %w", err)
		}
		s.say(row, time.Since(s.began).Round(time.Second), s.voters(ctx), recent.rate(), recent.percentile(50), recent.percentile(99),
			total.Consumed, total.waiting, root.Height())
	}
	return nil
}

func (s *show) voters(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 700*time.Millisecond) // within one line's second
	defer cancel()
	voting, operators := 0, s.watcher.Status(ctx).Operators
	for _, operator := range operators {
		if operator.Voting {
			voting++
		}
	}
	return fmt.Sprintf("%d of %d", voting, len(operators))
}
