package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// The steps in this file are those of CHANGELOG.md, in its order.

const operators = 5

func config(operator, node int) string {
	return fmt.Sprintf("net/operators/%d/node-%d/node.toml", operator, node)
}

// eachNode does something to all of an operator's nodes at once.
func (t *trial) eachNode(operator int, do func(config string) error) error {
	var configs []string
	for node := range t.nodes {
		configs = append(configs, config(operator, node))
	}
	return together(configs, do)
}

// end signals an operator's nodes, and waits until they have let go of their files.
func (t *trial) end(operator int, signal syscall.Signal) error {
	return t.eachNode(operator, func(config string) error {
		text, err := os.ReadFile(filepath.Join(filepath.Dir(config), "node.pid"))
		if err != nil {
			return err
		}
		pid, err := strconv.Atoi(string(bytes.TrimSpace(text)))
		if err != nil {
			return err
		}
		if err := syscall.Kill(pid, signal); err != nil {
			return fmt.Errorf("the node of %s had stopped by itself: %w", config, err)
		}
		return until(func() error {
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
			files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
			if len(threads) > 1 || len(files) > 0 {
				return fmt.Errorf("process %d runs on", pid)
			}
			return nil
		})
	})
}

func (t *trial) start(operator int) error {
	if err := t.new.run("dev", "start", "--dir", "net", "--operator", strconv.Itoa(operator)); err != nil {
		return err
	}
	return t.eachNode(operator, func(config string) error { return t.new.run("node", "ready", "--config", config, "--timeout", "60s") })
}

// shareMachine follows a changed default.
func shareMachine(config string) error {
	text, err := os.ReadFile(config)
	if err != nil || bytes.Contains(text, []byte("\nshares_machine")) {
		return err
	}
	return os.WriteFile(config, append(text, "shares_machine = true\n"...), 0o600)
}

// interruptStart kills the new program while it may be converting the store.
func (t *trial) interruptStart(config string) error {
	for range t.kills {
		cmd := exec.Command(string(t.new), "node", "run", "--config", config)
		if err := cmd.Start(); err != nil {
			return err
		}
		time.Sleep(rand.N(150 * time.Millisecond))
		_ = cmd.Process.Kill() // Wait tells whether it had ended
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			return errors.Join(fmt.Errorf("the node of %s stopped by itself", config), err)
		}
	}
	return nil
}

func (t *trial) upgradeOperators() error {
	signal := syscall.SIGKILL
	if t.clean {
		signal = syscall.SIGTERM
	}
	for operator := range operators {
		time.Sleep(time.Second)
		begun := time.Now()
		err := errors.Join(t.end(operator, signal), t.eachNode(operator, shareMachine), t.eachNode(operator, t.interruptStart))
		if err := errors.Join(err, t.start(operator)); err != nil {
			return err
		}
		log.Printf("       operator %d took %.1f s", operator, time.Since(begun).Seconds())
	}
	time.Sleep(3 * time.Second)
	return nil
}

// upgradeOperatorsUnderLoad leaves all the old clients at work. Their direct notes must go on being saved.
// One desk is paused meanwhile, so that payments to it wait, as one does that is made just as the majority changes sides.
func (t *trial) upgradeOperatorsUnderLoad() error {
	sleeper := t.desks[0].process.Process
	if err := sleeper.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var load sync.WaitGroup
	load.Go(func() { t.trade(ctx) })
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
	if t.format == 1 {
		if err := t.awaitWalletsPayments(); err != nil {
			return err
		}
	}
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

// awaitWalletsPayments lets the old desks consume what the old wallets paid them.
func (t *trial) awaitWalletsPayments() error {
	return together(t.desks, func(desk *party) error {
		return until(func() error {
			waiting, err := desk.inbox()
			for _, note := range waiting {
				if x := t.transferOf(note); x != nil && slices.Contains(t.wallets, x.from) {
					return fmt.Errorf("%s has not consumed payment %s of %s", desk.name, x.memo, x.from.name)
				}
			}
			return err
		})
	})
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
