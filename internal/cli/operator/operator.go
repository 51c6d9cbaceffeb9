// Package operator has the commands of those who run or watch the network: operator, network, seat, node,
// gateway, token, status and live.
package operator

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/files/loopback"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/transport"
)

// The names inside an operator's folder.
const (
	operatorKeyName = "operator.key"
	networkName     = "network.toml"
	nodeConfigName  = "node.toml"
)

func Command() *cobra.Command {
	const example = "  noterelay operator new --dir acme --name acme --seed relay.acme.example:7400"
	cmd := &cobra.Command{
		Use:   "new --dir FOLDER --name NAME --seed HOST:PORT",
		Short: "Make an operator's secret key, its public card, and its first node's configuration",
		Long: `Make an operator's secret key, its public card, and its first node's configuration.
Send only the card to the other founders. Nothing is ever overwritten.`,
		Example: example,
	}
	var card format.Operator
	config := &nodeconf.File{Network: networkName, Key: operatorKeyName}
	dir := addNodeFlags(cmd, config, "the first seed's port", "none")
	cmd.Flags().StringVar(&card.Name, "name", "", "the organisation's name (required)")
	cmd.Flags().StringSliceVar(&card.Seeds, "seed", nil, "the public `host:port` of a node; repeat it for several (required)")
	cmd.Flags().StringSliceVar(&card.Web, "web", nil, "the public `URL` for browsers, such as wss://relay.acme.example/relay")
	command.Require(cmd, "name", "seed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key := format.GenerateKey()
		card.Key = key.Address()
		if err := files.CheckOperator(card); err != nil {
			return command.BadInput(err)
		}
		if err := listenAsOnCard(config, card); err != nil {
			return err
		}
		keyFile, cardFile, configFile := filepath.Join(*dir, operatorKeyName), filepath.Join(*dir, "card.toml"), filepath.Join(*dir, nodeConfigName)
		if err := command.MakeRoomFor(*dir, keyFile, cardFile, configFile); err != nil {
			return err
		}
		if err := files.WriteKey(keyFile, key); err != nil {
			return err
		}
		if err := errors.Join(files.WriteOperator(cardFile, card), config.Save(configFile)); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"address": card.Key, "key": keyFile, "card": cardFile, "config": configFile}, fmt.Sprintf(
			"%s\tsecret: back it up, and give it to your own nodes only\n%s\tpublic: send it to the other operators\n%s\tyour first node's settings\n"+
				"Next: 'noterelay network found' for a new network, or 'noterelay seat propose' for one that runs.",
			keyFile, cardFile, configFile))
	}
	group := &cobra.Command{Use: "operator", Short: "Become one of a new network's operators", Example: example}
	group.AddCommand(cmd)
	return group
}

// addNodeFlags adds the flags that a new configuration is made from, and returns its folder.
func addNodeFlags(cmd *cobra.Command, config *nodeconf.File, defaultListen, defaultGossip string) *string {
	flags := cmd.Flags()
	config.Admin.Address = nodeconf.DefaultAdmin
	flags.StringVar(&config.Data, "data", "data", "the node's data `folder`, relative to --dir")
	flags.Var(&config.Listen, "listen", "where the node serves clients and peers (default "+defaultListen+")")
	flags.Var(&config.Gossip, "gossip", "where it hears its operator's other nodes (default "+defaultGossip+")")
	flags.Var(&config.Admin, "admin", "where it serves metrics, checks and the node commands")
	flags.Var(&config.Web, "web-listen", "where it serves browsers")
	dir := flags.String("dir", "", "the `folder` for the new files (required)")
	command.Require(cmd, "dir")
	return dir
}

// listenAsOnCard fills in the settings that the card's public addresses imply.
func listenAsOnCard(config *nodeconf.File, card format.Operator) error {
	config.Listen.Address = cmp.Or(config.Listen.Address, bindFor(card.Seeds[0]))
	if config.Gossip.Address != "" {
		config.Advertise.Address = card.Seeds[0]
	}
	if len(card.Web) == 0 || config.Web.Address != "" {
		return nil
	}
	web, err := url.Parse(card.Web[0])
	if err != nil || web.Scheme != "ws" || web.Port() == "" {
		return command.BadInput(errors.New("give --web-listen too: the host:port behind your TLS proxy, or the one that web_cert and web_key will secure"))
	}
	if web.Path != transport.RelayPath { // with no proxy to rewrite it, browsers would never connect
		return command.FlagError("web", fmt.Errorf("a node serves wallets at %s, so give ws://%s%[1]s", transport.RelayPath, web.Host))
	}
	config.Web.Address = bindFor(web.Host)
	return nil
}

// bindFor returns what to listen on, to be reached at a public host:port. That host may be a router's.
func bindFor(public string) string {
	if loopback.Is(public) {
		return public
	}
	_, port, _ := net.SplitHostPort(public)
	return ":" + port
}
