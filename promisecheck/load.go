package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	desks   = 10
	vaults  = 4 // lone wallets that consume nothing until the drain
	wallets = 4
	asset   = "USD"
	tick    = 20 * time.Millisecond
)

// A run is one load on one network. Its keys are fresh, so runs can share a network.
type run struct {
	*record
	program     string
	networkFile string
	tokenFile   string
	network     *client.Network
	token       client.Token
	scratch     string
	account     *client.Account
	auditor     client.Key
	keys        []client.Key
	index       map[client.Address]int
	via         []*client.Client // each talks to one operator
	parties     []*party

	progress progress
	byHand   sync.Map // from the key file of each member that the program runs, to its terminal
	serial   atomic.Uint64
	folders  atomic.Uint64
	folderOf sync.Map       // from a writer to the folder that goes with it
	dumped   sync.Once      // the goroutines, when a story is stuck
	open     sync.WaitGroup // writes with no answer yet
	doubtful []func()       // each repeats a write that is in doubt
}

func newRun(program, networkFile, tokenFile, scratch string) (*run, error) {
	network, err := client.LoadNetwork(networkFile)
	if err != nil {
		return nil, err
	}
	token, err := client.LoadToken(tokenFile)
	if err != nil {
		return nil, err
	}
	network.Trusted = nil // a run has treasuries of its own
	r := &run{
		record: &record{
			Operators: len(network.Operators), Desks: desks, Vaults: vaults,
			Plain: []int{desks - 4, desks - 3}, Contested: []int{desks - 2, desks - 1}, EventLogs: map[int][]tag{},
		},
		program: program, networkFile: networkFile, tokenFile: tokenFile,
		network: network, token: token, scratch: scratch, auditor: client.GenerateKey(), index: map[client.Address]int{},
	}
	r.account, r.keys = r.newAccount(desks)
	for range vaults {
		vault := client.GenerateKey()
		r.keys, r.account.Banks = append(r.keys, vault), append(r.account.Banks, vault.Address())
	}
	for i, key := range r.keys {
		r.index[key.Address()] = i
		r.parties = append(r.parties, &party{run: r, number: i, client: r.dial()})
	}
	for desk := range desks {
		r.progress.reach(stream{sendsTo, desk}, 0)
		r.progress.reach(stream{paymentsFrom, desk}, 0)
	}
	for operator := range r.Operators {
		r.via = append(r.via, r.dial(operator))
	}
	return r, nil
}

// must is for calls that fail only on input that this program never gives.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// dial makes a client. No fault loses a write, so its writers go on by themselves after a recovery.
func (r *run) dial(via ...int) *client.Client {
	return must(client.New(r.network, r.token, client.Options{Via: via, ReconcileAlone: true}))
}

// dialTrusting makes a client whose wallets credit what an account's desks pay.
func (r *run) dialTrusting(account *client.Account) *client.Client {
	return must(client.New(r.trusting(account), r.token, client.Options{ReconcileAlone: true}))
}

func (r *run) trusting(account *client.Account) *client.Network {
	network := must(client.LoadNetwork(r.networkFile))
	network.Trusted = nil
	network.Trust(account.ID(network), account.Tellers.Addresses)
	return network
}

func (r *run) close() {
	for _, p := range r.parties {
		p.client.Close()
	}
	for _, c := range r.via {
		c.Close()
	}
}

// every calls do at an interval until ctx ends.
func every(ctx context.Context, interval time.Duration, do func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}

// offer calls do with the number of writes that have fallen due, until ctx ends.
func offer(ctx context.Context, rate float64, do func(due int)) {
	start, made := time.Now(), 0
	every(ctx, tick, func() {
		if due := int(time.Since(start).Seconds()*rate) - made; due > 0 {
			made += due
			do(due)
		}
	})
}

type loadOptions struct {
	noterelay string  // the program
	rate      float64 // notes a second
	hoard     float64 // further notes a second; 0 means as many as rate
	burst     int     // notes
}

