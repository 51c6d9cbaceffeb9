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

// The steps in this file are those of docs/upgrading.md, in its order.

const (
	operators    = 5
	longestPause = 30 * time.Second
	// firstMajorityFormat is the first whose disks all vote at once under the new program.
	firstMajorityFormat = 4
	sendsOnThree        = 10
)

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

// upgradeOperator restarts all of an operator's nodes at its turn, whatever the others are doing.
func (t *trial) upgradeOperator(operator int) error {
	time.Sleep(time.Second + t.spread*time.Duration(operator)/(operators-1))
	steps := []func(node) error{node.kill}
	if t.clean {
		steps[0] = node.stop
	}
	if t.format < 3 {
		steps = append(steps, node.shareMachine)
	}
	return t.eachNode(operator, append(steps, t.interruptStart, node.start, node.ready)...)
}

func (t *trial) upgradeOperators() error {
	defer time.Sleep(3 * time.Second)
	if t.clean || t.format < firstMajorityFormat {
		return together([]int{0, 1, 2, 3, 4}, t.upgradeOperator)
	}
	if err := together([]int{0, 1, 2}, t.upgradeOperator); err != nil {
		return err
	}
	// Desks have not upgraded yet, so only the courier can show that the three serve.
	if err := until(func() error {
		if saved := t.couriered.Load(); saved < sendsOnThree {
			return fmt.Errorf("while two operators stay behind, the others have saved %d of %d notes", saved, sendsOnThree)
		}
		return nil
	}); err != nil {
		return err
	}
	return together([]int{3, 4}, t.upgradeOperator)
}

// checkDisksKept fails if a node has had to catch up as from a lost disk.
func (t *trial) checkDisksKept() error {
	return together([]int{0, 1, 2, 3, 4}, func(operator int) error { return t.eachNode(operator, node.keptDisk) })
}

// collector is the wallet that no desk pays during the upgrade, so it collects every old payment with the old program.
func (t *trial) collector() *party { return t.wallets[len(t.desks)] }

// upgradeOperatorsUnderLoad leaves all the old clients at work until the nodes turn them away. The courier takes over from them.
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
	load.Go(func() {
		for ctx.Err() == nil {
			if t.try(t.draft(t.courier, t.vault, 1)) == nil { // or else it is repeated later
				t.couriered.Add(1)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
	last := time.Now()
	err := t.upgradeOperators()
	ended := time.Now()
	stop()
	err = errors.Join(err, sleeper.Signal(syscall.SIGCONT))
	load.Wait()
	t.logOutcomes()
	var stall time.Duration
	sent := slices.Concat(t.savedBy(t.bank), t.savedBy(t.courier))
	slices.SortFunc(sent, func(a, b *transfer) int { return a.savedAt.Compare(b.savedAt) })
	for _, x := range sent {
		if x.savedAt.After(last) {
			stall, last = max(stall, x.savedAt.Sub(last)), x.savedAt
		}
	}
	stall = max(stall, ended.Sub(last))
	log.Printf("       writes paused for %.1f s", stall.Seconds())
	if stall > longestPause {
		err = errors.Join(err, fmt.Errorf("neither program could send for over %v", longestPause))
	}
	return err
}

func (t *trial) upgradeDesks(desks []*party) error {
	for _, desk := range desks {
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
	ctx, stop := context.WithCancel(context.Background())
	var shoppers sync.WaitGroup
	defer shoppers.Wait()
	defer stop()
	for _, wallet := range t.wallets {
		shoppers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_ = t.try(t.draft(wallet, anyOf(t.desks), 1)) // the balances must agree with whatever it says
			}
		})
	}
	for i := 1; i < len(t.desks); i++ {
		time.Sleep(time.Second)
		if err := t.upgradeDesks(t.desks[i : i+1]); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) repeatDoubtful() error {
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

func (t *trial) payers() []*party {
	return slices.Concat(t.desks, t.wallets, []*party{t.bank, t.courier})
}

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
