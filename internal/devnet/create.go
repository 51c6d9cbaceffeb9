package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/nodeconf"
)

// ErrOccupied is Create's error for a folder in which it would overwrite something.
var ErrOccupied = errors.New("is in the way: use an empty folder")

// Create makes a new network in dir: keys, files, and each node's first disk.
// It starts nothing, overwrites nothing, and removes what it made if it fails.
func Create(ctx context.Context, dir string, shape Shape, options Options) (*Net, error) {
	n, err := newNet(dir, options)
	err = errors.Join(err, shape.Check(), CheckLoops(options.Loops))
	if err != nil {
		return nil, err
	}
	n.Shape = shape
	if err := os.MkdirAll(n.Dir, 0o700); err != nil {
		return nil, err
	}
	unlock, err := lock(ctx, n.path(lockName))
	if err != nil {
		return nil, err
	}
	defer unlock()
	made := []string{n.NetworkFile(), n.TokenFile(), n.AccountFile(), n.AuditorKeyFile(), n.BankKeyFile(),
		n.TellerHost().Dir, files.RecoveryFolder(n.TellerHost().Dir),
		n.path("desks"), n.path("operators"), n.path(listingName), n.path(gatewaysName), n.path(shapeName), n.path(boundName)}
	for _, path := range made {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s %w", path, ErrOccupied)
		}
	}
	if err := n.populate(ctx); err != nil {
		for _, path := range made {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return nil, err
	}
	return n, nil
}

func (n *Net) populate(ctx context.Context) error {
	network, err := n.createOperators()
	if err := errors.Join(err, n.createTreasury(), n.createConfigs()); err != nil {
		return err
	}
	if err := n.createGateways(network); err != nil {
		return err
	}
	if err := n.assignPorts(ctx, network); err != nil {
		return err
	}
	if err := n.SetLoops(ctx); err != nil {
		return err
	}
	if err := errors.Join(n.createDisks(ctx), n.writeListing()); err != nil {
		return err
	}
	return writeJSON(files.Replace, n.path(shapeName), n.Shape)
}

func newKey(path string) (format.Key, error) {
	key := format.GenerateKey()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return key, err
	}
	return key, files.WriteKey(path, key)
}

func (n *Net) createOperators() (_ *format.Network, err error) {
	keys := make([]format.Key, n.Shape.Operators)
	cards := make([]format.Operator, len(keys))
	for i := range keys {
		keys[i], err = newKey(n.OperatorKeyFile(i))
		if err != nil {
			return nil, err
		}
		cards[i] = format.Operator{Name: "operator-" + strconv.Itoa(i), Key: keys[i].Address()}
	}
	network, err := format.NewNetwork("local", n.Shape.Shards, cards)
	if err != nil {
		return nil, err
	}
	return network, files.WriteToken(n.TokenFile(), format.IssueToken(network, keys[0], math.MaxInt32))
}

func (n *Net) createTreasury() error {
	auditor, auditorErr := newKey(n.AuditorKeyFile())
	bank, bankErr := newKey(n.BankKeyFile())
	tellers, err := files.EnsureTellerKeys(n.TellerHost().Dir, n.Shape.Tellers)
	if err := errors.Join(auditorErr, bankErr, err); err != nil {
		return err
	}
	account := &format.Account{Name: "treasury", Auditors: []format.Address{auditor.Address()}, Banks: []format.Address{bank.Address()}}
	for desk := range n.Shape.Desks {
		key, err := newKey(n.DeskKeyFile(desk))
		if err != nil {
			return err
		}
		account.Partitions = append(account.Partitions, key.Address())
	}
	account.Partitions, account.Tellers.Addresses = append(account.Partitions, tellers...), tellers
	return files.WriteAccount(n.AccountFile(), account)
}

// createConfigs writes relative paths only, so that the folder can be copied.
func (n *Net) createConfigs() error {
	for _, node := range n.Nodes() {
		config := nodeconf.File{
			Network: "../../../network.toml", Key: "../operator.key", Index: uint32(node.Index),
			Listen: nodeconf.Endpoint{Address: "127.0.0.1:1"}, // until assignPorts
			Data:   dataName, PIDFile: filepath.Base(node.pidFile()), SharesMachine: !n.Shape.AsDeployed, HotWindowS: n.Shape.HotWindowS,
		}
		if n.Shape.Disposable {
			config.Runtime = "runtime"
		}
		if err := errors.Join(os.MkdirAll(node.Dir, 0o700), n.saveConfig(node, &config)); err != nil {
			return err
		}
	}
	return nil
}

// counterFlags chooses no durable counter, unless the program is an older release, which has no such flag.
func (n *Net) counterFlags(ctx context.Context) []string {
	const flag = "--no-durable-counter"
	help, _ := exec.CommandContext(ctx, n.options.Program, "node", "init", "--help").Output()
	if !bytes.Contains(help, []byte(flag)) {
		return nil
	}
	return []string{flag}
}

func (n *Net) createDisks(ctx context.Context) error {
	counter := n.counterFlags(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for _, node := range n.Nodes() {
		group.Go(func() error {
			nodes := strconv.Itoa(n.Shape.NodesPerOperator)
			args := []string{"node", "init", "--config", node.ConfigFile(), "--nodes", nodes}
			output, err := exec.CommandContext(ctx, n.options.Program, append(args, counter...)...).CombinedOutput()
			if err != nil {
				return fmt.Errorf("create the disk of %v: %w: %s", node, err, output)
			}
			return nil
		})
	}
	return group.Wait()
}