// execute keeps the network under load while during runs and through a burst, and then drains it.
func (r *run) execute(ctx context.Context, o loadOptions, during func() error) error {
	defer r.close()
	for _, p := range r.parties[:desks] {
		if err := p.reopen().Claim(ctx); err != nil {
			return fmt.Errorf("found the account: %w", err)
		}
	}
	terminals := map[int]*terminal{}
	for _, who := range []int{aDesk, aFormerSender} {
		terminals[who] = &terminal{run: r, dir: r.newFolder()}
		defer terminals[who].stopDesk()
		if err := terminals[who].startDesk(ctx, who); err != nil {
			return fmt.Errorf("start %s: %w", crosserNames[who], err)
		}
	}
	load, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	hoard := r.newHoard()
	defer hoard.close()
	r.Load.Start = now()
	workers.Go(func() { hoard.grow(load, cmp.Or(o.hoard, o.rate)) })
	for range wallets {
		c, key := r.dial(), client.GenerateKey()
		defer c.Close()
		workers.Go(func() { offer(load, o.rate*0.7/wallets, func(due int) { r.send(c, key, due) }) })
	}
	for range regulars {
		workers.Go(func() { r.sendAsRegular(load) })
	}
	for _, p := range r.parties[:desks] {
		workers.Go(func() { p.trade(load, o.rate*0.3/desks) })
	}
	for operator := range r.Operators {
		workers.Go(func() { every(load, 200*time.Millisecond, func() { _, _ = r.readRoot(load, operator) }) })
		workers.Go(func() { every(load, time.Second, func() { r.browse(load, operator) }) })
	}
	workers.Go(func() { r.keepAuditing(load) })
	workers.Go(func() {
		every(load, time.Second, func() { r.readBalances(load, rand.IntN(r.Operators), rand.IntN(desks)) })
	})
	workers.Go(func() { every(load, time.Second, func() { r.repeatDoubtful(int(o.rate)) }) })
	workers.Go(func() { r.tell(ctx, load, "the market", r.runMarket) })
	workers.Go(func() { r.tell(ctx, load, "ids from two folders", r.shareIDs) })
	workers.Go(func() { r.tell(ctx, load, "ids of "+crosserNames[aWallet], r.crossWalletIDs) })
	for who, t := range terminals {
		workers.Go(func() { r.tell(ctx, load, "ids of "+crosserNames[who], t.crossDeskIDs(who)) })
	}
	workers.Go(func() { r.tell(ctx, load, "changes of members", r.followCareers) })
	workers.Go(func() { r.tell(ctx, load, "hand-overs", r.followSuccessions) })
	workers.Go(func() { r.tell(ctx, load, "a wallet's rivals", r.payAsRivals) })
	workers.Go(func() { r.tell(ctx, load, "gifts", r.giveAndRecall) })
	ring := func(ctx, load context.Context) error { return r.payInARing(ctx, load, 2+int(o.rate/100)) }
	workers.Go(func() { r.tell(ctx, load, "the ring of wallets", ring) })
	veteran := func(ctx, load context.Context) error { return r.serveAsVeteran(ctx, load, o.rate) }
	workers.Go(func() { r.tell(ctx, load, "the veteran", veteran) })
	err := during()
	endLoad := sync.OnceFunc(func() {
		r.Load.End = now()
		stop()
		workers.Wait()
	})
	if err == nil && o.burst > 0 {
		err = r.burst(ctx, o.burst, endLoad)
	}
	endLoad()
	r.drain(ctx)
	log.Print("drain: read the hoard")
	if err := hoard.count(ctx); err != nil {
		r.Unfinished = append(r.Unfinished, fmt.Sprint("read the hoard: ", err))
	}
	return err
}

