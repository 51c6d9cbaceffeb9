package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// The steps in this file are those of CHANGELOG.md, in its order.

const operators = 5

// eachNode does something to all of an operator's nodes at once.
func (t *trial) eachNode(operator int, actions ...func(node) error) error {
	return together(t.nodesOf(operator), func(n node) error { return n.do(actions...) })
}

func (t *trial) nodesOf(operator int) (nodes []node) {
	for index := range t.nodes {
		nodes = append(nodes, node{t.new, operator, index})
	}
	return nodes
}

// interruptStart kills the new program while it may be converting the store.
func (t *trial) interruptStart(n node) error {
	for range t.kills {
		cmd := exec.Command(string(t.new), "node", "run", "--config", n.config())
		if err := cmd.Start(); err != nil {
			return err
		}
		time.Sleep(rand.N(150 * time.Millisecond))
		_ = cmd.Process.Kill() // Wait tells whether it had ended
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			return errors.Join(fmt.Errorf("the node of %s stopped by itself", n.config()), err)
		}
	}
	return nil
}

// upgradeOperator restarts one operator's nodes as the changelog says for the old release.
func (t *trial) upgradeOperator(operator int) error {
	end := node.kill
	if t.clean {
		end = node.stop
	}
	switch {
	case t.rolling:
		return t.eachNode(operator, node.stop, t.interruptStart, node.start)
	case t.format == 1:
		return t.eachNode(operator, node.stop, node.shareMachine, t.interruptStart, node.start)
	case t.format == 2:
		return t.eachNode(operator, end, node.shareMachine, t.interruptStart, node.start)
	default:
		return t.eachNode(operator, end, t.interruptStart, node.start)
	}
}

// awaitUpgraded waits until the operators up to this one are ready. A minority that cannot talk to the rest never is.
func (t *trial) awaitUpgraded(last int) (err error) {
	for operator := 0; operator <= last && (t.rolling || last >= operators/2); operator++ {
		err = errors.Join(err, t.eachNode(operator, node.ready))
	}
	return err
}

func (t *trial) upgradeOperators() error {
	for operator := range operators {
		time.Sleep(time.Second)
		begun := time.Now()
		if err := t.upgradeOperator(operator); err != nil {
			return err
		}
		if err := t.awaitUpgraded(operator); err != nil {
			return err
		}
		log.Printf("       operator %d took %.1f s", operator, time.Since(begun).Seconds())
	}
	time.Sleep(3 * time.Second)
	return nil
}

// collector is the wallet that no desk pays during the upgrade, so it collects every old payment with the old program.
func (t *trial) collector() *party { return t.wallets[len(t.desks)] }

// upgradeOperatorsUnderLoad leaves all the old clients at work. Their direct notes must go on being saved.
// One desk is paused meanwhile, so that payments to it wait, as one does that is made just as the majority changes sides.
func (t *trial) upgradeOperatorsUnderLoad() error {
	sleeper := t.desks[0].process.Process
	if err := sleeper.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var load sync.WaitGroup
	// Each wallet but the collector ends with some debts that only the old program recorded, and one that the new program adds to.
	load.Go(func() { t.trade(ctx, func(desk int) []*party { return t.wallets[desk : desk+1] }) })
	last := time.Now()
	err := t.upgradeOperators()
	ended := time.Now()
	stop()
	err = errors.Join(err, sleeper.Signal(syscall.SIGCONT))
	load.Wait()
	t.logOutcomes()
	var stall time.Duration
	for _, x := range t.savedBy(t.bank) {
		if x.savedAt.After(last) {
			stall, last = max(stall, x.savedAt.Sub(last)), x.savedAt
		}
	}
	stall = max(stall, ended.Sub(last))
	log.Printf("       the old sender's longest stall was %.1f s", stall.Seconds())
	if stall > 10*time.Second {
		err = errors.Join(err, errors.New("an old client could not send for over 10 s"))
	}
	return err
}

func (t *trial) upgradeDesks() error {
	for _, desk := range t.desks {
		err := desk.stopDesk()
		desk.program = t.new
		if t.format == 1 {
			err = errors.Join(err, desk.run("desk", "protect", "--recovery", desk.name+".recovery"))
		}
		if err := errors.Join(err, desk.startDesk("--credit-from", t.bank.address)); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) transferOf(note line) *transfer {
	serial, err := strconv.Atoi(note.Memo)
	if err != nil || serial < 0 || serial >= len(t.transfers) {
		return nil
	}
	return t.transfers[serial]
}

func (t *trial) upgradeWallets() error {
	for _, p := range append([]*party{t.bank, t.vault}, t.wallets...) {
		p.program = t.new
	}
	if t.format == 1 {
		if err := t.new.run("network", "trust", "--account", "treasury.toml"); err != nil {
			return err
		}
	}
	defer t.logOutcomes()
	return together(t.payers(), func(p *party) error {
		for _, x := range t.transfers {
			if x.from != p || x.outcome != "" || x.id == "" {
				continue
			}
			if err := t.try(x); x.outcome == "" {
				return err
			}
		}
		return nil
	})
}

func (t *trial) payers() []*party { return slices.Concat(t.desks, t.wallets, []*party{t.bank}) }

func (t *trial) carryOver() error {
	if t.format > 1 {
		return nil
	}
	carry := []string{"desk", "carry-over", "--account", "treasury.toml"}
	for _, desk := range t.desks {
		if err := desk.run("desk", "tally", "--account", "treasury.toml", "--out", desk.name+".tally"); err != nil {
			return err
		}
		carry = append(carry, desk.name+".tally")
	}
	for _, desk := range t.desks {
		if err := errors.Join(desk.stopDesk(), desk.run(carry...), desk.startDesk()); err != nil {
			return err
		}
	}
	return nil
}
