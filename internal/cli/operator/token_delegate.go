package operator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/localapi"
	"noterelay.example/noterelay/internal/cli/operator/issuer"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

const day = 24 * time.Hour

// expiryOf returns when a --for ends.
func expiryOf(cmd *cobra.Command, life time.Duration) (format.Expiry, error) {
	if life < time.Second {
		return 0, command.FlagError("for", errors.New("give a second or more, such as 720h"))
	}
	return format.ExpiryAt(time.Now().Add(life)), nil
}

// addressFlag reads a flag that names a holder or an issuer. It is zero if the flag is not given.
func addressFlag(cmd *cobra.Command, flag string) (format.Address, error) {
	if !cmd.Flags().Changed(flag) {
		return format.Address{}, nil
	}
	address, err := issuer.ParseAddress(cmd.Flag(flag).Value.String())
	return address, command.FlagError(flag, err)
}

func tokenDelegateCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delegate --config FILE --issuer ADDRESS --out FILE",
		Short: "Let another key issue wallets' tokens in this operator's name",
		Long: `Let another key, an issuer, sign wallets up with 'token serve'. It cannot vote, revoke
or delegate. Each of its tokens is bound to one address, has at most this rate, and
ends with the delegation at the latest. No node needs to run.`,
		Example: `  noterelay token delegate --config node.toml --issuer "$(noterelay address --key issuer.key)" --out issuer.delegation`,
	}
	newFile := command.AddNewFileFlag(cmd, "delegation")
	cmd.Flags().String("issuer", "", "the issuer's `address` (required)")
	rate := cmd.Flags().Uint32("rate", 50, "the notes and other requests a second that each node allows each of its tokens")
	life := cmd.Flags().Duration("for", 365*day, "how long the delegation lasts")
	command.Require(cmd, "issuer")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *rate == 0 {
			return command.FlagError("rate", errors.New("give at least 1"))
		}
		out, outErr := newFile()
		address, addressErr := addressFlag(cmd, "issuer")
		expires, lifeErr := expiryOf(cmd, *life)
		if err := errors.Join(outErr, addressErr, lifeErr); err != nil {
			return err
		}
		_, config, err := loadNode(cmd, *path)
		if err != nil {
			return err
		}
		until := expires.Time().Format(time.RFC3339)
		line := fmt.Sprintf("%s issuer=%v rate=%d until=%s", time.Now().UTC().Format(time.RFC3339), address, *rate, until)
		if err := appendLine(issuedFile(*path), line); err != nil {
			return err
		}
		if err := files.CreateDelegation(out, format.Delegate(config.Network, config.Key, address, *rate, expires)); err != nil {
			return command.FlagError("out", err)
		}
		return command.Emit(cmd, map[string]any{"issuer": address, "rate": *rate, "expires": until, "delegation": out},
			fmt.Sprintf("Delegated until %s. Give %s to the issuer. It holds no secret.", until, command.Printable(out)))
	}
	return cmd
}

func tokenServeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve --key FILE --delegation FILE --secret FILE",
		Short: "Be an issuer: serve an API that signs wallets up",
		Long: `Serve an HTTP API on loopback until interrupted. POST /v1/tokens with {"addresses": [...]}
returns a token for each, which works only with that address's key. It needs no node,
but it exits once the nodes say that it is revoked, or that its operator's key is replaced.`,
		Example: "  noterelay token serve --key issuer.key --delegation issuer.delegation --secret issuer.secret --listen 127.0.0.1:7600",
	}
	loadKey, loadNetwork := command.AddKeyFlag(cmd, "the issuer"), session.AddNetworkFlag(cmd)
	delegationFile := cmd.Flags().String("delegation", "", "the `file` from 'token delegate' (required)")
	secretFile := cmd.Flags().String("secret", "", "the `file` of the API's bearer secret, made if it is missing (required)")
	listen := cmd.Flags().String("listen", "127.0.0.1:0", "the API's loopback `host:port`; port 0 picks a free one")
	life := cmd.Flags().Duration("for", 30*day, "how long each token lasts")
	command.Require(cmd, "delegation", "secret")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, networkErr := loadNetwork()
		key, keyErr := loadKey()
		delegation, delegationErr := command.DelegationInput.Read(*delegationFile)
		_, lifeErr := expiryOf(cmd, *life)
		err := errors.Join(networkErr, keyErr, command.FlagError("delegation", delegationErr), lifeErr, command.FlagError("listen", localapi.CheckListen(*listen)))
		if err != nil {
			return err
		}
		api := &issuer.Issuer{Network: network, Key: key, Delegation: delegation, Life: *life, Now: time.Now}
		if err := api.Check(); err != nil {
			return command.FlagError("delegation", err)
		}
		if err := api.Try(cmd.Context()); err != nil {
			return command.FlagError("delegation", err)
		}
		api.Secret, err = localapi.LoadSecret(*secretFile)
		if err != nil {
			return command.FlagError("secret", err)
		}
		return serveIssuer(cmd, api, *listen)
	}
	return cmd
}

func serveIssuer(cmd *cobra.Command, api *issuer.Issuer, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("open the API's port: %w", err)
	}
	defer func() { _ = listener.Close() }()
	url, until := "http://"+listener.Addr().String(), api.Delegation.Expires.Time().Format(time.RFC3339)
	if err := command.Emit(cmd, map[string]string{"url": url, "expires": until}, fmt.Sprintf("Issuing tokens at %s until %s.", url, until)); err != nil {
		return err
	}
	server := localapi.NewServer(api, command.AsService(cmd, command.TextLog))
	group, ctx := errgroup.WithContext(cmd.Context())
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // a caller that is cut off asks again
	group.Go(func() error { return api.Watch(ctx) })
	group.Go(func() error { return server.Serve(listener) })
	if err := group.Wait(); cmd.Context().Err() == nil {
		return err
	}
	return nil
}
