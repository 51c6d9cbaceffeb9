package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

var economies = flag.Int("economies", 2, "how many seeds the tests of random economies run")

// An economy is desks and wallets that pay each other at random, while their writers and the tellers' crash,
// are restored from old copies, are taken over, and change whom they credit.
// Only the bank's direct notes are money, so the test knows what there should be in all.
type economy struct {
	*treasury
	random   *rand.Rand
	parties  []*party
	altered  *client.Key // a wallet that follows no rule, if there is one
	deposits uint64
	gone     []client.Key // desks that have left, whom the others still try to pay
	alsoAct  func(*party) // after each act, if it is set

	running                    sync.WaitGroup
	writers                    []*client.Writer
	bounced                    atomic.Int64
	returned, back, passed, to atomic.Int64 // notes sent back, returns credited, orders paid, and payments in another's name credited
}

type party struct {
	key     client.Key
	desk    bool
	teller  bool
	writer  *client.Writer
	state   string
	backups []string
}

func newEconomy(t *testing.T, seed int) *economy {
	e := &economy{treasury: newTreasury(newWorld(t), 3), random: rand.New(rand.NewPCG(uint64(seed), 0)), deposits: 3 * deposit}
	for _, key := range e.desks {
		e.parties = append(e.parties, &party{key: key, desk: true, state: t.TempDir()})
	}
	for i, key := range e.tellers {
		try.OK(t, e.tellerWriters[i].Close())
		e.parties = append(e.parties, &party{key: key, teller: true, state: t.TempDir()})
	}
	defer e.runTellers()()
	for range 4 {
		wallet := &party{key: client.GenerateKey(), state: t.TempDir()}
		e.sendFrom(e.bank, usd(wallet.key, 100))
		e.receiveWith(wallet.key, client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{e.bank.Address()}}}, 1)
		e.parties, e.deposits = append(e.parties, wallet), e.deposits+100
	}
	return e
}

func (e *economy) someone() *party { return e.parties[e.random.IntN(len(e.parties))] }

// runTellers has the tellers answer the wallets between two rounds.
func (e *economy) runTellers() (stop func()) {
	var writers []*client.Writer
	for _, p := range e.parties {
		if p.teller {
			writers = append(writers, e.runTeller(p.key, client.WriterOptions{State: p.state, OnCommit: e.count}))
		}
	}
	return func() {
		for _, writer := range writers {
			try.OK(e.t, writer.Receive(e.t.Context()), writer.Close())
		}
	}
}

func (e *economy) somePayee() client.Key {
	if len(e.gone) > 0 && e.random.IntN(4) == 0 {
		return e.gone[e.random.IntN(len(e.gone))]
	}
	return e.someone().key
}

// start gives a party a new writer, with the policy in its chain, a new one, or a whim of its application.
func (e *economy) start(p *party) {
	options := client.WriterOptions{State: p.state, MaxNotes: e.random.IntN(4), OnCommit: e.count}
	options.KeepUnhandled = p.desk && e.random.IntN(2) == 0
	switch e.random.IntN(4) {
	case 0:
		options.Credit = &client.Policy{Senders: []client.Address{e.bank.Address(), e.someone().key.Address()}}
	case 1:
		trusted := client.AcceptFrom(e.account.ID(e.Network), e.bank.Address())
		options.Accept = func(n *client.Incoming) bool { return trusted(n) && (n.Direct() || n.Amount%2 == 0) }
	}
	writer := try.Value(e.client.OpenWriter(e.t.Context(), p.key, options))
	p.writer, e.writers = writer, append(e.writers, writer)
	e.running.Go(func() { _ = writer.Follow(context.Background()) }) // it ends when it is crashed or fenced
}

func (e *economy) count(event *client.Event) {
	for _, n := range event.Received {
		if n.Stamp.IsBounce() {
			e.bounced.Add(1)
		}
		switch credited := n.Discarded == ""; {
		case n.Returned:
			e.returned.Add(1)
		case credited && n.Kind == client.KindOrder:
			e.passed.Add(1)
		case credited && n.Returns != nil:
			e.back.Add(1)
		case credited && n.For != nil:
			e.to.Add(1)
		}
	}
}

