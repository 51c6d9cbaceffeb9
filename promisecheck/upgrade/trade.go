package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	saved   = "saved"
	refused = "refused"
	deposit = 100_000_000 // at each desk
	clerks  = 16          // who pay through one desk's API at once
)

// A transfer is one note, whose memo is its serial number.
type transfer struct {
	from, to        *party
	amount          int
	memo, id        string
	state           string // the folder that first tried it
	outcome, noteID string // the outcome is empty while it is in doubt
	ref             string // by which a teller's advice names it
	wasInDoubt      bool
	savedAt         time.Time
}

// try makes the transfer, or repeats it. A repeat must give the note that was given before.
func (t *trial) try(x *transfer) error {
	verb := "pay"
	if x.from == t.bank || x.from == t.courier {
		verb = "send"
	}
	// The network file lists the trial treasury first, so an upgraded wallet names its source, as the changelog says.
	// An id that was saved must keep its source unasked.
	var source []string
	if t.hadTellers() && x.outcome != saved && t.namesSources(x.from.program) && slices.Contains(t.wallets, x.from) {
		source = []string{"--from", t.treasuryID}
	}
	a, err := x.from.pay(verb, x.id, x.to.address, x.amount, x.memo, source...)
	if x.id == "" {
		x.id = a.ID
	}
	switch {
	case x.outcome == saved && a.NoteID != x.noteID:
		return errors.Join(fmt.Errorf("%s's id %s gave note %s, and now %q", x.from.name, x.id, x.noteID, a.NoteID), err)
	case x.outcome == "" && a.Outcome == saved:
		x.outcome, x.noteID, x.ref, x.savedAt = saved, a.NoteID, a.Ref, time.Now()
	case x.outcome == "" && a.Outcome == refused:
		x.outcome = refused
	case x.outcome == "":
		x.wasInDoubt = true
	}
	return err
}

// draft records a transfer under an id of the sender's own.
func (t *trial) draft(from, to *party, amount int) *transfer {
	t.mu.Lock()
	defer t.mu.Unlock()
	serial := strconv.Itoa(len(t.transfers))
	x := &transfer{from: from, to: to, amount: amount, memo: serial, id: "id-" + serial, state: from.state}
	t.transfers = append(t.transfers, x)
	return x
}

func (t *trial) newParty(name string, making ...string) (*party, error) {
	p := &party{name: name, program: t.old, state: name + ".state"}
	if err := t.old.run(append(making, p.key())...); err != nil {
		return nil, err
	}
	address, err := t.old.output("address", "--key", p.key())
	p.address = strings.TrimSpace(string(address))
	return p, err
}

func (t *trial) found() error {
	err := t.old.script(
		[]string{"dev", "up", "--dir", "net", "--desks", "1", "--nodes-per-operator", strconv.Itoa(t.nodes)},
		[]string{"token", "issue", "--config", node{}.config(), "--out", "token", "--rate", "1000000"},
		[]string{"account", "card", "--role", "auditor", "--name", "auditor", "--key", "auditor.key", "--out", "auditor.card"})
	if err != nil {
		return err
	}
	network, err := os.ReadFile("net/network.toml")
	if err := errors.Join(err, os.WriteFile("clients.toml", network, 0o600)); err != nil {
		return err
	}
	if err := t.makeParties(); err != nil {
		return err
	}
	if t.format > 1 {
		if err := t.old.run("network", "trust", "--account", "treasury.toml"); err != nil {
			return err
		}
	}
	senders := []string{"--credit-from", t.bank.address}
	if t.format == 1 { // its desks had no other way to credit a wallet
		for _, wallet := range t.wallets {
			senders = append(senders, "--credit-from", wallet.address)
		}
	}
	for _, desk := range t.desks {
		err := errors.Join(desk.run("account", "join", "--account", "treasury.toml"), desk.startDesk(senders...))
		if err := errors.Join(err, t.try(t.draft(t.bank, desk, deposit)), desk.run("receive")); err != nil {
			return err
		}
	}
	if !t.hadTellers() {
		return nil
	}
	shown, err := ask[struct{ ID string }](t.old, slices.Concat([]string{"account", "show", "--key", "auditor.key"}, treasury)...)
	t.treasuryID = shown.ID
	return err
}

