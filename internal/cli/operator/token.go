package operator

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/access"
)

// issuedName is the list of issued tokens, beside the configuration. It holds no secret.
const issuedName = "issued-tokens.log"

func TokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "token",
		Short:   "Issue and revoke access tokens, which every operator honours",
		Example: "  noterelay token issue --config node.toml --out desk-7.token",
	}
	addConfigured(cmd, tokenIssueCommand, tokenDelegateCommand, tokenRevokeCommand)
	cmd.AddCommand(tokenServeCommand())
	return cmd
}

func tokenIssueCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue --config FILE --out FILE",
		Short: "Sign a new access token",
		Long: `Sign a new access token. No node needs to run. Its id, which revokes it, is printed
and added to ` + issuedName + ` beside the configuration.`,
		Example: "  noterelay token issue --config node.toml --out desk-7.token --rate 5000",
	}
	out := cmd.Flags().String("out", "", "the token `file` to create (required)")
	rate := cmd.Flags().Uint32("rate", 1000, "the notes and other requests a second that each node allows it")
	tellers := cmd.Flags().Uint8("tellers", 0, "give it the rate that a host of this many tellers needs")
	cmd.MarkFlagsMutuallyExclusive("rate", "tellers")
	life := cmd.Flags().Duration("for", 365*day, "how long it lasts, such as 720h")
	cmd.Flags().String("address", "", "bind it to this `address`, so that it works only with that key")
	command.Require(cmd, "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("tellers") {
			if *tellers < 1 || *tellers > format.MaxTellers {
				return command.FlagError("tellers", fmt.Errorf("give 1 to %d", format.MaxTellers))
			}
			*rate = session.TellerRate * uint32(*tellers)
		}
		if *rate == 0 {
			return command.FlagError("rate", errors.New("give at least 1"))
		}
		expires, lifeErr := expiryOf(cmd, *life)
		holder, holderErr := addressFlag(cmd, "address")
		if err := errors.Join(lifeErr, holderErr); err != nil {
			return err
		}
		_, config, err := loadNode(cmd, *path)
		if err != nil {
			return err
		}
		if err := command.MakeRoomFor(filepath.Dir(*out), *out); err != nil {
			return err
		}
		token := format.IssueToken(config.Network, config.Key, *rate)
		token.Expires, token.Holder = expires, holder
		token.Sign(config.Network, config.Key)
		id, until := hex.EncodeToString(token.ID[:]), expires.Time().Format(time.RFC3339)
		if err := appendLine(issuedFile(*path), fmt.Sprintf("%s %s rate=%d %q until=%s", time.Now().UTC().Format(time.RFC3339), id, *rate, *out, until)); err != nil {
			return err
		}
		if err := files.WriteToken(*out, token); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"id": id, "rate": *rate, "expires": until, "token": *out},
			fmt.Sprintf("Issued token %s. It lasts until %s. Give %s to its holder, privately.", id, until, *out))
	}
	return cmd
}

func issuedFile(config string) string { return filepath.Join(filepath.Dir(config), issuedName) }

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Sync(), file.Close())
}

func tokenRevokeCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke --config FILE {--token FILE | --id ID | --issuer ADDRESS [--address ADDRESS]}",
		Short: "Revoke one of this operator's tokens at every operator, for good",
		Long: `Revoke one of this operator's tokens, for good. The running node saves that and tells
the others, and each closes the token's connections. An operator that is down learns
of it when it is back. Repeating the command is safe, and shows who has confirmed.

--issuer revokes every token that an issuer has made or will make. With --address,
it revokes only those for that address.`,
		Example: "  noterelay token revoke --config node.toml --token desk-7.token",
	}
	file := cmd.Flags().String("token", "", "the token's `file`")
	id := cmd.Flags().String("id", "", "the token's id, from "+issuedName)
	issuer := cmd.Flags().String("issuer", "", "the `address` of an issuer that this operator delegated to")
	holder := cmd.Flags().String("address", "", "with --issuer, the `address` whose tokens to revoke")
	cmd.MarkFlagsOneRequired("token", "id", "issuer")
	cmd.MarkFlagsMutuallyExclusive("token", "id", "issuer")
	cmd.MarkFlagsMutuallyExclusive("token", "id", "address")
	return asAdmin(cmd, path, func(n *managedNode) error {
		name, err := n.tokenName(cmd, *file, *id)
		if err != nil {
			return err
		}
		id := hex.EncodeToString(name.ID[:])
		if *file == "" {
			warnUnlessIssued(cmd, *path, cmp.Or(strings.ToLower(*issuer), id))
		}
		what := "token " + id
		if *holder != "" {
			what = "the issuer's tokens for " + *holder
		} else if *issuer != "" {
			what = "the issuer " + *issuer + ", with all its tokens"
		}
		return n.revoke(cmd, name, what)
	})
}

