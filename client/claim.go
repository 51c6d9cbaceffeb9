package client

import (
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/wire"
)

// Claim fences any earlier writer, catches up with the chain, and returns once
// the binding, the policy and any transitions left by a crash are settled.
func (w *Writer) Claim(ctx context.Context) error {
	var target *uint64
	return w.await(ctx, func() bool {
		w.urgePolicy()
		pipeline := w.core.Pipeline()
		_, storing := w.core.Storing()
		if !w.core.Writable() || w.mustWrite(w.core.Now) || target == nil && storing {
			return false
		}
		if target == nil {
			target = &w.tip().Number
		}
		return len(pipeline) == 0 && !storing || len(pipeline) > 0 && pipeline[0].Signed.Number > *target
	})
}

func (w *Writer) mustBind() bool { return w.account.Load() != nil && w.tip().Number == 0 }

// passing reports whether an error is an outage, which trying again may outlast.
func passing(err error) bool { return errors.Is(err, link.ErrTimeout) }

// Read implements writer.Host.
func (w host) Read(c *writer.CatchUp) {
	go func() {
		err := w.catchUp(c)
		w.Later(func() { w.core.CaughtUp(err) })
	}()
}

// catchUp reads what the writer does not know of its chain. It runs outside the loop.
func (w *Writer) catchUp(c *writer.CatchUp) (err error) {
	if !c.Foreign {
		w.glanceAtAccount(c.Account)
		return nil
	}
	if c.From <= c.To {
		for page, err := range w.client.walk(w.life, w.key, wire.ReadChain{Partition: w.key.Address(), From: c.From}, c.To) {
			if err != nil {
				return err
			}
			c.Headers = append(c.Headers, page.Stretch.Headers...)
		}
	}
	c.Found, err = w.takeOver(w.State().Number, c.Head, c.Account)
	return err
}

// Rebuild implements writer.Host.
func (w host) Rebuild(c *writer.CatchUp, refusals []*writer.Payment) error {
	return w.adoptRecovered(c.Found.(*recovered), w.takeUnstored(refusals))
}

// Claimed implements writer.Host.
func (w host) Claimed(c *writer.CatchUp, unchanged bool) {
	if !unchanged { // or a stream of overdrafts would keep out the notes that fund them
		w.restartIntake()
	}
	w.bind(c.Account)
	w.checkRecovery()
	w.reviewDuties()
	w.watch() // now, because an overdraft may have the writer give the claim up again at once
}

func accountID(net *Network, account *Account) Hash {
	if account == nil {
		return Hash{}
	}
	return account.ID(net)
}

func (w *Writer) bind(bound *Account) {
	wanted, tip, pipeline := w.options.Account, w.tip(), w.core.Pipeline()
	switch {
	case tip.Number == 0:
		bound = wanted
	case len(pipeline) > 0 && pipeline[0].Signed.Number == 1:
		bound = pipeline[0].Signed.Binding
	}
	for _, t := range pipeline {
		bound = bound.Newer(t.Signed.Binding)
	}
	w.account.Store(bound.Newer(w.account.Load()))
	if bound != nil {
		w.following.Do(func() { go w.followAccount() })
	}
	if bound == nil && w.options.KeepUnhandled {
		w.core.Stop(errKeepNeedsAccount)
	}
	if wanted != nil && tip.Number > 0 && tip.Account != wanted.ID(w.client.net) {
		w.core.Stop(invalid(fmt.Errorf("the partition's chain began outside account %q, and cannot join it: use a new key", wanted.Name)))
	}
}