func (e *economy) copyOf(folder string) string {
	dir := e.t.TempDir()
	try.OK(e.t, os.CopyFS(dir, os.DirFS(folder)))
	return dir
}

func (e *economy) act() {
	p := e.someone()
	switch dice := e.random.IntN(100); {
	case dice < 4:
		p.writer.Crash()
		p.backups = append(p.backups, e.copyOf(p.state))
		e.start(p)
	case dice < 7 && len(p.backups) > 0:
		p.writer.Crash()
		p.state = e.copyOf(p.backups[e.random.IntN(len(p.backups))])
		e.start(p)
	case dice < 10: // the earlier writer runs on until it learns that it is fenced
		p.state = e.t.TempDir()
		e.start(p)
	case dice < 13 && !p.teller:
		amount := 1 + e.random.Uint64N(100)
		e.sendFrom(e.bank, usd(p.key, amount))
		e.deposits += amount
	case dice < 16:
		e.sendFrom(client.GenerateKey(), usd(p.key, 1000000))
	case dice < 32 && e.altered != nil:
		e.cheat(p)
	case !p.teller:
		id := fmt.Sprint(e.random.IntN(1000)) // some are repeated
		p.writer.PayAsync(id, usd(e.somePayee(), 1+e.random.Uint64N(60)), func(client.Result) {})
		time.Sleep(time.Duration(e.random.IntN(8)) * time.Millisecond) // so that faults meet payments at every stage
	}
}

// cheat has a desk pay the altered wallet, which then spends and returns whatever it likes, all at once.
func (e *economy) cheat(p *party) {
	if p.desk {
		p.writer.PayAsync("", usd(*e.altered, 1+e.random.Uint64N(60)), func(client.Result) {})
	}
	for range 2 {
		e.order(*e.altered, usd(e.someone().key, 1+e.random.Uint64N(40)))
	}
	slips := []slip.Slip{&slip.Transfer{Payment: slip.Payment{Payer: e.altered.Address(), Payee: p.key.Address(), Asset: "USD", Amount: 1 + e.random.Uint64N(60)}}}
	notes := slices.DeleteFunc(try.All(e.client.Inbox(e.t.Context(), *e.altered)), func(n client.Incoming) bool { return n.Amount == 0 })
	if len(notes) > 0 {
		back := slipBack(notes[e.random.IntN(len(notes))])
		back.By = p.key.Address()
		slips = append(slips, back)
	}
	e.forgeSlips(*e.altered, p.key, slips...)
}

// trade runs one round with an operator down, and ends it by crashing every writer.
func (e *economy) trade() {
	down := e.random.IntN(5)
	for _, p := range e.parties {
		e.start(p)
	}
	for step := range 120 {
		if step == 60 {
			e.Stop(down)
		}
		e.act()
		if e.alsoAct != nil {
			e.alsoAct(e.someone())
		}
	}
	for _, writer := range e.writers {
		writer.Crash()
	}
	e.running.Wait()
	e.writers = nil
	e.Restart(down)
	e.AwaitVoting()
	for _, p := range e.parties { // a claim settles what the crash left in doubt
		writer := e.open(e.client, p.key, client.WriterOptions{})
		try.OK(e.t, writer.Claim(e.t.Context()))
		try.OK(e.t, writer.Close())
	}
}

// money adds up the parties' balances, and the payments and deposits in their mailboxes.
func (e *economy) money() (held, inFlight uint64) {
	for _, p := range e.parties {
		held += try.Value(e.client.OwnBalances(e.t.Context(), p.key)).Of("USD").Lo
		for _, n := range try.All(e.client.Inbox(e.t.Context(), p.key)) {
			if n.Kind == client.KindTransfer || n.Kind == client.KindReturn || n.From == e.bank.Address() {
				inFlight += n.Amount
			}
		}
	}
	return held, inFlight
}

