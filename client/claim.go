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
	w.post(w.core.Claim)
	var target *uint64
	return w.await(ctx, func() bool {
		w.urgePolicy()
		pipeline := w.core.Pipeline()
		_, storing := w.core.Storing()
		if !w.core.Confirmed() || w.mustWrite(w.core.Now) || target == nil && storing {
			return false
		}
		if target == nil {
			target = &w.tip().Number
		}
		return len(pipeline) == 0 && !storing || len(pipeline) > 0 && pipeline[0].Signed.Number > *target
	})
}

// confirmed reports whether operators have shown that the writer knows the head, and otherwise has it claim the chain.
func (w *Writer) confirmed() bool {
	w.confirming.Do(func() { w.post(w.core.Claim) })
	return w.core.Confirmed()
}

// MayPresume implements writer.Host. A stale policy must not be chosen from, nor a stale chain be found unfit for a desk.
func (w host) MayPresume() bool {
	o, head := &w.options, w.tip()
	desk := o.Account != nil || o.Recovery != Address{} || o.KeepUnhandled || head.Account != Hash{}
	return !desk && o.ChoosePolicy == nil && w.book.register.Known() == head.Number
}

// Peek implements writer.Host.
func (w host) Peek(c *writer.CatchUp) {
	go func() {
		enough := w.peek(c)
		w.Later(func() { w.core.Peeked(enough) })
	}()
}

// peek reads a wallet's state in one call, and reports whether that was enough.
// If anything goes wrong, the claim that follows meets the same, and reports it.
func (w *Writer) peek(c *writer.CatchUp) (enough bool) {
	page, err := w.client.readChain(w.life, w.key, wire.ReadChain{Partition: w.key.Address(), From: wire.FromSnapshot, Changes: true}, 0)
	if err != nil || len(page.Changes) == 0 {
		return err == nil && page.Head == 0
	}
	e := w.client.headOfSnapshot(w.key, page)
	if e == nil {
		return false
	}
	first, head := page.Stretch.Headers[0].Number, &e.Header
	var l legacy
	w.book.reachFor(w.client.net, head)
	gap := w.book.register.SkipTo(first) < first-1 // Prepare has read a part meanwhile
	if gap || l.add(w.client.net, w.key, page, head.Number) != nil || w.book.inherit(&l) != nil {
		return false
	}
	c.Head, c.Foreign, c.Found = head.Number, true, &recovered{events: []*Event{e}}
	return true
}

// headOfSnapshot returns the last transition of a wallet's chain, or nil unless a page has all from its last snapshot on.
func (c *Client) headOfSnapshot(key Key, page *wire.History) *Event {
	if len(page.Changes) == 0 {
		return nil
	}
	last := len(page.Changes) - 1
	first, head := page.Stretch.Headers[0].Number, &page.Stretch.Headers[last]
	e, err := openHead(c.net, key, head, page.Changes[last])
	if err != nil || head.Number < page.Head || head.Account != (Hash{}) || first != max(e.snapshot, 1) {
		return nil
	}
	if e.replay(c.net, key, func(yield func(*wire.History, error) bool) { yield(page, nil) }, nil) != nil {
		return nil
	}
	return e
}

func (w *Writer) mustBind() bool { return w.account.Load() != nil && w.tip().Number == 0 }

// passing reports whether an error is an outage, which trying again may outlast.
func passing(err error) bool { return errors.Is(err, link.ErrTimeout) }

// Read implements writer.Host.
func (w host) Read(c *writer.CatchUp) {
	go func() {
		err := w.retraced.try(func() error { return w.catchUp(c) })
		w.Later(func() { w.core.CaughtUp(err) })
	}()
}

// catchUp reads what the writer does not know of its chain. It runs outside the loop.
func (w *Writer) catchUp(c *writer.CatchUp) error {
	if err := w.recheckFolder(w.life); err != nil {
		return err
	}
	if joining := w.options.Account; joining != nil && c.Head == 0 {
		if err := w.checkMayJoin(w.life, joining); err != nil {
			return err
		}
	}
	if !c.Foreign {
		w.glanceAtAccount(c.Account)
	} else if err := w.readForeign(c); err != nil {
		return err
	}
	if err := w.planConversion(c.Account, c.Head); err != nil {
		return err
	}
	return w.recallForgotten(c.Account)
}

// readForeign reads what other writers have written.
func (w *Writer) readForeign(c *writer.CatchUp) (err error) {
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
	w.stopIfAhead()
	if !unchanged { // or a stream of overdrafts would keep out the notes that fund them
		w.restartIntake()
	}
	w.bind(c.Account)
	w.rememberKeeping()
	if w.book.gap.opened.Load() {
		w.filling.Do(func() { go w.keepFillingGap() })
	}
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
	if (bound == nil || w.isTeller()) && w.options.KeepUnhandled {
		w.core.Stop(errKeepNeedsDesk)
	} else if w.isTeller() {
		w.keeper.TurnOff() // a thief of its key may have turned it on, and nobody moves a teller's bookmark
	}
	if wanted != nil && tip.Number > 0 && tip.Account != wanted.ID(w.client.net) {
		w.core.Stop(invalid(fmt.Errorf("the partition's chain began outside account %q, and cannot join it: use a new key", wanted.Name)))
	}
}
