package devnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"

	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/pause"
)

// awaitEnding waits until those of the nodes that have been told to stop are gone. A start would take them for running, and leave none.
func awaitEnding(ctx context.Context, nodes []Node) error {
	ctx, cancel := context.WithTimeout(ctx, 3*stopGrace)
	defer cancel()
	for _, node := range nodes {
		err := pause.Until(ctx, pollEvery, func() (bool, error) {
			ending, err := node.ending()
			return !ending, err
		})
		if err != nil {
			return fmt.Errorf("%v is stopping, and has not ended: %w", node, err)
		}
	}
	return nil
}

func (n Node) ending() (bool, error) {
	pid, err := n.PID()
	if pid == 0 {
		text, _ := os.ReadFile(n.pidFile()) // it may never have run
		last, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
		return dying(last), err
	}
	if toldToEnd(pid) {
		return true, nil
	}
	lasting, err := nodeconf.LastingHolder(n.pidFile())
	return lasting == 0, err
}

var pendingSignals = regexp.MustCompile(`(?m)^ShdPnd:\s*(\w+)`)

// toldToEnd reports whether a process has yet to act on a signal that ends it. A large one takes a while to die of SIGKILL.
func toldToEnd(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // one that has gone has no signals
	found := pendingSignals.FindSubmatch(status)
	if found == nil {
		return false
	}
	pending, _ := strconv.ParseUint(string(found[1]), 16, 64)
	return pending&(1<<(syscall.SIGKILL-1)|1<<(syscall.SIGTERM-1)|1<<(syscall.SIGINT-1)) != 0
}
