//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	asset   = "USD"
	deposit = 1_000_000
)

var background = context.Background()

// A Party is a key with a name.
type Party struct {
	name string
	key  client.Key
}

// A Load is all the clients.
type Load struct {
	*Settings
	*Record
	network *client.Network
	token   client.Token
	account *client.Account
	names   map[client.Address]string
	via     [operators]*client.Client

	auditor, bank            Party
	desks, wallets, sleepers []Party // sleepers, one in each shard, never consume

	serial  atomic.Int64
	recent  [256]atomic.Pointer[client.Note] // saved notes for desks
	running sync.WaitGroup
}

func newLoad(s *Settings, record *Record, c *Cluster) *Load {
	l := &Load{Settings: s, Record: record, names: map[client.Address]string{}}
	command("", c.program, "token", "issue", "--config", c.byOperator[0][0].config(), "--out", c.dir+"/load.token", "--rate", "1000000")
	l.network, l.token = value(client.LoadNetwork(c.dir+"/network.toml")), value(client.LoadToken(c.dir+"/load.token"))
	l.account = value(client.LoadAccount(c.dir + "/treasury.toml"))
	l.auditor, l.bank = l.party("auditor", value(client.LoadKey(c.dir+"/auditor.key"))), l.party("bank", client.GenerateKey())
	for i := range s.Desks {
		l.desks = append(l.desks, l.party(fmt.Sprint("desk-", i), value(client.LoadKey(fmt.Sprintf("%s/desks/%d.key", c.dir, i)))))
	}
	for i := range s.Wallets {
		l.wallets = append(l.wallets, l.party(fmt.Sprint("wallet-", i), client.GenerateKey()))
	}
	for taken := map[int]bool{}; len(taken) < s.Shards; {
		if key := client.GenerateKey(); !taken[l.shardOf(key.Address())] {
			taken[l.shardOf(key.Address())] = true
			l.sleepers = append(l.sleepers, l.party(fmt.Sprint("sleeper-", l.shardOf(key.Address())), key))
		}
	}
	for operator := range operators {
		l.via[operator] = l.dial(operator)
	}
	return l
}

func value[T any](v T, err error) T {
	must(err)
	return v
}

func one[T any](list []T) T { return list[rand.IntN(len(list))] }

func (l *Load) party(name string, key client.Key) Party {
	l.names[key.Address()] = name
	return Party{name, key}
}

func (l *Load) shardOf(a client.Address) int { return int(l.network.ShardOf(a)) }

func (l *Load) dial(via int) *client.Client {
	var options client.Options
	if via != anyOperator {
		options.Via = []int{via}
	}
	return value(client.New(l.network, l.token, options))
}

func (l *Load) begin(kind string, p Party, via int) Entry {
	return Entry{Kind: kind, Start: l.now(), Who: p.name, Via: via, Shard: l.shardOf(p.key.Address())}
}

// finish records a read.
func (l *Load) finish(e Entry, err error) {
	e.Outcome = saved
	if err != nil {
		e.Outcome, e.Text = failed, err.Error()
	}
	l.add(e)
}

// settle records a write.
func (l *Load) settle(e Entry, r client.Result) {
	e.Outcome, e.Number = r.Outcome.String(), r.Number
	if r.Err != nil {
		e.Text = r.Err.Error()
	}
	if e.Note == "" {
		e.Note = short(r.NoteID)
	}
	if r.Outcome == client.Saved && len(r.Receipt.Proof) > 0 && r.Receipt.Verify(l.network, r.NoteID) == nil {
		for _, a := range r.Receipt.Proof {
			e.Operators = append(e.Operators, int(a.Operator))
		}
	}
	l.add(e)
}

// every calls step until ctx ends, with pauses of about so long.
func (l *Load) every(ctx context.Context, pause time.Duration, step func()) {
	l.running.Go(func() {
		for rest(ctx, pause) {
			step()
		}
	})
}

func rest(ctx context.Context, about time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(about/2 + rand.N(about)):
		return true
	}
}

