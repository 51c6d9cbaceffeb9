package partition

import (
	"context"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// Claim fences any earlier writer, catches up with the chain, and returns once
// the binding, the policy and any transitions left by a crash are settled.
func (w *Writer) Claim(ctx context.Context) error {
	w.Post(w.Core.Claim)
	var target *uint64
	return w.Await(ctx, func() bool {
		w.urgePolicy()
		pipeline := w.Core.Pipeline()
		_, storing := w.Core.Storing()
		if !w.Core.Confirmed() || w.mustWrite(w.Core.Now) || target == nil && storing {
			return false
		}
		if target == nil {
			target = &w.Tip().Number
		}
		return len(pipeline) == 0 && !storing || len(pipeline) > 0 && pipeline[0].Signed.Number > *target
	})
}

// confirmed reports whether operators have shown that the writer knows the head, and otherwise has it claim the chain.
func (w *Writer) confirmed() bool {
	w.confirming.Do(func() { w.Post(w.Core.Claim) })
	return w.Core.Confirmed()
}

// MayPresume implements writer.Host. A stale policy must not be chosen from, nor a stale chain be found unfit for a desk.
func (w host) MayPresume() bool {
	o, head := &w.options, w.Tip()
	desk := o.Account != nil || o.Recovery != format.Address{} || o.KeepUnhandled || head.Account != format.Hash{}
	dated := head.Number == 0 || w.Client.KnowsTime() // a peek tells the time, as a claim does
	return !desk && dated && o.ChoosePolicy == nil && w.Book.Register.Known() == head.Number
}

// Peek implements writer.Host.
func (w host) Peek(c *writer.CatchUp) {
	go func() {
		enough := w.peek(c)
		w.Later(func() { w.Core.Peeked(enough) })
	}()
}

// peek reads a wallet's state in one call, and reports whether that was enough.
// If anything goes wrong, the claim that follows meets the same, and reports it.
func (w *Writer) peek(c *writer.CatchUp) (enough bool) {
	page, err := w.Client.ReadChain(w.Life, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: wire.FromSnapshot, Changes: true}, 0)
	if err != nil || len(page.Changes) == 0 {
		return err == nil && page.Head == 0
	}
	e := wallets.HeadOfSnapshot(w.Client, w.Key, page)
	if e == nil || api.ExtrasOf(e).Keep != nil { // a bank's unhandled notes are read under a claim
		return false
	}
	first, head := page.Stretch.Headers[0].Number, &e.Header
	var l history.ChainSummary
	w.Book.ReachFor(w.Client.Net, head)
	gap := w.Book.Register.SkipTo(first) < first-1 // Prepare has read a part meanwhile
	if gap || folder.Add(&l, w.Client.Net, w.Key, page, head.Number) != nil || w.Book.Inherit(&l) != nil {
		return false
	}
	c.Head, c.Foreign, c.Found = head.Number, true, &recovered{events: []*api.Event{e}}
	return true
}

func (w *Writer) mustBind() bool { return w.Account() != nil && w.Tip().Number == 0 }

// Read implements writer.Host.
func (w host) Read(c *writer.CatchUp) {
	mark, reconciling := w.Core.Recovered(), w.reconciling
	go func() {
		err := w.Reader.Try(func() error { return w.catchUp(c) })
		if err == nil && mark > 0 && !reconciling {
			err = w.answerAlone(c, mark)
		}
		w.Later(func() { w.Core.CaughtUp(err) })
	}()
}

// catchUp reads what the writer does not know of its chain. It runs outside the loop.
func (w *Writer) catchUp(c *writer.CatchUp) error {
	if err := w.Migrations.CheckFolder(w.Life); err != nil {
		return err
	}
	if joining := w.options.Account; joining != nil && c.Head == 0 {
		if err := w.checkMayJoin(w.Life, joining); err != nil {
			return err
		}
	}
	if !c.Foreign {
		w.glanceAtAccount(c.Account)
	} else if err := w.readForeign(c); err != nil {
		return err
	}
	if err := w.Migrations.Survey(c.Account, c.Head); err != nil {
		return err
	}
	return w.recallForgotten(c.Account)
}

// readForeign reads what other writers have written.
func (w *Writer) readForeign(c *writer.CatchUp) (err error) {
	if c.From <= c.To {
		for page, err := range w.Client.Walk(w.Life, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: c.From}, c.To) {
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
	w.stopIfUnreconciled()
	w.rememberKeeping()
	if w.Book.Gap.Opened.Load() {
		w.Filling.Do(func() { go w.keepFillingGap() })
	}
	w.checkRecovery()
	w.reviewDuties()
	w.watch() // now, because an overdraft may have the writer give the claim up again at once
}

func (w *Writer) bind(bound *format.Account) {
	wanted, tip, pipeline := w.options.Account, w.Tip(), w.Core.Pipeline()
	switch {
	case tip.Number == 0:
		bound = wanted
	case len(pipeline) > 0 && pipeline[0].Signed.Number == 1:
		bound = pipeline[0].Signed.Binding
	}
	for _, t := range pipeline {
		bound = bound.Newer(t.Signed.Binding)
	}
	w.account.Store(bound.Newer(w.Account()))
	if bound != nil {
		w.following.Do(func() { go w.followAccount() })
	}
	if bound != nil && w.options.Bank {
		w.Core.Stop(ErrNotBank)
	} else if (bound == nil || w.IsTeller()) && w.options.KeepUnhandled && !w.options.Bank {
		w.Core.Stop(errKeepNeedsDesk)
	} else if w.IsTeller() {
		w.keeper.TurnOff() // a thief of its key may have turned it on, and nobody moves a teller's bookmark
	}
	if wanted != nil && tip.Number > 0 && tip.Account != wanted.ID(w.Client.Net) {
		w.Core.Stop(api.Invalid(fmt.Errorf("the partition's chain began outside account %q, and cannot join it: use a new key", wanted.Name)))
	}
}

// askTimePause spaces out the tries of a writer whose question for the time fails at once.
const askTimePause = 100 * time.Millisecond

// KnowsTime implements writer.Host. A machine that has slept still holds its claim, but has the time at which it fell asleep.
func (w host) KnowsTime() bool {
	known := w.Client.KnowsTime()
	if !known && !w.askingTime {
		w.askingTime = true
		go func() {
			if w.Client.AwaitTime(w.Life) != nil {
				pause.For(w.Life, askTimePause)
			}
			w.Later(func() { w.askingTime = false })
		}()
	}
	return known
}
