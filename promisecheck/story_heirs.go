package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	estate   = 1000 // the bank deposits this much at the desk that leaves, and as much at the shop
	wages    = 400  // the leaver pays it to a wallet
	purchase = 50   // the wallet spends this much at a time
)

// A succession is what was left after a desk had handed over and gone, while another paid it and its wages were spent.
type succession struct {
	span
	Desks, Wallet uint64 // the balances of the two desks that stayed, and of the wallet
	Declined      int    // the notes that a stranger got for its one deposit
}

func (s succession) moneyIsWhole() bool { return s.Desks == 2*estate && s.Wallet == 0 }

// newFirm makes a firm whose client trusts its account, and starts its tellers. Close it afterwards.
func (r *run) newFirm(ctx context.Context, desks, tellers int, banks ...client.Address) *firm {
	f := &firm{run: r, ctx: ctx}
	f.account, f.founders = r.newAccount(desks, banks...)
	keys := addTellers(f.account, tellers)
	f.client = r.dialTrusting(f.account)
	for _, key := range keys {
		f.writers = append(f.writers, r.runTeller(ctx, f.client, f.account, key))
	}
	return f
}

func (f *firm) close() {
	for _, w := range f.writers {
		f.discard(w)
	}
	f.client.Close()
}

// follow has a writer consume until stop is called.
func (f *firm) follow(w *client.Writer) (stop func()) {
	ctx, stop := context.WithCancel(f.ctx)
	go func() { _ = w.Follow(ctx) }() // if it ends early, notes do not arrive
	return stop
}

// fund has a new bank deposit at each of some founders, and returns their writers.
func (f *firm) fund(amount uint64, keys ...client.Key) (writers []*client.Writer) {
	bank := client.GenerateKey()
	deposits := must(f.client.OpenOutbox(f.ctx, bank, ""))
	defer func() { _ = deposits.Close() }() // it is in memory
	for _, key := range keys {
		w := f.open(key, client.WriterOptions{State: f.newFolder(), Credit: &client.Policy{Senders: []client.Address{bank.Address()}}})
		f.transfer(deposits.Send, w, key, amount)
		writers = append(writers, w)
	}
	return writers
}

// hire pays a new wallet from a desk, and has it collect that.
func (f *firm) hire(desk *client.Writer, amount uint64) (client.Key, *client.Writer) {
	key := client.GenerateKey()
	w := must(f.client.OpenWriter(f.ctx, key, client.WriterOptions{}))
	f.writers = append(f.writers, w)
	f.send(desk.Pay, key, amount)
	f.do("collect the wages", func() error {
		got, err := w.Collect(f.ctx)
		if err == nil && !got.Balances.Of(asset).Equals64(amount) {
			err = errors.New("they are on their way")
		}
		return err
	})
	return key, w
}

func (r *run) followSuccessions(ctx, load context.Context) error {
	for load.Err() == nil {
		f := r.newFirm(ctx, 3, 1)
		seen := f.followSuccession()
		f.close()
		add(r.record, &r.Successions, seen)
		if f.err != nil {
			return f.err
		}
		rest(load, time.Second)
	}
	return nil
}

func (f *firm) followSuccession() (seen succession) {
	seen.Start = now()
	heirKey, shopKey, leaverKey := f.founders[0], f.founders[1], f.founders[2]
	funded := f.fund(estate, shopKey, leaverKey)
	shop, leaver, heir := funded[0], funded[1], f.open(heirKey, client.WriterOptions{})
	walletKey, wallet := f.hire(leaver, wages)
	stranger := client.GenerateKey()
	deposits := must(f.client.OpenOutbox(f.ctx, stranger, ""))
	defer func() { _ = deposits.Close() }() // it is in memory
	f.transfer(deposits.Send, shop, shopKey, 1)
	for _, w := range []*client.Writer{heir, shop, wallet} {
		f.follow(w)
	}
	stopLeaver := f.follow(leaver)

	// Whatever comes back to the wallet it spends again, so all its wages must reach the shop.
	shopping, stopShopping := context.WithCancel(f.ctx)
	supplying, stopSupplying := context.WithCancel(f.ctx)
	var shopper, supplier sync.WaitGroup
	shopper.Go(func() { every(shopping, 100*time.Millisecond, func() { f.spend(wallet, shopKey, purchase) }) })
	supplier.Go(func() { every(supplying, 50*time.Millisecond, func() { f.spend(shop, leaverKey, 1) }) })
	rest(f.ctx, rand.N(500*time.Millisecond))
	stopLeaver()
	f.leave(leaver, leaverKey, heirKey)
	stopSupplying()
	supplier.Wait()
	f.spend(shop, leaverKey, 1)

	f.do("find all the money after a hand-over", func() error {
		var err error
		seen.Declined, err = f.waiting(stranger)
		var balances [3]uint64
		for i, key := range []client.Key{heirKey, shopKey, walletKey} {
			state, readErr := f.client.Balance(f.ctx, key)
			balances[i], err = state.Balances.Of(asset).Lo, errors.Join(err, readErr)
		}
		seen.Desks, seen.Wallet = balances[0]+balances[1], balances[2]
		if err == nil && (!seen.moneyIsWhole() || seen.Declined == 0) {
			err = fmt.Errorf("the heir, the shop and the wallet hold %v, and %d deposits came back", balances, seen.Declined)
		}
		return err
	})
	stopShopping()
	shopper.Wait()
	f.audit()
	seen.End = now()
	return seen
}

// spend tries to pay. Any outcome will do, since the books must balance after each.
func (f *firm) spend(w *client.Writer, to client.Key, amount uint64) {
	id := client.NewPayID()
	decide(f.ctx, func() (client.Result, error) {
		return w.Pay(f.ctx, id, client.Payment{To: to.Address(), Asset: asset, Amount: amount})
	})
}

// leave follows docs/treasury.md. It never agrees to abandon anything.
func (f *firm) leave(w *client.Writer, key, heir client.Key) {
	proposal := f.account.Propose()
	proposal.Roster.Threshold, proposal.Roster.Left = 2, []client.Address{key.Address()}
	var approvals []client.Approval
	for _, founder := range f.founders {
		approvals = append(approvals, proposal.Sign(f.network, founder))
	}
	f.do("hand over", func() error { return w.HandOver(f.ctx, heir.Address()) })
	f.do("leave", func() error {
		_, err := f.client.Amend(f.ctx, key, proposal, approvals)
		if err != nil && !errors.Is(err, client.ErrStranded) {
			_, err = f.client.Amend(f.ctx, heir, proposal, approvals)
		}
		return err
	})
}

func (f *firm) waiting(key client.Key) (count int, err error) {
	for _, err := range f.client.Inbox(f.ctx, key) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}