// start sets all the clients going. They end with ctx.
func (l *Load) start(ctx context.Context) {
	for i, desk := range l.desks {
		l.running.Go(func() { l.runDesk(ctx, desk, i) })
	}
	for range 4 {
		c := l.dial(anyOperator)
		l.every(ctx, 20*time.Millisecond, func() { l.sendSome(c, anyOperator, l.Rate/250) })
	}
	l.every(ctx, 20*time.Millisecond, func() {
		via := rand.IntN(operators)
		l.sendSome(l.via[via], via, l.Rate/250)
	})
	for i := range l.wallets {
		for device := range 1 + (3-i%4)/3 { // every fourth has two devices
			var open *payment
			l.every(ctx, 2*time.Second, func() { open = l.useWallet(i, device, open) })
		}
	}
	l.every(ctx, 500*time.Millisecond, l.sendNamed)
	for via := range operators {
		l.every(ctx, 200*time.Millisecond, func() { l.readRoot(via) })
		l.every(ctx, 50*time.Millisecond, func() { l.lookUp(via) })
		l.every(ctx, 300*time.Millisecond, func() { l.readBalance(one(append(l.wallets[:2:2], l.desks...)), via) })
		l.every(ctx, 30*time.Millisecond, func() { l.readInbox(kindInbox, one(l.sleepers), via) })
		l.every(ctx, 700*time.Millisecond, func() { l.readInbox(kindInbox, one(append(l.wallets[:2:2], l.desks...)), via) })
	}
}

// recipient is uneven: half of the notes go to one desk, which changes every 15 s.
func (l *Load) recipient() Party {
	switch draw := rand.IntN(10); {
	case draw < 5:
		return l.desks[int(l.now()/(15*time.Second))%len(l.desks)]
	case draw < 7:
		return one(l.desks)
	}
	return one(l.sleepers)
}

func (l *Load) sendSome(c *client.Client, via, count int) {
	for range count {
		p := client.Payment{To: l.recipient().key.Address(), Asset: asset, Amount: 1, Memo: make([]byte, rand.IntN(200))}
		l.post(c, via, value(client.Seal(l.network, l.bank.key, p)), 0)
	}
}

// post sends a note. Most that are in doubt, and some that are saved, go again through another operator.
func (l *Load) post(c *client.Client, via int, note client.Note, tries int) {
	e := Entry{Kind: kindSend, Start: l.now(), Via: via, To: l.names[note.To], Shard: l.shardOf(note.To), Note: short(note.ID), Amount: 1, Flag: tries > 0}
	send := c.Post
	if tries > 0 {
		send = c.Repost
	}
	l.running.Add(1)
	send([]client.Note{note}, func(_ int, r client.Result) {
		go func() {
			defer l.running.Done()
			l.settle(e, r)
			if r.Outcome == client.Saved && e.To[0] == 'd' {
				l.recent[rand.IntN(len(l.recent))].Store(&note)
			}
			if tries < 2 && (r.Outcome == client.InDoubt && rand.IntN(4) > 0 || r.Outcome == client.Saved && rand.IntN(20) == 0) {
				time.Sleep(rand.N(3 * time.Second))
				other := rand.IntN(operators)
				l.post(l.via[other], other, note, tries+1)
			}
		}()
	})
}

// sendNamed sends one id from two machines at once.
func (l *Load) sendNamed() {
	id, to := fmt.Sprint("named-", l.serial.Add(1)), one(l.desks)
	for range 2 {
		l.running.Go(func() {
			c := l.dial(anyOperator)
			defer c.Close()
			outbox := value(c.OpenOutbox(background, l.bank.key, ""))
			defer outbox.Close()
			e := l.begin(kindNamed, l.bank, anyOperator)
			e.ID, e.To, e.Amount = id, to.name, 1
			r, _ := outbox.Send(background, id, client.Payment{To: to.key.Address(), Asset: asset, Amount: 1})
			l.settle(e, r)
		})
	}
}

