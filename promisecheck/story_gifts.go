package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

const giftAmount = 5

// A gift is a payment to a new key, which its payer recalls while that key may try to spend it.
type gift struct {
	span               // of the payment, during which a teller's host was killed
	ByDesk             bool
	Paid               [2]string // the outcomes of two tries at once
	Recalled, Spent    string
	Payee, Payer, Desk uint64 // the balances afterwards; the second is the wallet's, whoever paid
}

// balancesAfter returns what the wallet and the desk must hold after some gifts.
func balancesAfter(gifts []gift) (wallet, desk uint64) {
	wallet, desk = plenty, plenty
	for _, g := range gifts {
		if g.Spent == saved {
			desk += giftAmount
		}
		switch {
		case g.Recalled == saved:
		case g.ByDesk:
			desk -= giftAmount
		default:
			wallet -= giftAmount
		}
	}
	return wallet, desk
}

// A counter is a firm whose tellers run as the program runs them, on two hosts.
type counter struct {
	*firm
	terminal *terminal
	hosts    [2]*exec.Cmd
	desk     *client.Writer
	wallet   client.Key
}

// giveAndRecall kills one of the tellers' hosts during each gift, and starts it again only afterwards. So each gift needs a standby.
func (r *run) giveAndRecall(ctx, load context.Context) error {
	c := &counter{firm: &firm{run: r, ctx: ctx, founders: []client.Key{client.GenerateKey()}}, terminal: &terminal{run: r, dir: r.newFolder()}}
	if err := c.found(); err != nil {
		return err
	}
	defer c.close()
	for host := range c.hosts {
		c.startHost(host)
		defer c.killHost(host)
	}
	c.desk = c.fund(2*plenty, c.founders[0])[0]
	c.wallet, _ = c.hire(c.desk, plenty)
	c.follow(c.desk)
	for round := 0; load.Err() == nil && c.err == nil; round++ {
		c.give(round)
		c.startHost(round % 2)
	}
	return c.err
}

func (c *counter) found() error {
	path := c.terminal.path
	err := errors.Join(os.MkdirAll(c.terminal.dir, 0o700), client.SaveKey(path("key"), c.founders[0]), c.terminal.script(c.ctx,
		[]string{"account", "card", "--role", "desk", "--name", "desk", "--key", path("key"), "--out", path("desk.card")},
		[]string{"account", "card", "--role", "teller", "--name", "tellers", "--key", path("tellers"), "--count", "2", "--out", path("tellers.card")},
		[]string{"account", "found", "--name", "promisecheck", "--claim-period", "1s", "--out", path("account"), path("desk.card"), path("tellers.card")},
	))
	if err == nil {
		c.account = must(client.LoadAccount(path("account")))
		c.client = c.dialTrusting(c.account)
		for _, key := range must(filepath.Glob(path("tellers/*.key"))) {
			c.byHand.Store(key, c.terminal)
		}
	}
	return err
}

func (c *counter) startHost(host int) {
	t := c.terminal
	c.hosts[host] = t.command("teller", "run", "--account", t.path("account"), "--key", t.path("tellers"), "--state", t.path([]string{"first", "second"}[host]))
	c.err = errors.Join(c.err, c.hosts[host].Start())
}

func (c *counter) killHost(host int) {
	if cmd := c.hosts[host]; cmd.Process != nil {
		_ = cmd.Process.Kill() // it fails only if the host has ended
		_ = cmd.Wait()
	}
}

// visit makes a write until it has an outcome, each try from the key alone.
func (c *counter) visit(key client.Key, write func(*client.Writer) (client.Result, error)) string {
	return decide(c.ctx, func() (client.Result, error) {
		if key.Address() == c.founders[0].Address() {
			return write(c.desk)
		}
		w := c.openWriter(c.client, key, client.WriterOptions{})
		defer w.Crash()
		return write(w)
	}).Outcome.String()
}

// paying returns a write that pays under one drawn id, and that id.
func (c *counter) paying(from, to client.Key) (func(*client.Writer) (client.Result, error), string) {
	payment, id := client.Payment{To: to.Address(), Asset: asset, Amount: giftAmount}, ""
	c.visit(from, func(w *client.Writer) (client.Result, error) {
		id = w.NewID(payment)
		return client.Result{Outcome: client.Saved}, nil
	})
	return func(w *client.Writer) (client.Result, error) { return w.Pay(c.ctx, id, payment) }, id
}

func (c *counter) give(round int) {
	g, payer, payee := gift{span: span{Start: now()}, ByDesk: round%3 == 2}, c.wallet, client.GenerateKey()
	if g.ByDesk {
		payer = c.founders[0]
	}
	var all sync.WaitGroup
	pay, id := c.paying(payer, payee)
	for try := range g.Paid {
		all.Go(func() { g.Paid[try] = c.visit(payer, pay) })
	}
	rest(c.ctx, rand.N(20*time.Millisecond))
	c.killHost(round % 2)
	all.Wait()
	g.End = now()

	rest(c.ctx, time.Second) // the period for claiming
	if round%4 != 0 {
		spend, _ := c.paying(payee, c.founders[0])
		all.Go(func() {
			rest(c.ctx, rand.N(400*time.Millisecond)) // so that the two meet at different steps
			g.Spent = c.visit(payee, spend)
		})
	}
	g.Recalled = c.visit(payer, func(w *client.Writer) (client.Result, error) {
		result, err := w.Recall(c.ctx, id)
		if err != nil && !errors.Is(err, client.ErrClaimed) { // it came too early
			result.Outcome = client.InDoubt
		}
		return result, err
	})
	all.Wait()

	c.do("find the money after a gift", func() error {
		for balance, key := range map[*uint64]client.Key{&g.Payee: payee, &g.Payer: c.wallet, &g.Desk: c.founders[0]} {
			state, err := c.client.Balance(c.ctx, key)
			if err != nil {
				return err
			}
			*balance = state.Balances.Of(asset).Lo
		}
		var err error
		giftsEndInOnePlace(&facts{record: &record{Gifts: append(c.Gifts, g)}}, func(string, ...any) { err = errors.New("the books do not balance") })
		return err
	})
	add(c.record, &c.Gifts, g)
}
