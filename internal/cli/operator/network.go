package operator

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

func NetworkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "network",
		Short:   "Found a network from its operators' cards, or show one",
		Example: "  noterelay network found --name coop --out network.toml cards/*.toml",
	}
	cmd.AddCommand(networkFoundCommand(), networkTrustCommand(), networkUpdateCommand(), &cobra.Command{
		Use:     "show FILE",
		Short:   "Print a network's id and its operators",
		Example: "  noterelay network show network.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := command.NetworkInput.Read(args[0])
			if err != nil {
				return command.BadInput(err)
			}
			return emitNetwork(cmd, network)
		},
	})
	return cmd
}

func networkFoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found --name NAME --out FILE CARD...",
		Short: "Join the operators' public cards into the network file",
		Long: `Join the operators' public cards into the network file. It needs no secret, and the
order of the cards does not matter, so each founder can run it and compare the id.`,
		Example: "  noterelay network found --name coop --out network.toml cards/*.toml",
		Args:    cobra.MinimumNArgs(1),
	}
	name := cmd.Flags().String("name", "", "the network's name (required)")
	out := cmd.Flags().String("out", "", "the network `file` to create (required)")
	shards := cmd.Flags().Int("shards", 1024, "slices of the address space, which an operator's nodes share out")
	command.Require(cmd, "name", "out")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		cards, err := readCards(paths)
		if err != nil {
			return command.BadInput(err)
		}
		network, err := format.NewNetwork(command.FoundingName(*name), *shards, cards)
		if err != nil {
			return command.BadInput(err)
		}
		if err := command.MakeRoomFor(filepath.Dir(*out), *out); err != nil {
			return err
		}
		if err := files.WriteNetwork(*out, network); err != nil {
			return err
		}
		if spare := len(cards) - network.Majority(); spare < 2 {
			command.Progress(cmd, "Writes stop if %d of the %d operators fail, and none can be added later. If a card is missing, delete %s and found it again.",
				spare+1, len(cards), command.Printable(*out))
		}
		return emitNetwork(cmd, network)
	}
	return cmd
}

func networkTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust --account FILE",
		Short: "Name an account in the network file, so that wallets use its money",
		Long: `Add an account to the network file's trusted_accounts, and list its tellers. A wallet that
uses the file can then see and spend what that account pays it. The network keeps its id. Give the
new file to wallets, and to the operators, whose wallet page reads it when their nodes start.

If a change of members added the tellers, give a member's --key, which asks the operators for them.`,
		Example: "  noterelay network trust --network network.toml --account treasury.toml",
	}
	accountFile, flags := cmd.Flags().String("account", "", "the account's `file` (required)"), session.AddFlags(cmd)
	cmd.Flags().String("key", "", "the key `file` of one of the account's members, if it was founded without tellers")
	command.Require(cmd, "account")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, networkErr := session.LoadFrom(command.NetworkInput, flags.Network, "network", session.NetworkVariable)
		account, accountErr := command.AccountInput.Read(*accountFile)
		if err := errors.Join(networkErr, command.FlagError("account", accountErr)); err != nil {
			return err
		}
		tellers, err := session.LatestTellers(cmd, flags, account)
		if err != nil {
			return err
		}
		id := account.ID(network)
		network.Trust(id, tellers)
		if len(network.Tellers[id]) == 0 {
			command.Progress(cmd, "No tellers are listed, so wallets cannot use this account's money. Once a change of members has added them, repeat this with a member's --key.")
		}
		return rewriteNetwork(cmd, network)
	}
	return cmd
}

func readCards(paths []string) (cards []format.Operator, err error) {
	for _, path := range paths {
		card, err := command.OperatorInput.Read(path)
		if err != nil {
			return nil, err
		}
		if err := files.CheckSeeds(card); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		name := command.FoundingName(card.Name)
		if i := slices.IndexFunc(cards, func(o format.Operator) bool { return o.Key == card.Key || command.FoundingName(o.Name) == name }); i >= 0 {
			return nil, fmt.Errorf("%s and %s have the same name or key: give one card for each operator", paths[i], path)
		}
		cards = append(cards, card)
	}
	slices.SortFunc(cards, func(a, b format.Operator) int {
		return strings.Compare(command.FoundingName(a.Name), command.FoundingName(b.Name))
	})
	return cards, nil
}

func emitNetwork(cmd *cobra.Command, network *format.Network) error {
	var operators []map[string]any
	text := fmt.Sprintf("Network %s, with %d shards. Writes need %d of its %d operators.\nIts id is %v\n\nOPERATOR\tNAME\tKEY\tSEEDS\n",
		command.Printable(network.Name), network.Shards, network.Majority(), len(network.Operators), network.ID)
	for i, o := range network.Seats() {
		operators = append(operators, map[string]any{"operator": i, "name": o.Name, "key": o.Key, "seeds": o.Seeds})
		text += fmt.Sprintf("%d\t%s\t%v\t%s\n", i, command.Printable(o.Name), o.Key, command.Printable(strings.Join(o.Seeds, " ")))
	}
	for _, h := range network.Handovers() {
		text += fmt.Sprintf("\nHandover %d gave seat %d to %s.", h.Generation, h.Seat, command.Printable(h.Holder.Name))
	}
	tellers := map[format.Hash][]format.Address{}
	for _, account := range network.Trusted {
		text += fmt.Sprintf("\nWallets credit the desks of account %v", account)
		tellers[account] = append([]format.Address{}, network.Tellers[account]...)
		for _, teller := range tellers[account] {
			text += fmt.Sprintf("\n  teller %v", teller)
		}
	}
	return command.Emit(cmd, map[string]any{"id": network.ID, "trusted_accounts": append([]format.Hash{}, network.Trusted...), "tellers": tellers,
		"name": network.Name, "shards": network.Shards, "operators": operators, "handovers": network.Generation()}, text)
}
