package account

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

func DirectoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "directory",
		Short:   "Sign the desks' names and the assets' decimals, which the wallet page shows",
		Example: "  noterelay directory draft --account treasury.toml --asset GOLD=3 --out directory.json *.card",
	}
	cmd.AddCommand(directoryDraftCommand(), directorySignCommand(), directoryShowCommand())
	return cmd
}

func directoryDraftCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "draft --account FILE --out FILE [--asset NAME=DECIMALS]... [CARD...]",
		Short:   "Write an unsigned directory, with the names on the desks' cards",
		Example: "  noterelay directory draft --account treasury.toml --asset USD=2 --asset GOLD=3 --out directory.json *.card",
		Args:    cobra.ArbitraryArgs,
	}
	newFile, loadNetwork := command.AddNewFileFlag(cmd, "directory"), session.AddNetworkFlag(cmd)
	accountFile := cmd.Flags().String("account", "", "the account's `file` (required)")
	assets := cmd.Flags().StringArray("asset", nil, "an asset's `NAME=DECIMALS`, as often as needed")
	command.Require(cmd, "account")
	cmd.RunE = func(cmd *cobra.Command, cards []string) error {
		out, outErr := newFile()
		network, networkErr := loadNetwork()
		account, accountErr := command.AccountInput.Read(*accountFile)
		desks, desksErr := namedDesks(cards)
		listed, assetsErr := parseAssets(*assets)
		if err := errors.Join(outErr, networkErr, command.FlagError("account", accountErr), command.BadInput(desksErr), command.FlagError("asset", assetsErr)); err != nil {
			return err
		}
		directory := &format.Directory{Account: account, Desks: desks, Assets: listed}
		if err := directory.Check(); err != nil {
			return command.BadInput(err)
		}
		if err := files.WriteDirectory(out, directory); err != nil {
			return command.FlagError("out", err)
		}
		return emitDirectory(cmd, network, directory)
	}
	return cmd
}

// namedDesks passes over auditors' cards, so that it can take all that the account was founded from.
func namedDesks(paths []string) (desks []format.NamedDesk, err error) {
	for _, path := range paths {
		card, err := command.MemberInput.Read(path)
		if err != nil {
			return nil, err
		}
		if card.Role == files.RoleDesk {
			desks = append(desks, format.NamedDesk{Name: card.Name, Address: card.Address})
		}
	}
	return desks, nil
}

func parseAssets(pairs []string) (assets []format.Asset, err error) {
	for _, pair := range pairs {
		name, digits, _ := strings.Cut(pair, "=")
		decimals, err := strconv.ParseUint(digits, 10, 8)
		if err != nil {
			return nil, fmt.Errorf("%.80q is not a name and its decimals, such as USD=2", pair)
		}
		assets = append(assets, format.Asset{Name: name, Decimals: uint8(decimals)})
	}
	return assets, nil
}

func directorySignCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sign --key FILE DIRECTORY",
		Short:   "Add a founding desk's signature to a directory's file",
		Example: "  noterelay directory sign --key fx.key directory.json",
	}
	loadKey := command.AddKeyFlag(cmd, "a desk that founded the account")
	return withDirectory(cmd, session.AddNetworkFlag(cmd), func(network *format.Network, path string, directory *format.Directory) error {
		key, err := loadKey()
		if err != nil {
			return err
		}
		if err := directory.Sign(network, key); err != nil {
			return command.FlagError("key", err)
		}
		if err := files.WriteDirectory(path, directory); err != nil {
			return err
		}
		return emitDirectory(cmd, network, directory)
	})
}

func directoryShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show DIRECTORY",
		Short: "Print a directory, and exit with 1 if wallets would not believe it",
		Long: `Print a directory, and exit with 1 if wallets would not believe it. Once it has enough
signatures, this asks the operators whether their keys have been replaced, and warns if it cannot.`,
		Example: "  noterelay directory show directory.json",
	}
	flags := session.AddFlags(cmd)
	loadNetwork := func() (*format.Network, error) {
		return session.LoadFrom(command.NetworkInput, flags.Network, "network", session.NetworkVariable)
	}
	return withDirectory(cmd, loadNetwork, func(network *format.Network, _ string, directory *format.Directory) error {
		if err := directory.Verify(network); err != nil {
			return errors.Join(emitDirectory(cmd, network, directory), err)
		}
		present, err := withoutReplaced(cmd, flags, directory)
		if err != nil { // as at a node, a key counts until a majority says otherwise
			command.Progress(cmd, "Warning: cannot tell whether its signers' keys have been replaced: %s", command.Printable(err.Error()))
		}
		err = present.Verify(network)
		if err != nil {
			err = fmt.Errorf("%w, since %d signed with keys that have been replaced", err, len(directory.Signatures)-len(present.Signatures))
		}
		return errors.Join(emitDirectory(cmd, network, present), err)
	})
}

// withoutReplaced returns the directory less the signatures of replaced keys, as far as the operators answer.
func withoutReplaced(cmd *cobra.Command, flags *session.Flags, directory *format.Directory) (*format.Directory, error) {
	c, err := flags.Connect(cmd)
	if err != nil {
		return directory, err
	}
	defer c.Close()
	return directory.WithoutReplaced(func(desk, signer format.Address) (bool, error) { return c.KeyReplaced(cmd.Context(), desk, signer) })
}

// withDirectory makes cmd read the network, and the directory that its one argument names.
func withDirectory(cmd *cobra.Command, loadNetwork func() (*format.Network, error), run func(network *format.Network, path string, directory *format.Directory) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		network, networkErr := loadNetwork()
		directory, directoryErr := command.DirectoryInput.Read(args[0])
		if err := errors.Join(networkErr, command.BadInput(directoryErr)); err != nil {
			return err
		}
		return run(network, args[0], directory)
	}
	return cmd
}

func emitDirectory(cmd *cobra.Command, network *format.Network, d *format.Directory) error {
	signed, needed := d.Signers(network)
	account := d.Account.ID(network)
	text := fmt.Sprintf("The directory of account %v\n", account)
	for _, desk := range d.Desks {
		text += fmt.Sprintf("  %s\t%v\n", command.Printable(desk.Name), desk.Address)
	}
	for _, asset := range d.Assets {
		text += fmt.Sprintf("  %s\t%d decimals\n", asset.Name, asset.Decimals)
	}
	text += fmt.Sprintf("It has %d of the %d signatures that it needs.", signed, needed)
	return command.Emit(cmd, map[string]any{
		"account": account, "desks": append([]format.NamedDesk{}, d.Desks...), "assets": append([]format.Asset{}, d.Assets...),
		"signed": signed, "needed": needed,
	}, text)
}