func (t *trial) makeParties() error {
	var outsiders []*party
	for _, name := range []string{"bank", "vault", "courier", "ann", "bob", "cy", "di"} {
		p, err := t.newParty(name, "keygen", "--out")
		if err != nil {
			return err
		}
		outsiders = append(outsiders, p)
	}
	t.bank, t.vault, t.courier, t.wallets = outsiders[0], outsiders[1], outsiders[2], outsiders[3:]
	t.courier.program = t.new
	founding := []string{"account", "found", "--name", "treasury", "--out", "treasury.toml", "auditor.card"}
	for _, name := range []string{"fx", "rates", "loans"} {
		p, err := t.newParty(name, "account", "card", "--role", "desk", "--name", name, "--out", name+".card", "--key")
		if err != nil {
			return err
		}
		t.desks = append(t.desks, p)
		founding = append(founding, name+".card")
	}
	if !t.hadTellers() {
		return t.old.run(founding...)
	}
	if err := t.old.script(append(t.cardCommands(), append(founding, "tellers.card", "bank.card"))...); err != nil {
		return err
	}
	return t.startTellers(t.old)
}

func anyOf(parties []*party) *party { return parties[rand.IntN(len(parties))] }

// trade has everybody work until ctx ends. What fails stays in doubt, and is repeated after the upgrade.
// The vault collects nothing, so its notes wait through the upgrade.
func (t *trial) trade(ctx context.Context, payees func(desk int) []*party) {
	var workers sync.WaitGroup
	work := func(pace time.Duration, do func() error) {
		workers.Go(func() {
			for ctx.Err() == nil {
				if do() != nil {
					time.Sleep(time.Second)
				}
				time.Sleep(pace)
			}
		})
	}
	for i, desk := range t.desks {
		next := t.desks[(i+1)%len(t.desks)]
		for range clerks {
			work(20*time.Millisecond, func() error { return t.try(t.draft(desk, anyOf([]*party{next, t.vault}), 1+rand.IntN(9))) })
		}
		work(300*time.Millisecond, func() error { return t.try(t.draft(desk, anyOf(payees(i)), 100+rand.IntN(100))) })
	}
	for _, wallet := range t.wallets {
		work(300*time.Millisecond, func() error {
			return errors.Join(wallet.run("receive"), t.try(t.draft(wallet, anyOf(t.desks), 1+rand.IntN(99))))
		})
	}
	work(0, func() error {
		x := t.draft(t.bank, t.vault, 1)
		if rand.IntN(10) > 0 {
			x.id = ""
		}
		return t.try(x)
	})
	workers.Wait()
}

func (t *trial) tradeForAWhile() error {
	ctx, cancel := context.WithTimeout(context.Background(), t.length)
	defer cancel()
	t.trade(ctx, func(int) []*party { return t.wallets })
	for _, from := range slices.Concat(t.desks, t.wallets, []*party{t.bank}) {
		if len(t.savedBy(from)) < 4 {
			return fmt.Errorf("%s saved next to nothing", from.name)
		}
	}
	t.logOutcomes()
	return nil
}

func (t *trial) savedBy(from *party) []*transfer {
	return slices.DeleteFunc(slices.Clone(t.transfers), func(x *transfer) bool { return x.from != from || x.outcome != saved })
}

func (t *trial) logOutcomes() {
	counts := map[string]int{}
	for _, x := range t.transfers {
		counts[x.outcome]++
	}
	log.Printf("       %d transfers are saved, %d refused and %d in doubt", counts[saved], counts[refused], counts[""])
}
