package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/pause"
)

const (
	pollEvery = 5 * time.Millisecond
	stopGrace = 10 * time.Second // between SIGTERM and SIGKILL
)

// Start starts those of the nodes that are not running, or are stopping, on whatever their
// data folders hold, and returns once the processes run. If the whole network was
// down and one of its ports is taken, all nodes move to new ports first.
// If it was not, a taken port is an error.
func (n *Net) Start(ctx context.Context, nodes ...Node) error {
	return n.change(ctx, nodes, func() error {
		if err := awaitEnding(ctx, nodes); err != nil {
			return err
		}
		running, err := Running(n.Servers())
		if err != nil {
			return err
		}
		start := func() error { return n.start(ctx, nodes) }
		if len(running) == 0 { // the ports may move, which no other start must miss
			return n.alone(ctx, start)
		}
		return start()
	})
}

func (n *Net) start(ctx context.Context, nodes []Node) error {
	if err := n.claimPorts(ctx, nodes); err != nil {
		return err
	}
	return n.spawnAll(ctx, nodes)
}

func (n *Net) spawnAll(ctx context.Context, nodes []Node) error {
	exits := map[Node]<-chan error{}
	for _, node := range nodes {
		pid, err := node.PID()
		if err == nil && pid == 0 {
			exits[node], err = n.spawn(node)
		}
		if err != nil {
			return fmt.Errorf("start %v: %w", node, err)
		}
	}
	for node, exit := range exits {
		if err := awaitStart(ctx, node, exit); err != nil {
			return err
		}
	}
	return nil
}

// Signal sends a signal, such as SIGSTOP or SIGCONT, to those of the nodes that run.
func (n *Net) Signal(signal syscall.Signal, nodes ...Node) error {
	_, err := signalAll(signal, nodes)
	return err
}

// signalAll returns the processes that it has signalled.
func signalAll(signal syscall.Signal, nodes []Node) (pids []int, _ error) {
	var failures []error
	for _, node := range nodes {
		pid, err := node.PID()
		if pid != 0 {
			pids, err = append(pids, pid), syscall.Kill(pid, signal)
		}
		if err != nil && !errors.Is(err, syscall.ESRCH) {
			failures = append(failures, fmt.Errorf("signal %v: %w", node, err))
		}
	}
	return pids, errors.Join(failures...)
}

// Kill sends SIGKILL to the nodes, and returns once they are gone.
func (n *Net) Kill(ctx context.Context, nodes ...Node) error {
	return n.change(ctx, nodes, func() error { return n.end(ctx, syscall.SIGKILL, nodes) })
}

// Stop stops the nodes gracefully, paused ones too. It kills those that take over 10 seconds.
func (n *Net) Stop(ctx context.Context, nodes ...Node) error {
	return n.change(ctx, nodes, func() error {
		patience, cancel := context.WithTimeout(ctx, stopGrace)
		defer cancel()
		if n.end(patience, syscall.SIGTERM, nodes) == nil {
			return nil
		}
		return n.end(ctx, syscall.SIGKILL, nodes)
	})
}

// Close kills every process, and leaves the folder.
func (n *Net) Close() error { return n.Kill(context.Background(), n.Processes()...) }

func (n *Net) end(ctx context.Context, signal syscall.Signal, nodes []Node) error {
	pids, err := signalAll(signal, nodes)
	if err := errors.Join(err, n.Signal(syscall.SIGCONT, nodes...)); err != nil {
		return err
	}
	return awaitAll(ctx, pids, Gone)
}

// spawn starts a node's process. The channel gets its end.
func (n *Net) spawn(node Node) (<-chan error, error) {
	if node.Gateway {
		if err := n.reappoint(node); err != nil {
			return nil, err
		}
	}
	log, err := os.OpenFile(node.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	cmd := n.command(node)
	cmd.Stdout, cmd.Stderr = log, log
	// In a group of its own, a node does not get the terminal's Ctrl-C. Only one that outlives the terminal
	// gets a session: Linux shares CPU between sessions, and a thousand of them would starve the load.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: n.options.Detached, Setpgid: !n.options.Detached}
	if !n.options.Detached {
		dieWithParent(cmd.SysProcAttr)
	}
	started, exit := make(chan error), make(chan error, 1)
	go func() {
		// The thread lends the node its CPUs and its scheduling, and must live as long as the node. It ends with this goroutine.
		runtime.LockOSThread()
		err := n.startPinned(cmd, node)
		started <- err
		if err == nil {
			exit <- cmd.Wait()
		}
	}()
	return exit, <-started
}

func (n *Net) startPinned(cmd *exec.Cmd, node Node) error {
	if cpus := n.cpusOf(node.Operator); len(cpus) > 0 {
		if err := pinThread(cpus); err != nil {
			return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
		}
	}
	cores, sharers := n.coresOf(node.Operator)
	// Among many nodes to a core, a second thread finds no core free, and waking it costs more than the work.
	threads := max(1, min(cores, 8*cores/sharers))
	if node.Gateway { // all of an operator's together have half of its cores
		threads = max(1, (threads+1)/2/n.Shape.GatewaysPerOperator)
	}
	cmd.Env = append(cmd.Environ(), fmt.Sprintf("GOMAXPROCS=%d", threads))
	crowded := sharers > 8*cores
	if crowded {
		waitInCrowd()
	}
	err := cmd.Start()
	if err == nil && crowded { // clients that the nodes starve would take every node for frozen
		_ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, 10) // it may have stopped already
	}
	return err
}

func awaitStart(ctx context.Context, node Node, exit <-chan error) error {
	return pause.Until(ctx, pollEvery, func() (bool, error) {
		if len(exit) > 0 {
			return false, node.failure()
		}
		pid, err := node.PID()
		return pid != 0, err
	})
}

// failure describes a node that should be running and is not.
func (n Node) failure() error {
	log, _ := os.ReadFile(n.LogFile())
	log = bytes.TrimSpace(log)
	return fmt.Errorf("%v has stopped; %s ends with: %s", n, n.LogFile(), log[bytes.LastIndexByte(log, '\n')+1:])
}

// Running returns those of the nodes whose process exists, paused or not.
func Running(nodes []Node) ([]Node, error) {
	var failures []error
	running := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		pid, err := node.PID()
		failures = append(failures, err)
		return pid == 0
	})
	return running, errors.Join(failures...)
}
