package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// A node is one process of the local network.
type node struct {
	program         program // that starts it
	operator, index int
}

func (n node) path(name string) string {
	return fmt.Sprintf("net/operators/%d/node-%d/%s", n.operator, n.index, name)
}

func (n node) config() string { return n.path("node.toml") }

func (n node) do(actions ...func(node) error) error {
	for _, act := range actions {
		if err := act(n); err != nil {
			return fmt.Errorf("node %d of operator %d: %w", n.index, n.operator, err)
		}
	}
	return nil
}

func (n node) stop() error { return n.end(syscall.SIGTERM) }
func (n node) kill() error { return n.end(syscall.SIGKILL) }
func (n node) wipe() error { return os.RemoveAll(n.path("data")) }

// end waits until the node has let go of its files.
func (n node) end(signal syscall.Signal) error {
	text, err := os.ReadFile(n.path("node.pid"))
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(string(bytes.TrimSpace(text)))
	if err != nil {
		return err
	}
	if err := syscall.Kill(pid, signal); err != nil {
		return fmt.Errorf("it had stopped by itself: %w", err)
	}
	return until(func() error {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if len(threads) > 1 || len(stat) > 0 && !bytes.Contains(stat, []byte(") Z ")) { // its list of files empties before they close
			return fmt.Errorf("process %d runs on", pid)
		}
		return nil
	})
}

func (n node) start() error {
	return n.program.run("dev", "start", "--dir", "net", "--operator", strconv.Itoa(n.operator), "--node", strconv.Itoa(n.index))
}

func (n node) ready() error {
	return n.program.run("node", "ready", "--config", n.config(), "--timeout", "60s")
}

func (n node) keptDisk() error {
	text, err := os.ReadFile(n.path("node.log"))
	if bytes.Contains(text, []byte("older than what this machine saved")) {
		return errors.New("its log calls its disk empty or old")
	}
	return err
}

// shareMachine follows a changed default.
func (n node) shareMachine() error {
	text, err := os.ReadFile(n.config())
	if err != nil {
		return err
	}
	return os.WriteFile(n.config(), append(text, "shares_machine = true\n"...), 0o600)
}
