package operator

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/protocol/access"
)

func GatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "gateway",
		Short:   "Take clients' connections off an operator's nodes",
		Example: "  noterelay gateway run --config gateway.toml",
	}
	addConfigured(cmd, gatewayNewCommand, gatewayRevokeCommand)
	cmd.AddCommand(gatewayRunCommand())
	return cmd
}

func gatewayNewCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "new --config FILE --dir FOLDER --address HOST:PORT",
		Short: "Make a folder with all that a further gateway needs",
		Long: `Make a folder with all that a further gateway needs, and list its address in this
operator's network file. The gateway gets a key of its own, which cannot vote.
No node has to run, or to restart.`,
		Example: "  noterelay gateway new --config node.toml --dir gateway-1 --address wallets.acme.example:7400",
	}
	config := &nodeconf.Gateway{Network: networkName, Key: command.GatewayKeyName, Admin: nodeconf.Endpoint{Address: nodeconf.DefaultAdmin}}
	var address nodeconf.Endpoint
	dir := cmd.Flags().String("dir", "", "the `folder` for the new files (required)")
	cmd.Flags().Var(&address, "address", "what clients dial; gateways behind one name or load balancer share it (required)")
	cmd.Flags().Var(&config.Listen, "listen", "where the gateway serves clients (default the port of --address)")
	cmd.Flags().Var(&config.Web, "web-listen", "where it serves browsers")
	cmd.Flags().Var(&config.Admin, "admin", "where it serves metrics and checks")
	command.Require(cmd, "dir", "address")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		file, operator, err := loadNode(cmd, *path)
		if err != nil {
			return err
		}
		added, err := listGateway(operator, address.Address)
		if err != nil {
			return command.FlagError("address", err)
		}
		key := format.GenerateKey()
		config.Appointment = format.Appoint(operator.Network, operator.Key, key.Address())
		config.Listen.Address = cmp.Or(config.Listen.Address, bindFor(address.Address))
		keyFile, networkFile, configFile := filepath.Join(*dir, command.GatewayKeyName), filepath.Join(*dir, networkName), filepath.Join(*dir, command.GatewayConfigName)
		if err := command.MakeRoomFor(*dir, keyFile, networkFile, configFile); err != nil {
			return err
		}
		if err := appendLine(issuedFile(*path), fmt.Sprintf("%s %v gateway %q", time.Now().UTC().Format(time.RFC3339), key.Address(), *dir)); err != nil {
			return err
		}
		if err := errors.Join(files.WriteKey(keyFile, key), files.WriteNetwork(networkFile, operator.Network), config.Save(configFile)); err != nil {
			return err
		}
		text := fmt.Sprintf("Made gateway %v.\nCopy %s to its machine, privately, and start it there with 'noterelay gateway run --config %s'.", key.Address(), *dir, configFile)
		if added {
			if err := files.WriteNetwork(file.Resolve(file.Network), operator.Network); err != nil {
				return err
			}
			text += fmt.Sprintf("\nClients use it once they have %s, which now lists it.", file.Resolve(file.Network))
		}
		return command.Emit(cmd, map[string]any{"gateway": key.Address(), "config": configFile}, text)
	}
	return cmd
}

// listGateway adds an address to the operator's gateways, and reports whether it is new there.
func listGateway(operator node.Config, address string) (added bool, _ error) {
	card, listed := operator.Network.Seat(operatorOf(operator)), operator.Network.Gateways
	if slices.Contains(card.Seeds, address) {
		return false, errors.New("that is a seed, at which the other operators must reach a node: give the gateway another host or port")
	} else if slices.Contains(listed[card.Key], address) {
		return false, nil
	} else if files.CheckSeeds(format.Operator{Seeds: []string{address}}) != nil {
		return false, fmt.Errorf("%q names no host that clients can dial: give one such as \"wallets.example.org:7400\"", address)
	}
	listed[card.Key] = append(listed[card.Key], address)
	return true, nil
}

func gatewayRevokeCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke --config FILE --gateway ADDRESS",
		Short: "Shut one of this operator's gateways out, for good",
		Long: `Shut one of this operator's gateways out, for good. Every node closes its links.
Whoever has its key can still pass for this operator with clients, for up to three days.`,
		Example: "  noterelay gateway revoke --config node.toml --gateway $(noterelay address --key gateway.key)",
	}
	cmd.Flags().String("gateway", "", "the `address` of the gateway's key, from "+issuedName+" (required)")
	command.Require(cmd, "gateway")
	return asAdmin(cmd, path, func(n *managedNode) error {
		key, err := addressFlag(cmd, "gateway")
		if err != nil {
			return err
		}
		warnUnlessIssued(cmd, *path, key.String())
		return n.revoke(cmd, access.Name{Operator: uint8(operatorOf(n.config)), ID: format.GatewayID(key)}, "the gateway "+key.String())
	})
}

func gatewayRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --config FILE",
		Short: "Serve until SIGTERM or Ctrl-C",
		Long: `Serve until SIGTERM or Ctrl-C, and log to standard error, one JSON object a line.
SIGHUP reloads the web certificate. A gateway stores nothing, so it may be stopped at any time.`,
		Example: "  noterelay gateway run --config gateway.toml",
	}
	path := cmd.Flags().String("config", "", "the gateway's configuration `file` (required)")
	command.Require(cmd, "config")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return runGateway(cmd, *path) }
	return cmd
}

func runGateway(cmd *cobra.Command, path string) error {
	file, config, err := loadGateway(path)
	if err != nil {
		return command.BadInput(err)
	}
	config.Log = command.AsService(cmd, jsonLog(file.LogLevel))
	release, err := holdPIDFile(cmd, path, file.Resolve(file.PIDFile))
	if err != nil {
		return err
	}
	defer release()
	go config.TakeMemory(cmd.Context())
	config.Reload = hangUps()
	config.Log.Info("starting", "version", command.Version, "build", command.Build(), "listen", config.Listen)
	if err := node.RunGateway(cmd.Context(), config); errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w\nThis gateway may be running already. If another program has the port, choose a free one in %s", err, path)
	} else if err != nil {
		return err
	}
	config.Log.Info("stopped")
	return nil
}

func loadGateway(path string) (*nodeconf.Gateway, node.GatewayConfig, error) {
	file, err := command.GatewayInput.Read(path)
	if err != nil {
		return nil, node.GatewayConfig{}, err
	}
	config := node.GatewayConfig{
		Appointment: file.Appointment, Listen: file.Listen.Address, Admin: file.Admin.Address,
		Web: file.Web.Address, WebCert: file.Resolve(file.WebCert), WebKey: file.Resolve(file.WebKey),
		MaxConnections: int(file.MaxConnections), SharesMachine: file.SharesMachine, StopWithin: stopWithin,
	}
	for _, n := range file.Nodes {
		config.Nodes = append(config.Nodes, n.Address)
	}
	var failures [3]error
	config.Network, failures[0] = command.NetworkInput.Read(file.Resolve(file.Network))
	config.Key, failures[1] = command.KeyInput.Read(file.Resolve(file.Key))
	config.Limits, failures[2] = node.ProcessLimits()
	if err := errors.Join(failures[:]...); err != nil {
		return nil, config, err
	}
	if err := file.CheckWeb(); err != nil {
		return nil, config, files.BlameSetting(path, "web", err)
	}
	if setting, err := config.Check(); err != nil {
		return nil, config, files.BlameSetting(path, setting, err)
	}
	return file, config, nil
}
