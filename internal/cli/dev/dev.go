// Package dev has the commands that try out or measure a network: demo, dev and bench.
package dev

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/devnet"
)

func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "dev",
		Short:   "Run a network of real node processes on this machine",
		Example: "  noterelay dev up --dir net",
	}
	dir := cmd.PersistentFlags().String("dir", "", "the network's `folder` (required)")
	cobra.CheckErr(cmd.MarkPersistentFlagRequired("dir"))
	cobra.CheckErr(cmd.MarkPersistentFlagDirname("dir"))
	cmd.AddCommand(devUpCommand(dir), devStartCommand(dir), devDownCommand(dir))
	return cmd
}

func devUpCommand(dir *string) *cobra.Command {
	shape := devnet.DefaultShape()
	var timeout time.Duration
	var setUpOnly bool
	var loops []int
	cmd := &cobra.Command{
		Use:   "up --dir FOLDER",
		Short: "Create a local network, or start the one in the folder",
		Long: `Create a local network, or start the one in the folder, and return once it serves.

Each node is a process on a free loopback port, and runs until 'dev down'. So does
the host of the tellers. The folder gets network.toml, token, treasury.toml, auditor.key,
bank.key, desks/0.key and so on, tellers/, and nodes.json.

A stopped network can be copied elsewhere and started there. The copy has the same id,
so give its clients a --state of their own. A folder of an earlier release gets tellers too.`,
		Example: `  noterelay dev up --dir net
  export NOTERELAY_NETWORK=$PWD/net/network.toml NOTERELAY_TOKEN=$PWD/net/token`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			local, err := openOrCreate(ctx, cmd, *dir, shape, loops)
			if err != nil {
				return err
			}
			if setUpOnly {
				return setUp(ctx, cmd, local)
			}
			if err := local.UpWithTellers(ctx, shape.Tellers); err != nil {
				return fmt.Errorf("%w\nNodes that started are left running: stop them with 'noterelay dev down --dir %s'", err, *dir)
			}
			command.Progress(cmd, "The desks' key files say \"credit-from: anyone\", so any sender can add to their balances. Wallets credit only what the desks pay.")
			return command.Emit(cmd, map[string]any{"dir": local.Dir, "network": local.NetworkFile(), "token": local.TokenFile(), "account": local.AccountFile()},
				fmt.Sprintf("The network is up. Operators: %d. Desks: %d. Tellers: %d. To use it:\n  export %s=%q %s=%q",
					local.Shape.Operators, local.Shape.Desks, local.Shape.Tellers, session.NetworkVariable, local.NetworkFile(), session.TokenVariable, local.TokenFile()))
		},
	}
	cmd.Flags().IntVar(&shape.Operators, "operators", shape.Operators, "operators in a new network")
	cmd.Flags().IntVar(&shape.NodesPerOperator, "nodes-per-operator", shape.NodesPerOperator, "nodes that each of them runs")
	cmd.Flags().IntSliceVar(&loops, "loops", nil, "`loops` of each node from its next start, or a list such as 1,4 that the nodes take in turn (default by its share of the cores)")
	cmd.Flags().IntVar(&shape.GatewaysPerOperator, "gateways-per-operator", 0, "gateways that each of them runs, listed in gateways.json")
	cmd.Flags().IntVar(&shape.Desks, "desks", shape.Desks, "desks in its treasury")
	cmd.Flags().IntVar(&shape.Tellers, "tellers", shape.Tellers, "tellers in its treasury; with 0 it cannot pay wallets")
	cmd.Flags().IntVar(&shape.Shards, "shards", shape.Shards, "slices of its address space")
	cmd.Flags().Uint32Var(&shape.HotWindowS, "hot-window-s", 0, "`seconds` after which its history goes to the archives (default an hour)")
	cmd.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for it to serve")
	cmd.Flags().BoolVar(&setUpOnly, "set-up-only", false, "leave nothing running, for a supervisor such as Compose")
	return cmd
}

