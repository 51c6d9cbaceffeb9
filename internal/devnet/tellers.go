package devnet

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/pause"
)

// noOperator is the Operator of the tellers' host.
const noOperator = -1

// TellerHost is the process that runs all the tellers. Stop, Kill and Signal take it like a node. Its Dir holds their keys.
func (n *Net) TellerHost() Node { return Node{Operator: noOperator, Dir: n.path("tellers")} }

// Processes returns the tellers' host, and every node and gateway.
func (n *Net) Processes() []Node {
	if n.Shape.Tellers == 0 {
		return n.Servers()
	}
	return append(n.Servers(), n.TellerHost())
}

func (n *Net) command(node Node) *exec.Cmd {
	if node.Operator != noOperator {
		return n.options.Command(node)
	}
	return exec.Command(n.options.Program, "teller", "run", "--network", n.NetworkFile(), "--token", n.TokenFile(), "--account", n.AccountFile(),
		"--key", node.Dir, "--state", filepath.Join(node.Dir, "state"), "--pid-file", node.pidFile())
}

// StartTellers starts the tellers' host unless it runs, and returns once each teller has joined the treasury.
func (n *Net) StartTellers(ctx context.Context) error {
	if n.Shape.Tellers == 0 || n.options.OwnTellers {
		return nil
	}
	hosts := []Node{n.TellerHost()}
	err := n.change(ctx, hosts, func() error {
		if err := awaitEnding(ctx, hosts); err != nil {
			return err
		}
		return n.spawnAll(ctx, hosts)
	})
	if err != nil {
		return err
	}
	return n.awaitTellers(ctx, hosts[0])
}

func (n *Net) awaitTellers(ctx context.Context, host Node) error {
	keys, err := files.ReadTellerKeys(host.Dir)
	if err != nil {
		return err
	}
	c, err := n.Client(client.Options{Timeout: joinPatience})
	if err != nil {
		return err
	}
	defer c.Close()
	return pause.Until(ctx, pollEvery, func() (bool, error) {
		if pid, err := host.PID(); pid == 0 {
			return false, errors.Join(err, host.failure())
		}
		for ; len(keys) > 0; keys = keys[1:] {
			if head, err := c.Head(ctx, keys[0].Key, keys[0].Address()); head.Number == 0 {
				return false, err
			}
		}
		return true, nil
	})
}
