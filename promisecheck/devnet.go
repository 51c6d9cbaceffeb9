package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

// A devnet is a local network, driven through the program's dev commands.
type devnet struct {
	program, dir string
	yielding     bool // its nodes run at a lower priority than the load
}

// A node is an entry of nodes.json, or of gateways.json.
type node struct {
	Operator int    `json:"operator"`
	Node     int    `json:"node"`
	PID      int    `json:"pid"`
	Data     string `json:"data_dir"`
}

func (d devnet) dev(args ...string) error {
	_, err := d.command(append(append([]string{"dev"}, args...), "--dir", d.dir)...)
	return err
}

func (d devnet) command(args ...string) (string, error) {
	output, err := exec.Command(d.program, args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("noterelay %v: %w: %s", args, err, output)
	}
	return string(output), nil
}

func (d devnet) nodes() ([]node, error) { return d.listed("nodes.json") }

func (d devnet) listed(file string) (nodes []node, err error) {
	text, err := os.ReadFile(filepath.Join(d.dir, file))
	if err != nil {
		return nil, err
	}
	return nodes, json.Unmarshal(text, &nodes)
}

// An action is done to one node.
type action func(node) error

func (d devnet) up(nodesPerOperator, gateways int, loops string) error {
	args := []string{"up", "--desks", "1", "--tellers", "0", "--hot-window-s", hotWindow,
		"--nodes-per-operator", strconv.Itoa(nodesPerOperator), "--gateways-per-operator", strconv.Itoa(gateways)}
	if loops != "" {
		args = append(args, "--loops", loops)
	}
	if err := d.dev(args...); err != nil {
		return err
	}
	return d.yield(func(node) bool { return true })
}

func (d devnet) start(n node) error {
	if err := d.dev("start", "--operator", strconv.Itoa(n.Operator), "--node", strconv.Itoa(n.Node)); err != nil {
		return err
	}
	return d.yield(func(started node) bool { return started.Data == n.Data })
}

// yield lowers some nodes' priority, if the network is to. Otherwise, on full cores, all the clients
// in this process together get the share of one node, and starve while the nodes make ever smaller batches.
func (d devnet) yield(which func(node) bool) error {
	if !d.yielding {
		return nil
	}
	nodes, err := d.nodes()
	for _, n := range nodes {
		if n.PID > 0 && which(n) {
			lowerPriority(n.PID)
		}
	}
	return err
}

// lowerPriority leaves a node a third of its weight. That only saves time, so the kernel may decline.
func lowerPriority(pid int) {
	const niceness = 5
	_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, niceness)
	// Linux may share CPU between sessions first, and each node has its own. It allows ten such changes a second.
	_ = until(context.Background(), func() error {
		err := os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte(strconv.Itoa(niceness)), 0o600)
		if errors.Is(err, syscall.EAGAIN) {
			return err
		}
		return nil
	})
}

func send(signal syscall.Signal) action {
	return func(n node) error {
		if n.PID <= 0 {
			return fmt.Errorf("node %d of operator %d stopped by itself", n.Node, n.Operator)
		}
		return syscall.Kill(n.PID, signal)
	}
}

// gone waits until a killed node's last thread has let go of its files.
func gone(n node) error {
	return until(context.Background(), func() error {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.PID))
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID))
		if len(threads) > 1 || len(stat) > 0 && !bytes.Contains(stat, []byte(") Z ")) { // its list of files empties before they close
			return fmt.Errorf("process %d did not end", n.PID)
		}
		return nil
	})
}

func wipe(n node) error    { return os.RemoveAll(n.Data) }
func backUp(n node) error  { return os.CopyFS(n.Data+".old", os.DirFS(n.Data)) }
func restore(n node) error { return os.Rename(n.Data+".old", n.Data) }

func (n node) config() string { return filepath.Join(filepath.Dir(n.Data), "node.toml") }

// set changes a setting that names a folder.
func (n node) set(name, folder string) error { return n.setTo(name, "'"+folder+"'") }

func (n node) setTo(name, value string) error {
	text, err := os.ReadFile(n.config())
	if err != nil {
		return err
	}
	line := regexp.MustCompile(`(?m)^` + name + ` = .*$`)
	if !line.Match(text) {
		return fmt.Errorf("%s does not set %s", n.config(), name)
	}
	return os.WriteFile(n.config(), line.ReplaceAll(text, fmt.Appendf(nil, "%s = %s", name, value)), 0o600)
}

// reboot gives a node a new runtime folder, as the runbook's drill does.
func reboot(n node) error { return n.set("runtime", fmt.Sprint("boot-", int64(now()))) }

// keepCounter moves a node's write counter to a new folder that outlasts reboots.
func keepCounter(n node) error {
	folder, err := os.MkdirTemp(filepath.Dir(n.Data), "counter-")
	if err != nil {
		return err
	}
	return n.set("durable_counter", filepath.Base(folder))
}

func dropCounter(n node) error { return n.set("durable_counter", "") }

// setGrace changes how long a node lets a silent sibling keep its shards. 0 is the default.
func setGrace(seconds int) action {
	return func(n node) error { return n.setTo("grace_seconds", strconv.Itoa(seconds)) }
}
