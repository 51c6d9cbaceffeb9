//go:build ignore

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

// A writer is one opening of a key's Writer on one of its machines.
type writer struct {
	*Load
	Party
	chain  *client.Writer
	client *client.Client
	life   int
}

type payment struct {
	id string
	client.Payment
}

func (l *Load) open(p Party, machine int) *writer {
	w := &writer{Load: l, Party: p, client: l.dial(anyOperator), life: int(l.serial.Add(1))}
	options := client.WriterOptions{
		State:    fmt.Sprintf("%s/state/%s-%d", l.Dir, p.name, machine),
		OnSign:   func(e *client.Event) { w.saw(kindSign, e) },
		OnCommit: func(e *client.Event) { w.saw(kindCommit, e) },
	}
	if l.account.Index(p.key.Address()) >= 0 {
		options.Account, options.Credit = l.account, &client.Policy{Senders: []client.Address{l.bank.key.Address()}}
	}
	w.chain = value(w.client.OpenWriter(background, p.key, options))
	return w
}

func (w *writer) close(crash bool) {
	if crash {
		w.chain.Crash()
	} else {
		_ = w.chain.Close()
	}
	w.client.Close()
}

func (w *writer) call(kind string) Entry {
	e := w.begin(kind, w.Party, anyOperator)
	e.Writer = w.life
	return e
}

func (w *writer) saw(kind string, event *client.Event) {
	e := w.call(kind)
	e.Number, e.Hash, e.Amount, e.Flag = event.Number, short(event.Hash), event.Balances.Of(asset).Lo, event.Rebuilt
	if kind == kindSign {
		for _, n := range event.Received {
			e.Consumed = append(e.Consumed, Item{Note: short(n.ID), Amount: n.Amount, Direct: n.Direct(), Credited: n.Discarded == "", Relayed: n.PassedOn(), Why: n.Discarded})
		}
		for _, out := range event.Paid {
			if len(out.Parts) == 0 {
				e.Paid = append(e.Paid, Item{Note: short(out.NoteID), To: w.names[out.To], ID: out.ID, Amount: out.Amount})
			}
			for _, part := range out.Parts {
				e.Paid = append(e.Paid, Item{Note: short(part.NoteID), To: w.names[part.Via], ID: out.ID, Amount: part.Amount})
			}
		}
		for _, out := range event.Relayed {
			e.Paid = append(e.Paid, Item{Note: short(out.NoteID), To: w.names[out.To], Amount: out.Amount, Relayed: true})
		}
	}
	w.add(e)
}

func (w *writer) claim() error {
	e := w.call(kindClaim)
	err := w.chain.Claim(background)
	w.finish(e, err)
	return err
}

func (w *writer) receive() error {
	e := w.call(kindReceive)
	err := w.chain.Receive(background)
	w.finish(e, err)
	return err
}

// pay returns the payment if it is in doubt.
func (w *writer) pay(p *payment) *payment {
	e := w.call(kindPay)
	e.ID, e.To, e.Amount = p.id, w.names[p.To], p.Amount
	r, _ := w.chain.Pay(background, p.id, p.Payment)
	w.settle(e, r)
	if r.Outcome == client.InDoubt {
		return p
	}
	return nil
}

func (l *Load) newPayment(from Party, most uint64) *payment {
	to := from
	for to.name == from.name {
		to = one(one([][]Party{l.desks, l.wallets}))
	}
	id := fmt.Sprint("pay-", l.serial.Add(1))
	if rand.IntN(3) == 0 {
		id = client.NewPayID()
	}
	return &payment{id, client.Payment{To: to.key.Address(), Asset: asset, Amount: 1 + rand.Uint64N(most)}}
}

// fund gives each desk its first deposit.
func (l *Load) fund() {
	inParallel(l.desks, func(desk Party) {
		w := l.open(desk, 0)
		defer w.close(false)
		must(w.claim())
		note := value(client.Seal(l.network, l.bank.key, client.Payment{To: desk.key.Address(), Asset: asset, Amount: deposit}))
		e := Entry{Kind: kindSend, Start: l.now(), Via: anyOperator, To: desk.name, Note: short(note.ID), Amount: deposit}
		l.settle(e, w.client.SendNotes(background, note)[0])
		must(w.receive())
	})
}

// runDesk keeps a desk going. By its number, it runs steadily, consumes only in bursts, crashes, or has a twin take over.
func (l *Load) runDesk(ctx context.Context, desk Party, number int) {
	again := make(chan *payment, 4096) // what is in doubt, and some that is saved, for any of its writers to repeat
	switch number % 4 {
	case 0, 1:
		for ctx.Err() == nil {
			l.serve(ctx, l.open(desk, 0), again, number%4 == 0, false)
		}
	case 2:
		for rest(ctx, 300*time.Millisecond) {
			shift, end := context.WithTimeout(ctx, rand.N(12*time.Second))
			l.serve(shift, l.open(desk, 0), again, true, true)
			end()
		}
	case 3:
		for machine := range 2 {
			l.running.Go(func() {
				for rest(ctx, 4*time.Second) {
					l.serve(ctx, l.open(desk, machine), again, true, false)
				}
			})
		}
	}
}

// serve consumes and pays until ctx ends or the writer stops.
func (l *Load) serve(ctx context.Context, w *writer, again chan *payment, follow, crash bool) {
	var calls sync.WaitGroup
	defer calls.Wait()
	defer w.close(crash)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if w.claim() != nil {
		rest(ctx, 200*time.Millisecond)
		return
	}
	calls.Go(func() {
		if follow {
			_ = w.chain.Follow(ctx)
		}
		for !follow && rest(ctx, 3*time.Second) {
			_ = w.receive()
		}
	})
	for w.chain.Err() == nil && rest(ctx, 50*time.Millisecond) {
		batch := []*payment{l.newPayment(w.Party, 50)}
		for range min(len(again), 4) {
			select {
			case p := <-again:
				batch = append(batch, p)
			default:
			}
		}
		for _, p := range batch {
			calls.Go(func() {
				if w.pay(p) != nil || rand.IntN(10) == 0 {
					select {
					case again <- p:
					default:
					}
				}
			})
		}
	}
}

// useWallet collects and pays once, as a command would. It returns a payment to repeat.
func (l *Load) useWallet(number, device int, open *payment) *payment {
	wallet := l.wallets[number]
	w := l.open(wallet, device)
	defer w.close(rand.IntN(5) == 0)
	if rand.IntN(2) == 0 {
		_ = w.receive()
	}
	if open == nil {
		open = l.newPayment(wallet, 80)
		if number%4 == 0 && rand.IntN(2) == 0 { // both devices make the same payment
			turn := int(l.now() / (3 * time.Second))
			open = &payment{fmt.Sprint("shared-", turn), client.Payment{To: l.desks[turn%len(l.desks)].key.Address(), Asset: asset, Amount: 7}}
		}
	}
	return w.pay(open)
}
