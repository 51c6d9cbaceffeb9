package account

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/cli/tellerd"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/teller"
)

func TellerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "teller",
		Short: "Run the tellers, which keep the wallets' accounts",
		Example: `  noterelay account card --role teller --name north --key tellers --out tellers.card
  noterelay account found --name treasury --out treasury.toml *.card
  noterelay teller run --account treasury.toml --key tellers`,
	}
	cmd.AddCommand(tellerRunCommand(), tellerControlCommand(), staffKeyCommand(), tellerRecoverCommand())
	cmd.AddCommand(tellerAllowCommand())
	return cmd
}

func tellerRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --account FILE --key FOLDER",
		Short: "Be a host of some tellers, active or standing by",
		Long: `Be a host of some tellers until interrupted. The first run joins them to the account for good.

Run the same command on a second machine for a standby. Each host follows the tellers'
chains, and takes over by itself when one stands still. It logs each change of role.`,
		Example: "  noterelay teller run --account treasury.toml --key tellers --admin 127.0.0.1:7602",
	}
	accountFile := cmd.Flags().String("account", "", "the account's `file` (required)")
	keyPath := cmd.Flags().String("key", "", "the `folder` of the tellers' keys, or one key file (required)")
	admin := cmd.Flags().String("admin", "", "a `host:port` for /healthz and /metrics, such as 0.0.0.0:7602")
	pidFile := cmd.Flags().String("pid-file", "", "a `file` to hold this process's id")
	addExpectFlag(cmd)
	flags := session.AddFlags(cmd)
	command.Require(cmd, "account", "key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		account, accountErr := command.AccountInput.Read(*accountFile)
		keys, keyErr := readTellerKeys(cmd, *keyPath)
		if err := errors.Join(command.FlagError("account", accountErr), keyErr); err != nil {
			return err
		}
		if *pidFile != "" {
			held, err := nodeconf.HoldPIDFile(*pidFile)
			if err != nil {
				return command.FlagError("pid-file", err)
			}
			defer func() { _ = held.Close() }()
		}
		config := tellerd.Config{Admin: *admin, Log: command.AsService(cmd, command.TextLog)}
		for _, key := range keys {
			c, err := flags.Connect(cmd) // its own, so that one teller's backlog holds up no other
			if err != nil {
				return err
			}
			defer c.Close()
			host, err := tellerHost((&session.Session{Client: c, Cmd: cmd, Flags: flags, Key: key.Key}), key, account, config.Log)
			if cmd.Context().Err() != nil {
				return nil
			} else if err != nil {
				return command.Explain(err)
			}
			config.Hosts, account = append(config.Hosts, host), host.Options.Account
		}
		config.TokenExpires = flags.TokenExpires
		if int(flags.TokenRate) < session.TellerRate*len(keys) {
			config.Log.Warn(fmt.Sprintf("the token limits this host: for a busy treasury, have one made with 'noterelay token issue --tellers %d'", len(keys)),
				"purchases_a_second", flags.TokenRate/2)
		}
		return command.Explain(tellerd.Run(cmd.Context(), config))
	}
	return cmd
}

func readTellerKeys(cmd *cobra.Command, path string) ([]files.TellerKey, error) {
	keys, err := command.Keyring.ReadTellerKeys(path)
	if err != nil && command.Identify(path) != command.AFolder {
		_, what := command.KeyInput.Read(path) // this says what else it is, and quotes no secret
		err = cmp.Or(what, err)
	}
	for _, key := range keys {
		command.MakePrivate(cmd, key.Path)
	}
	return keys, command.FlagError("key", err)
}

// tellerHost checks that a key is one of the account's tellers. If only the operators can say so, it waits for them.
func tellerHost(s *session.Session, key files.TellerKey, account *client.Account, log *slog.Logger) (*teller.Host, error) {
	state, err := s.Flags.StateDir()
	if err := errors.Join(err, checkExpectedID(s.Cmd, account.ID(s.Network()))); err != nil {
		return nil, err
	}
	for len(account.Tellers.Addresses) == 0 {
		latest, err := s.Latest(s.Cmd.Context(), s.Key, account)
		if err == nil {
			account = latest
			break
		}
		if teller.Lasts(err) || !pause.For(s.Cmd.Context(), time.Second) {
			return nil, err
		}
		log.Warn("cannot read the account's members yet", "error", err)
	}
	if !account.IsTeller(key.Address()) {
		return nil, command.FlagError("key", fmt.Errorf("%s is not the key of one of this account's tellers. If a change of members adds it, apply that first", key.Path))
	}
	state, err = filepath.Abs(state)
	return &teller.Host{Client: s.Client, Key: s.Key, Options: client.WriterOptions{State: state, Account: account, Recovery: key.Recovery}}, err
}

func tellerRecoverCommand() *cobra.Command {
	return asRecovery(&cobra.Command{
		Short: "Replace a teller's stolen or lost key",
		Long: `Stop every earlier key of a teller for good, and write a new one with the same address.
What the earlier keys have booked stands. Its wallets wait until a host has the new key.

If the command fails, repeat it.`,
		Example: "  noterelay teller recover --recovery tellers.recovery/3.recovery --out tellers/3-new.key",
	}, "Put it in the folder of keys on each of the teller's hosts, and restart them.")
}