// readRoot uses a new client each time, since an old one would hide a root that goes back.
func (l *Load) readRoot(via int) *client.Root {
	c := l.dial(via)
	defer c.Close()
	e := l.begin(kindRoot, l.auditor, via)
	e.Shard = int(l.network.ShardOf(l.account.ID(l.network)))
	root, err := c.Root(background, l.auditor.key, l.account)
	if err == nil {
		for _, leaf := range root.Leaves {
			e.Leaves = append(e.Leaves, Leaf{l.names[leaf.Partition], leaf.Number, short(leaf.Hash)})
		}
	}
	l.finish(e, err)
	return root
}

func (l *Load) lookUp(via int) {
	if note := l.recent[rand.IntN(len(l.recent))].Load(); note != nil {
		e := Entry{Kind: kindLookup, Start: l.now(), Via: via, Who: l.names[note.To], Shard: l.shardOf(note.To), Note: short(note.ID)}
		consumed, err := l.via[via].Consumed(background, note.To, note.ID)
		e.Flag = consumed
		l.finish(e, err)
	}
}

func (l *Load) readBalance(p Party, via int) {
	e := l.begin(kindBalance, p, via)
	state, err := l.via[via].Balance(background, p.key)
	e.Number, e.Amount = state.Number, state.Balances.Of(asset).Lo
	l.finish(e, err)
}

func (l *Load) readInbox(kind string, p Party, via int) (notes int, failure error) {
	e := l.begin(kind, p, via)
	for note, err := range l.via[via].Inbox(background, p.key) {
		failure = err
		if err == nil {
			e.Notes = append(e.Notes, short(note.ID))
		}
	}
	l.finish(e, failure)
	return len(e.Notes), failure
}

// drain consumes all that waits, and then reads the final state through every operator.
func (l *Load) drain() {
	writers := append(l.desks[:len(l.desks):len(l.desks)], l.wallets...)
	for round, quiet := 0, 0; quiet < 3 && round < 15; round++ {
		var busy atomic.Bool
		inParallel(writers, func(p Party) {
			if notes, err := l.readInbox(kindInbox, p, round%operators); notes > 0 || err != nil {
				busy.Store(true)
				w := l.open(p, 0)
				_ = w.receive()
				w.close(false)
			}
		})
		quiet++
		if busy.Load() {
			quiet = 0
		}
		time.Sleep(2 * time.Second)
	}
	for via := range operators {
		inParallel(append(writers, l.sleepers...), func(p Party) { _, _ = l.readInbox(kindLeftOver, p, via) })
		inParallel(writers, func(p Party) {
			l.readChain(p, via)
			l.readBalance(p, via)
		})
		l.readRoot(via)
	}
	e := l.begin(kindAudit, l.auditor, 0)
	root, err := l.via[0].Audit(background, l.auditor.key, l.account, nil, nil)
	l.finish(e, err)
	if err == nil {
		l.total(root)
	}
}

func inParallel(parties []Party, do func(Party)) {
	var all sync.WaitGroup
	room := make(chan struct{}, 16)
	for _, p := range parties {
		room <- struct{}{}
		all.Go(func() { do(p); <-room })
	}
	all.Wait()
}

func (l *Load) readChain(p Party, via int) {
	for stretch, err := range l.via[via].Headers(background, p.key, p.key.Address(), 1) {
		if err != nil {
			l.add(Entry{Kind: kindStuck, Start: l.now(), Text: fmt.Sprintf("the chain of %s cannot be read at operator %d: %v", p.name, via, err)})
			return
		}
		for _, h := range stretch.Headers {
			l.add(Entry{Kind: kindHeader, Via: via, Who: p.name, Number: h.Number, Hash: short(h.Hash(l.network)), Previous: short(h.Previous)})
		}
	}
}

// total adds the desks' disclosed balances and their debts to wallets.
func (l *Load) total(root *client.Root) {
	e, failure := l.begin(kindTotal, l.auditor, 0), error(nil)
	for _, desk := range l.desks {
		d, err := l.via[0].Disclose(background, desk.key, root)
		if err == nil {
			owed, unread := l.via[0].Owed(background, desk.key, d.Number)
			e.Amount += d.Balances.Of(asset).Lo + owed.Of(asset).Lo
			err = errors.Join(unread, d.Verify(l.network, l.account, root))
		}
		failure = errors.Join(failure, err)
	}
	l.finish(e, failure)
}
