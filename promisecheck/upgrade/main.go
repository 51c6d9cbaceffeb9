// Upgrade loads a local network of an earlier release, upgrades it and its clients' folders by the
// steps of docs/upgrading.md, and checks that nothing is lost. It uses only the two programs and the desks' API.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// A trial is one upgrade. Its folder is the working directory.
type trial struct {
	old, new program
	format   int // of the old release's store
	nodes    int // of each operator
	length   time.Duration
	kills    int
	spread   time.Duration // between the first operator's restart and the last's
	clean    bool          // the old nodes stop cleanly, though the manual says to kill them

	bank, vault    *party
	courier        *party // sends with the new program from the start of the upgrade
	desks, wallets []*party
	statements     map[*party][]line // as the old program printed them
	treasuryID     string
	tellers        party // their host

	couriered atomic.Int64 // notes that were saved during the upgrade

	mu        sync.Mutex
	transfers []*transfer
}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	var t trial
	oldPath := flag.String("old", "", "the earlier release's `program` (required)")
	newPath := flag.String("new", "", "the `program` under test (required)")
	dir := flag.String("dir", "", "a new `folder` for the network and the clients (required)")
	flag.IntVar(&t.format, "format", 0, "the earlier release's store format, from 1 (required)")
	flag.DurationVar(&t.spread, "spread", 10*time.Second, "how long after the first operator the last one restarts")
	flag.BoolVar(&t.clean, "clean-stop", false, "stop the old nodes cleanly, so that writes wait for all five")
	flag.IntVar(&t.nodes, "nodes-per-operator", 3, "processes of each of the five operators")
	flag.DurationVar(&t.length, "for", 20*time.Second, "how long the old release trades")
	flag.IntVar(&t.kills, "kills", 0, "how often each node is killed during its first start")
	flag.Parse()
	if *oldPath == "" || *newPath == "" || *dir == "" || t.format < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if err := t.prepare(*oldPath, *newPath, *dir); err != nil {
		log.Fatal(err)
	}
	if err := t.run(); err != nil {
		log.Fatal("FAILED: ", err)
	}
	log.Print("PASSED")
}

func (t *trial) prepare(oldPath, newPath, dir string) error {
	for _, path := range []*string{&oldPath, &newPath, &dir} {
		absolute, err := filepath.Abs(*path)
		if err != nil {
			return err
		}
		*path = absolute
	}
	t.old, t.new = program(oldPath), program(newPath)
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	return errors.Join(os.Chdir(dir), os.Setenv("XDG_STATE_HOME", filepath.Join(dir, "home")),
		os.Setenv("NOTERELAY_NETWORK", filepath.Join(dir, "clients.toml")), os.Setenv("NOTERELAY_TOKEN", filepath.Join(dir, "token")))
}

type stage struct {
	name string
	do   func() error
}

func (s stage) run() error {
	begun := time.Now()
	if err := s.do(); err != nil {
		log.Printf("BROKEN %s: %v", s.name, err)
		return errors.New(s.name)
	}
	log.Printf("ok     %s (%.1f s)", s.name, time.Since(begun).Seconds())
	return nil
}

// run stops at a step that fails, but goes through all the checks.
func (t *trial) run() (err error) {
	defer func() { err = errors.Join(err, t.shutDown()) }()
	for _, step := range []stage{
		{"the old release founds a network", t.found},
		{"it trades", t.tradeForAWhile},
		{"it saves proofs and statements", t.saveEvidence},
		{"one wallet collects", func() error { return t.collector().run("receive") }},
		{"operators upgrade under load", t.upgradeOperatorsUnderLoad},
		{"tellers run the new program", t.upgradeTellers},
		{"the first desk upgrades", func() error { return t.upgradeDesks(t.desks[:1]) }},
		{"wallets upgrade, and shop while the other desks do", t.upgradeWallets},
		{"all repeat what is in doubt", t.repeatDoubtful},
		{"desks carry balances over", t.carryOver},
	} {
		if err := step.run(); err != nil {
			return err
		}
	}
	for _, check := range []stage{
		{"no node took its disk for an old one", t.checkDisksKept},
		{"every operator has the waiting notes", t.checkVault},
		{"balances add up", t.checkBalances},
		{"statements are whole", t.checkStatements},
		{"proofs verify", t.checkProofs},
		{"ids give their old notes", func() error { return t.checkIDs("") }},
		{"ids give them in new folders too", func() error { return t.checkIDs("-standby") }},
		{"wallets can spend everything, and no more", t.checkSpending},
		{"the treasury's total is the deposits", t.checkTotal},
		{"a wiped operator gets everything back", t.checkWipe},
	} {
		err = errors.Join(err, check.run())
	}
	return err
}

func (t *trial) shutDown() error {
	for _, desk := range t.desks {
		desk.kill()
	}
	t.tellers.kill()
	return t.new.run("dev", "down", "--dir", "net")
}

// until repeats try until it succeeds, for half a minute at most.
func until(try func() error) error {
	first := try()
	last := first
	for deadline := time.Now().Add(30 * time.Second); last != nil; last = try() {
		if time.Now().After(deadline) {
			return fmt.Errorf("at first: %w; after 30 s: %w", first, last)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

// together does something to all the items at once, and returns every error.
func together[T any](items []T, do func(T) error) error {
	failures := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { failures[i] = do(item) })
	}
	all.Wait()
	return errors.Join(failures...)
}
