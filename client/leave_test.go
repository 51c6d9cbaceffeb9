package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/testnet/try"
)

// storm freezes and restarts operators, majorities too, and has a rival take a desk's chain, until ctx ends. All then run.
func (w *world) storm(ctx context.Context, c *client.Client, desk client.Key) {
	for ctx.Err() == nil {
		victims := rand.Perm(5)[:1+rand.IntN(4)]
		harm, mend := w.Freeze, w.Thaw
		if rand.IntN(3) == 0 {
			harm, mend = w.Stop, w.Restart
		}
		harm(victims...)
		pause.For(ctx, rand.N(time.Second))
		mend(victims...)
		if rival, err := c.OpenWriter(ctx, desk, client.WriterOptions{}); err == nil {
			_ = rival.Claim(ctx) // it matters only that this sometimes succeeds
			rival.Crash()
		}
		pause.For(ctx, rand.N(100*time.Millisecond))
	}
}

// Each step may be cut short anywhere, and is repeated as its comment says.
func TestADeskLeavesThroughOutagesAndTakeovers(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
	leaver, heir, ctx := tr.desks[0], tr.desks[1], t.Context()
	tr.pay(leaver, usd(wallet, 40))
	p := tr.account.Propose()
	p.Roster.Threshold, p.Roster.Left = 1, []client.Address{leaver.Address()}
	approvals := tr.approve(p, tr.desks...)
	tr.follow(tr.open(tr.client, heir, client.WriterOptions{}))
	leave := func(c *client.Client) error {
		_, err := c.Amend(ctx, leaver, p, approvals)
		if errors.Is(err, client.ErrStranded) {
			writer := try.Value(c.OpenWriter(ctx, leaver, client.WriterOptions{}))
			defer writer.Crash()
			return errors.Join(err, writer.HandOver(ctx, heir.Address()))
		}
		if err != nil {
			_, err = c.Amend(ctx, heir, p, approvals)
		}
		return err
	}

	impatient := tr.connect(hasty)
	stormy, calm := context.WithTimeout(ctx, 4*time.Second)
	defer calm()
	over := make(chan struct{})
	go func() {
		tr.storm(stormy, impatient, leaver)
		close(over)
	}()
	for stormy.Err() == nil && leave(impatient) != nil {
		pause.For(stormy, 10*time.Millisecond)
	}
	calm()
	<-over
	tr.eventually("it has left", func() bool { return leave(tr.client) == nil })
	tr.expectBalance(heir, 2*deposit-40)
	tr.receive(wallet, 1)
	tr.pay(wallet, usd(heir, 40))
	tr.eventually("the wallet has paid the heir", func() bool {
		return try.Value(tr.client.Balance(ctx, heir)).Balances.Of("USD").Equals64(2 * deposit)
	})
}