func warnUnlessIssued(cmd *cobra.Command, config, id string) {
	if issued, _ := os.ReadFile(issuedFile(config)); !bytes.Contains(issued, []byte(id)) {
		command.Progress(cmd, "Warning: %s does not list this id or issuer. Check it, since a wrong one revokes nothing.", issuedFile(config))
	}
}

// revoke ends what has this name, and says which operators have saved that.
func (n *managedNode) revoke(cmd *cobra.Command, name access.Name, what string) error {
	const tries = 4 // each waits a few seconds, which slow disks can outlast
	var spread access.Spread
	for try := 0; try < tries && !spread.Safe; try++ {
		var err error
		spread, err = n.Revoke(cmd.Context(), access.Sign(n.config.Network, n.config.Key, name))
		if err != nil {
			return err
		}
	}
	operators := n.config.Network.Seats()
	unconfirmed := slices.Sorted(slices.Values(slices.Concat(spread.Unconfirmed, spread.Partial)))
	saved := len(operators) - len(unconfirmed)
	text := fmt.Sprintf("Revoked %s. %d of %d operators have saved that.", what, saved, len(operators))
	for _, i := range spread.Unconfirmed {
		text += fmt.Sprintf("\n%s has not confirmed, and will learn of it from any other.", command.Printable(operators[i].Name))
	}
	for _, i := range spread.Partial {
		text += fmt.Sprintf("\n%s has confirmed on only some of its nodes, so it does not count.", command.Printable(operators[i].Name))
	}
	answer := map[string]any{"id": hex.EncodeToString(name.ID[:]), "majority": spread.Safe, "unconfirmed": append([]int{}, unconfirmed...)}
	if err := command.Emit(cmd, answer, text); err != nil || spread.Safe {
		return err
	}
	return command.ExitWith(command.StatusInDoubt,
		errors.New("that is no majority, so nodes that missed this could still admit the token. Repeat the command once more are up"))
}

// tokenName names one of the operator's own tokens, from its file, its issuer or its id.
func (n *managedNode) tokenName(cmd *cobra.Command, file, id string) (access.Name, error) {
	network := n.config.Network
	name := access.Name{Operator: uint8(operatorOf(n.config))}
	if cmd.Flags().Changed("issuer") {
		issuer, issuerErr := addressFlag(cmd, "issuer")
		holder, holderErr := addressFlag(cmd, "address")
		name.ID = format.IssuerID(issuer)
		if cmd.Flags().Changed("address") {
			name.ID = format.DelegatedID(network, issuer, holder)
		}
		return name, errors.Join(issuerErr, holderErr)
	}
	if file == "" {
		digits, err := hex.DecodeString(id)
		if err != nil || len(digits) != len(name.ID) {
			return name, command.FlagError("id", fmt.Errorf("give the %d hexadecimal digits that 'token issue' printed", 2*len(name.ID)))
		}
		name.ID = format.TokenID(digits)
		return name, nil
	}
	token, err := command.TokenInput.Read(file)
	if err == nil {
		err = token.Verify(network)
	}
	if err == nil && token.Operator != name.Operator {
		err = fmt.Errorf("%s issued this token, and only they can revoke it", network.Seat(int(token.Operator)).Name)
	}
	return access.NameOf(&token), command.FlagError("token", err)
}