// newItem draws a recipient. Vaults get few notes, since their inboxes are read again and again.
func (r *run) newItem(amount uint64) (item, client.Payment) {
	it := item{Serial: r.serial.Add(1), To: rand.IntN(desks), Amount: amount}
	if it.Serial < 100 || rand.IntN(100) == 0 {
		it.To = desks + rand.IntN(vaults)
	}
	return it, client.Payment{To: r.keys[it.To].Address(), Asset: asset, Amount: amount, Memo: strconv.AppendUint(nil, it.Serial, 10)}
}

// serialOf is 0, which no note has, for a memo that was changed.
func serialOf(memo []byte) uint64 {
	serial, _ := strconv.ParseUint(string(memo), 10, 64)
	return serial
}

// begin notes a write's start, and returns the function that records its answer.
func (r *run) begin(w write) func(client.Result) {
	w.Start = now()
	r.open.Add(1)
	return func(result client.Result) {
		w.End, w.Outcome, w.Number = now(), result.Outcome.String(), result.Number
		w.Lost = w.wasLost != nil && w.wasLost()
		if w.From != outside && result.Outcome == client.Saved {
			w.PaidAs = tagOf(result.NoteID)
		}
		if result.Err != nil {
			w.Killed = result.Outcome == client.InDoubt && errors.Is(result.Err, client.ErrClosed)
			w.Unreachable = errors.Is(result.Err, client.ErrUnreachable)
			w.Err = result.Err.Error()
		}
		if w.Outcome == saved && !w.Repeat && w.stream().desk < desks {
			r.progress.reach(w.stream(), w.Start)
		}
		add(r.record, &r.Writes, w)
		r.open.Done()
	}
}

func (r *run) send(c *client.Client, key client.Key, count int) {
	notes, items := make([]client.Note, count), make([]item, count)
	for i := range count {
		it, payment := r.newItem(100 + rand.Uint64N(100))
		notes[i] = must(client.Seal(r.network, key, payment))
		it.Note = tagOf(notes[i].ID)
		items[i] = it
	}
	r.post(c, notes, items, false)
}

func (r *run) post(c *client.Client, notes []client.Note, items []item, repeat bool) {
	answers := make([]func(client.Result), len(notes))
	for i, it := range items {
		answers[i] = r.begin(write{item: it, From: outside, Repeat: repeat})
	}
	post := c.Post
	if repeat {
		post = c.Repost
	}
	post(notes, func(i int, result client.Result) {
		defer answers[i](result)
		again := func(c *client.Client) { r.post(c, notes[i:i+1], items[i:i+1], true) }
		switch serial := items[i].Serial; result.Outcome {
		case client.Saved:
			if err := result.Receipt.Verify(r.network, notes[i].ID); err != nil {
				add(r.record, &r.BadReceipts, fmt.Sprintf("note %d: %v", serial, err))
			}
			if !repeat && serial%10 == 1 {
				r.later(func(operator int) { again(r.via[operator]) })
			}
			if !repeat && serial%50 == 2 {
				r.later(func(operator int) { r.readFate(operator, items[i], notes[i].ID) })
			}
		case client.InDoubt:
			// A quarter are abandoned, and may take effect or not.
			if serial%4 != 0 {
				add(r.record, &r.doubtful, func() { again(r.parties[items[i].To].client) })
			}
		}
	})
}

// later follows up a saved note at any one operator: at once, racing its
// consumption, or seconds after it.
func (r *run) later(do func(operator int)) {
	r.open.Add(1)
	time.AfterFunc(time.Duration(rand.IntN(2))*rand.N(5*time.Second), func() {
		defer r.open.Done()
		do(rand.IntN(r.Operators))
	})
}

// repeatDoubtful repeats up to limit writes, and returns how many.
func (r *run) repeatDoubtful(limit int) int {
	r.mu.Lock()
	count := min(limit, len(r.doubtful))
	batch := r.doubtful[:count]
	r.doubtful = r.doubtful[count:]
	r.mu.Unlock()
	for _, repeat := range batch {
		repeat()
	}
	return count
}