// settle has everyone consume until no note is left, and returns their balances. It fails if they are ever too high.
func (e *economy) settle() (held uint64) {
	for quiet := 0; quiet < 3; quiet++ {
		stopTellers := e.runTellers()
		for _, p := range e.parties {
			if !p.teller {
				e.receiveWith(p.key, client.WriterOptions{State: p.state, OnCommit: e.count}, 0)
			}
		}
		stopTellers()
		var inFlight uint64
		held, inFlight = e.money()
		if held > e.deposits {
			e.t.Fatalf("the balances add up to %d, and the bank put in %d", held, e.deposits)
		}
		if inFlight > 0 {
			quiet = -1
		}
	}
	return held
}

// expectAll waits, since a committed payment takes a moment to reach its mailbox.
func (e *economy) expectAll(total func() uint64) {
	e.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		got := total()
		if got == e.deposits {
			return
		}
		if got > e.deposits || time.Now().After(deadline) {
			e.t.Fatalf("there is %d in all, and the bank put in %d", got, e.deposits)
		}
	}
}

// expectCoveredAccounts holds what the wallets could draw to what their tellers have, which is all that the other sums count.
func (e *economy) expectCoveredAccounts() {
	e.t.Helper()
	defer e.runTellers()()
	e.eventually("the accounts add up to the tellers' balances", func() bool {
		accounts, held := e.accountOf(*e.altered), client.Amount{}
		for _, p := range e.parties {
			if p.teller {
				held = held.Add(try.Value(e.client.OwnBalances(e.t.Context(), p.key)).Of("USD"))
			} else if !p.desk {
				accounts = accounts.Add(e.accountOf(p.key))
			}
		}
		return accounts == held
	})
}

func (e *economy) expectEveryPath() {
	counts := []int64{e.returned.Load(), e.back.Load(), e.passed.Load(), e.to.Load()}
	e.t.Logf("sent back, returns credited, orders paid, and credited after that: %v", counts)
	if slices.Contains(counts, 0) {
		e.t.Error("the run missed one of those paths")
	}
}

func TestBalancesAndNotesInFlightEqualTheDeposits(t *testing.T) {
	for seed := range *economies {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			e := newEconomy(t, seed)
			for range 4 {
				e.trade()
				e.expectAll(func() uint64 {
					held, inFlight := e.money()
					return held + inFlight
				})
			}
			e.expectAll(e.settle)
			e.expectEveryPath()
		})
	}
}

// The altered wallet's own balance means nothing. What it was paid and has not spent is in its teller's.
func TestAnAlteredWalletNeitherMakesNorDestroysMoney(t *testing.T) {
	for seed := range *economies {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			e := newEconomy(t, seed)
			e.altered = new(client.GenerateKey())
			for range 3 {
				e.trade()
				e.settle()
			}
			e.expectAll(e.settle)
			e.expectCoveredAccounts()
			e.expectEveryPath()
		})
	}
}

// leaveWhileOthersTrade has a desk hand over to the last one, and leave. Its mailbox fills until its chain is closed.
func (e *economy) leaveWhileOthersTrade() {
	leaver, heir, signers := e.parties[0], e.desks[len(e.desks)-1], e.desks[len(e.gone):]
	e.parties, e.gone = e.parties[1:], append(e.gone, leaver.key)
	leaver.writer.Crash()
	handed := make(chan error, 1)
	go func() { handed <- e.handOver(leaver.key, heir) }()
	for range 30 {
		e.act()
	}
	try.OK(e.t, <-handed)
	e.eventually("the desk has left", func() bool {
		e.act()
		err := e.leave(leaver.key, signers...)
		if !errors.Is(err, client.ErrStranded) { // it is until the heir has received
			try.OK(e.t, err)
		}
		return err == nil
	})
}

func TestDesksThatLeaveTakeNoMoneyWithThem(t *testing.T) {
	for seed := range *economies {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			e := newEconomy(t, seed)
			for range 2 {
				steps := 0
				e.alsoAct = func(*party) {
					steps++
					if steps == 80 {
						e.leaveWhileOthersTrade()
					}
				}
				e.trade()
				e.expectAll(e.settle)
			}
			e.expectEveryPath()
			if e.bounced.Load() == 0 {
				e.t.Error("no payment bounced")
			}
		})
	}
}
