package operator

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/archive"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/nodeconf"
)

func nodeAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --dir FOLDER --key FILE --network FILE --join HOST:PORT",
		Short: "Configure and run a further node of an operator",
		Long: `Write FOLDER/node.toml for a further node of an operator, and run it. It takes a new,
random index, and its share of the shards from the operator's other nodes.
No other operator has to do anything.
Later, start it with 'noterelay node run --config FOLDER/node.toml'.`,
		Example: "  noterelay node add --dir node --key operator.key --network network.toml --join 10.0.0.1:7401",
	}
	config := &nodeconf.File{Join: make([]nodeconf.Endpoint, 1)}
	dir := addNodeFlags(cmd, config, "this machine's address on the way to --join, port "+nodeconf.DefaultPort, "that address, port "+nodeconf.DefaultGossipPort)
	cmd.Flags().StringVar(&config.Key, "key", "", "the operator's key `file` (required)")
	cmd.Flags().StringVar(&config.Network, "network", "", "the network `file` (required)")
	cmd.Flags().Var(&config.Join[0], "join", "the gossip address of one of the operator's running nodes (required)")
	cmd.Flags().Var(&config.Advertise, "advertise", "what other operators dial (default --listen)")
	cmd.Flags().StringVar(&config.Archive, "archive", "", "the `place` for old history: a folder, or a bucket such as https://HOST/BUCKET (default in the data folder)")
	counter, neverRestored := addCounterFlags(cmd)
	command.Require(cmd, "key", "network", "join")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		path := filepath.Join(*dir, nodeConfigName)
		if err := command.MakeRoomFor(*dir, path); err != nil {
			return fmt.Errorf("%w, or start that node with 'noterelay node run --config %s'", err, path)
		}
		if err := chooseStorage(config, *dir, *counter, *neverRestored); err != nil {
			return err
		}
		if err := completeAddedNode(cmd, config); err != nil {
			return err
		}
		if err := config.Save(path); err != nil {
			return err
		}
		_, added, err := loadNode(cmd, path)
		if err == nil {
			err = files.Replace(foundingMark(path, added), []byte(foundingText), 0o644)
		}
		if err != nil {
			return err
		}
		return RunNode(cmd, path, func(*node.Config) {})
	}
	return cmd
}

// chooseStorage checks the durable counter and the archive that the flags name, and makes their paths absolute.
func chooseStorage(config *nodeconf.File, dir, counter string, neverRestored bool) (err error) {
	chosen := node.Config{Data: config.Data, Archive: config.Archive}
	if !filepath.IsAbs(chosen.Data) {
		chosen.Data, err = filepath.Abs(filepath.Join(dir, chosen.Data))
		if err != nil {
			return err
		}
	}
	if err := chooseCounter(&chosen, counter, neverRestored); err != nil {
		return command.FlagError("durable-counter", err)
	}
	if chosen.Archive != "" && !archive.IsURL(chosen.Archive) {
		chosen.Archive, err = filepath.Abs(chosen.Archive)
		if err != nil {
			return err
		}
	}
	if setting, err := chosen.Check(); err != nil && setting == "archive" {
		return command.FlagError(setting, err)
	}
	config.DurableCounter, config.Archive = chosen.DurableCounter, chosen.Archive
	return nil
}

// completeAddedNode finds mistakes before anything is written.
func completeAddedNode(cmd *cobra.Command, config *nodeconf.File) error {
	var failures [3]error
	config.Key, failures[0] = filepath.Abs(config.Key)
	config.Network, failures[1] = filepath.Abs(config.Network)
	var asker node.Config
	failures[2] = command.BadInput(loadOperator(&asker, config.Network, config.Key))
	if err := errors.Join(failures[:]...); err != nil {
		return err
	}
	sibling, err := net.DialTimeout("tcp", config.Join[0].Address, 5*time.Second)
	if err != nil {
		return command.FlagError("join", fmt.Errorf("%w\nGive the gossip setting of a running node. If that is empty, set it and restart that node first", err))
	}
	host, _, _ := net.SplitHostPort(sibling.LocalAddr().String())
	_ = sibling.Close()
	config.Listen.Address = cmp.Or(config.Listen.Address, net.JoinHostPort(host, nodeconf.DefaultPort))
	config.Gossip.Address = cmp.Or(config.Gossip.Address, net.JoinHostPort(host, nodeconf.DefaultGossipPort))
	if listenHost, port, _ := net.SplitHostPort(config.Listen.Address); listenHost == "" || net.ParseIP(listenHost).IsUnspecified() {
		config.Advertise.Address = cmp.Or(config.Advertise.Address, net.JoinHostPort(host, port))
	}
	err = errors.Join(checkFree("listen", config.Listen), checkFree("gossip", config.Gossip), checkFree("admin", config.Admin), checkFree("web-listen", config.Web))
	if err != nil {
		return err
	}
	asker.Listen, asker.Advertise, asker.Gossip, asker.Join = config.Listen.Address, config.Advertise.Address, config.Gossip.Address, []string{config.Join[0].Address}
	config.Index, err = node.FreeIndex(cmd.Context(), asker)
	if err != nil {
		return command.FlagError("join", err)
	}
	return nil
}

func checkFree(flag string, e nodeconf.Endpoint) error {
	if e.Address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", e.Address)
	if err != nil {
		return command.FlagError(flag, fmt.Errorf("%w: choose another", err))
	}
	return listener.Close()
}