// setUp runs a new network just until its desks have joined.
func setUp(ctx context.Context, cmd *cobra.Command, local *devnet.Net) error {
	if !local.DesksAreBound() {
		if err := errors.Join(local.Up(ctx), local.Stop(cmd.Context(), local.Processes()...)); err != nil {
			return err
		}
	}
	return command.Emit(cmd, map[string]any{"dir": local.Dir}, "The network is set up in "+local.Dir)
}

func openOrCreate(ctx context.Context, cmd *cobra.Command, dir string, shape devnet.Shape, loops []int) (*devnet.Net, error) {
	if err := errors.Join(shape.Check(), devnet.CheckLoops(loops)); err != nil {
		return nil, command.BadInput(err)
	}
	local, err := openLocal(dir, loops...)
	if errors.Is(err, devnet.ErrNoNetwork) {
		command.Progress(cmd, "Creating a network in %s", dir)
		local, err = devnet.Create(ctx, dir, shape, detached(loops))
		if errors.Is(err, devnet.ErrOccupied) {
			err = command.BadInput(err)
		}
	}
	if err != nil {
		return nil, err
	}
	for name, has := range map[string]int{"operators": local.Shape.Operators, "nodes-per-operator": local.Shape.NodesPerOperator, "gateways-per-operator": local.Shape.GatewaysPerOperator,
		"desks": local.Shape.Desks, "tellers": local.Shape.Tellers, "shards": local.Shape.Shards, "hot-window-s": int(local.Shape.HotWindowS)} {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() != strconv.Itoa(has) && (name != "tellers" || !local.Older) {
			return nil, command.BadInput(fmt.Errorf("the network in %s was created with --%s %d: drop the flag, or use another folder", dir, name, has))
		}
	}
	return local, local.SetLoops(ctx)
}

func detached(loops []int) devnet.Options { return devnet.Options{Detached: true, Loops: loops} }

func openLocal(dir string, loops ...int) (*devnet.Net, error) {
	if dir == "" {
		return nil, command.BadInput(errors.New("--dir is empty: name the network's folder"))
	}
	local, err := devnet.Open(dir, detached(loops))
	if errors.Is(err, devnet.ErrNoNetwork) {
		err = fmt.Errorf("%w: create one with 'noterelay dev up --dir %s'", err, dir)
	}
	return local, command.BadInput(err)
}

func devStartCommand(dir *string) *cobra.Command {
	var operator, index int
	cmd := &cobra.Command{
		Use:     "start --dir FOLDER --operator I [--node J]",
		Short:   "Start stopped nodes again, on whatever their data folders hold, and their gateways",
		Example: "  noterelay dev start --dir net --operator 2",
		RunE: func(cmd *cobra.Command, _ []string) error {
			local, err := openLocal(*dir)
			if err != nil {
				return err
			}
			if err := errors.Join(command.CheckIndex("--operator", operator, local.Shape.Operators), command.CheckIndex("--node", index, local.Shape.NodesPerOperator)); err != nil {
				return err
			}
			nodes := local.Operators(operator)
			if cmd.Flags().Changed("node") {
				nodes = nodes[index : index+1]
			}
			if err := local.Start(cmd.Context(), slices.Concat(nodes, local.GatewaysOf(operator))...); err != nil {
				return err
			}
			return command.Emit(cmd, map[string]int{"operator": operator, "running": len(nodes)},
				fmt.Sprintf("Operator %d is started. 'noterelay status' shows when it votes.", operator))
		},
	}
	cmd.Flags().IntVar(&operator, "operator", 0, "the operator, from 0 (required)")
	cmd.Flags().IntVar(&index, "node", 0, "one of its nodes, from 0 (default all)")
	command.Require(cmd, "operator")
	return cmd
}

func devDownCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:     "down --dir FOLDER",
		Short:   "Stop every node and the tellers, and keep the data",
		Example: "  noterelay dev down --dir net",
		RunE: func(cmd *cobra.Command, _ []string) error {
			local, err := openLocal(*dir)
			if err != nil {
				return err
			}
			if err := local.Stop(cmd.Context(), local.Processes()...); err != nil {
				return err
			}
			return command.Emit(cmd, map[string]any{"dir": local.Dir, "running": 0}, "The network is stopped. Its data stays in "+local.Dir)
		},
	}
}
