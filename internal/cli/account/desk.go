package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/holder"
	"noterelay.example/noterelay/internal/cli/session"
)

func DeskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "desk",
		Short:   "Run a desk, with a local HTTP API for trading software",
		Example: "  noterelay desk run --key net/desks/0.key --listen 127.0.0.1:7500 --secret desk.secret",
	}
	cmd.AddCommand(deskRunCommand(), deskStatusCommand(), deskStopCommand(), deskPrepareCommand(), deskPromoteCommand(), deskProtectCommand(), deskRecoverCommand())
	cmd.AddCommand(deskTallyCommand(), deskCarryOverCommand(), deskSuspenseCommand())
	return cmd
}

func deskRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --key FILE",
		Short: "Be the desk's writer: consume notes as they arrive, and serve the API",
		Long: `Be the desk's writer until interrupted: consume notes as they arrive, and serve an
HTTP API on loopback, which GET /openapi.json describes. While it runs, this user's
pay, balance, receive and statement commands go through it.

Starting it takes over from any earlier writer, here or on another machine. An
idempotency key that the earlier one paid is not paid again.

` + session.CreditHelp,
		Example: `  noterelay desk run --key net/desks/0.key --listen 127.0.0.1:7500 --secret desk.secret \
      --credit-from "$(noterelay address --key wallet.key)"`,
	}
	listen := cmd.Flags().String("listen", "127.0.0.1:0", "the API's loopback `host:port`; port 0 picks a free one")
	admin := cmd.Flags().String("admin", "", "a `host:port` on which other machines may read /healthz and /metrics, and nothing else, such as 0.0.0.0:7502")
	secret := cmd.Flags().String("secret", "", "the `file` of the API's bearer secret, made if it is missing (default one in --state)")
	readSecret := cmd.Flags().String("read-secret", "", "the `file` of a second secret, which can only read; made if it is missing")
	addLimitFlags(cmd)
	history := cmd.Flags().Uint32("max-history-mib", 0, "delete the oldest handled events, and so their memos, to keep about this many `MiB` (default: keep all)")
	cmd.Flags().Bool(session.YieldFlag, false, "exit with 5 if the desk was last started elsewhere, or once it is fenced; for a service that restarts")
	session.AddCreditFlag(cmd)
	session.AddEarlierStateFlag(cmd)
	return session.AsKeyHolder(cmd, "the desk", func(s *session.Session) (err error) {
		stated, err := s.ReadStatedPolicy()
		if err != nil {
			return err
		}
		stated.Desk = true
		cfg := deskd.Config{Client: s.Client, Timeout: s.Flags.Timeout, Key: s.Key, Listen: *listen, MaxHistory: uint64(*history) << 20,
			Admin: *admin, TokenExpires: s.Flags.TokenExpires, Log: command.AsService(cmd, command.TextLog)}
		cfg.Statement = func(ctx context.Context, writer *client.Writer, given map[string]string, asCSV bool, out io.Writer) error {
			return holder.ServeStatement(ctx, s, writer, given, asCSV, out)
		}
		cfg.Ready = func(endpoint deskd.Endpoint, info deskd.Info) {
			if err := emitDesk(cmd, endpoint, info); err != nil {
				cfg.Log.Warn("could not print the API's address", "error", err)
			}
			command.Progress(cmd, "%s", describePolicy(stated.Chosen))
		}
		cfg.Writer, err = s.WriterOptions()
		if err != nil {
			return err
		}
		cfg.ReadSecretFile = *readSecret
		cfg.Limits, err = withLimitFlags(cmd, nil)
		if err != nil {
			return err
		}
		cfg.Writer.ChoosePolicy = stated.Choose
		cfg.SecretFile, err = filepath.Abs(cmp.Or(*secret, filepath.Join(cfg.Writer.State, "secrets", s.Key.Address().String())))
		if err != nil {
			return err
		}
		cfg.Board = s.Board(cfg.Writer.State)
		err = runDesk(s, cfg)
		switch {
		case errors.Is(err, deskd.ErrNoAccount):
			return command.BadInput(fmt.Errorf("%w.\n%s. A wallet uses 'noterelay receive --follow' instead", err, session.HowToJoin))
		case errors.Is(err, client.ErrNoPolicy):
			return session.ErrPolicyForgotten
		}
		return err
	})
}

func emitDesk(cmd *cobra.Command, endpoint deskd.Endpoint, info deskd.Info) error {
	return command.Emit(cmd, struct {
		deskd.Endpoint
		Address client.Address `json:"address"`
		Number  uint64         `json:"number"`
	}{endpoint, info.Address, info.Number}, fmt.Sprintf("The desk is running, at transition %d.\n  address\t%v\n  API\t%s\n  secret file\t%s\n  process\t%d",
		info.Number, info.Address, endpoint.URL, command.Printable(endpoint.SecretFile), endpoint.PID))
}

var errNoDesk = errors.New("no desk runs for this key and --network, as this user or with this --state: start one with 'noterelay desk run'")

func deskStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status --key FILE",
		Short:   "Wait until the desk serves, and print where",
		Long:    "Wait up to --timeout until the desk serves, and print its API's address and secret file. It exits with 1 if none does.",
		Example: "  noterelay desk status --key net/desks/0.key",
	}
	return session.AsKeyHolder(cmd, "the desk", func(s *session.Session) error {
		desk, err := s.LookOnBoard(deskd.Board.Await)
		if desk == nil || err != nil {
			return cmp.Or(err, errNoDesk)
		}
		info, err := desk.Info(cmd.Context())
		if err != nil {
			return err
		}
		return emitDesk(cmd, desk.Endpoint, info)
	})
}

func deskStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "stop --key FILE",
		Short:   "Stop the running desk, once it has answered its open payments",
		Example: "  noterelay desk stop --key net/desks/0.key",
	}
	return session.AsKeyHolder(cmd, "the desk", func(s *session.Session) error {
		desk, err := s.FindDesk()
		if desk == nil || err != nil {
			return cmp.Or(err, errNoDesk)
		}
		if err := desk.Stop(cmd.Context()); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]int{"stopped": desk.PID}, "The desk has stopped.")
	})
}

func deskPrepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare --key FILE",
		Short: "Bring a standby's state up to date, so that it takes over quickly",
		Long: `Read the idempotency keys that the desk has paid into a standby's --state, without
disturbing the running desk. A takeover with this folder must read all that it
has missed since, so on a busy desk, run this on the standby every minute.`,
		Example: "  noterelay desk prepare --key net/desks/0.key --state standby",
	}
	return session.AsKeyHolder(cmd, "the desk", func(s *session.Session) error {
		writer, err := s.OpenPartition("")
		if err != nil {
			return err
		}
		number, err := writer.Prepare(cmd.Context())
		if err := errors.Join(err, writer.Close()); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]uint64{"number": number}, fmt.Sprintf("Prepared up to transition %d.", number))
	})
}

func describePolicy(policy *client.Policy) string {
	switch {
	case policy.Anyone:
		return "Every note is credited, whoever signed it. To narrow that, start with --credit-from ADDRESS or none."
	case len(policy.Senders) == 0:
		return "Only this account's banks and desks are credited, and wallets for what those paid them. To add a bank, use 'noterelay account propose'."
	}
	text := "Besides this account's banks and desks, these senders are credited:"
	for _, sender := range policy.Senders {
		text += " " + sender.String()
	}
	return text
}
