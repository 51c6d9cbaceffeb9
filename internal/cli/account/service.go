package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/cli/statement"
)

// A service is a desk or a bank. They have one server, and the same commands around it.
type service struct {
	name string
	key  string // for examples
}

var (
	deskService = service{"desk", "net/desks/0.key"}
	bankService = service{"bank", "net/bank.key"}
)

// says turns a text about a desk into one about this service.
func (v service) says(text string) string {
	return strings.NewReplacer(deskService.key, v.key, deskService.name, v.name).Replace(text)
}

// command completes one whose help speaks of a desk.
func (v service) command(cmd *cobra.Command, run func(*session.Session) error) *cobra.Command {
	cmd.Short, cmd.Long, cmd.Example = v.says(cmd.Short), v.says(cmd.Long), v.says(cmd.Example)
	return session.AsKeyHolder(cmd, "the "+v.name, run)
}

func (v service) commands() []*cobra.Command {
	return []*cobra.Command{v.statusCommand(), v.stopCommand(), v.prepareCommand(), v.promoteCommand()}
}

// addRunFlags returns the function that reads them.
func (v service) addRunFlags(cmd *cobra.Command) func(*session.Session) (deskd.Config, error) {
	flags := cmd.Flags()
	listen := flags.String("listen", "127.0.0.1:0", "the API's loopback `host:port`; port 0 picks a free one")
	admin := flags.String("admin", "",
		"a `host:port` on which other machines may read /healthz and /metrics, and nothing else, such as 0.0.0.0:7502")
	secret := flags.String("secret", "",
		"the `file` of the API's bearer secret, made if it is missing (default one in --state)")
	readSecret := flags.String("read-secret", "",
		"the `file` of a second secret, which can only read; made if it is missing")
	addLimitFlags(cmd)
	history := flags.Uint32("max-history-mib", 0,
		"delete the oldest handled events, and so their memos, to keep about this many `MiB` (default: keep all)")
	flags.Bool(session.YieldFlag, false,
		v.says("exit with 5 if the desk was last started elsewhere, or once it is fenced; for a service that restarts"))
	return func(s *session.Session) (cfg deskd.Config, err error) {
		log := command.AsService(cmd, command.TextLog)
		cfg = deskd.Config{
			Client: s.Client, Timeout: s.Flags.Timeout, Key: s.Key, Listen: *listen, MaxHistory: uint64(*history) << 20,
			Admin: *admin, TokenExpires: s.Flags.TokenExpires, Log: log, ReadSecretFile: *readSecret,
		}
		cfg.Statement = func(
			ctx context.Context, writer *client.Writer, given map[string]string, asCSV bool, out io.Writer,
		) error {
			return statement.Serve(ctx, s, writer, given, asCSV, out)
		}
		cfg.Ready = func(endpoint deskd.Endpoint, info deskd.Info) {
			if err := v.emit(cmd, endpoint, info); err != nil {
				log.Warn("could not print the API's address", "error", err)
			}
		}
		cfg.Writer, err = s.WriterOptions()
		if err != nil {
			return cfg, err
		}
		cfg.Limits, err = withLimitFlags(cmd, nil)
		if err != nil {
			return cfg, err
		}
		cfg.Board = s.Board(cfg.Writer.State)
		usual := filepath.Join(cfg.Writer.State, "secrets", s.Key.Address().String())
		cfg.SecretFile, err = filepath.Abs(cmp.Or(*secret, usual))
		return cfg, err
	}
}

func (v service) emit(cmd *cobra.Command, endpoint deskd.Endpoint, info deskd.Info) error {
	return command.Emit(cmd, struct {
		deskd.Endpoint
		Address client.Address `json:"address"`
		Number  uint64         `json:"number"`
	}{endpoint, info.Address, info.Number}, fmt.Sprintf(
		"The %s is running, at transition %d.\n  address\t%v\n  API\t%s\n  secret file\t%s\n  process\t%d",
		v.name, info.Number, info.Address, endpoint.URL, command.Printable(endpoint.SecretFile), endpoint.PID))
}

func (v service) notRunning() error {
	return errors.New(v.says("no desk runs for this key and --network, as this user or with this --state: " +
		"start one with 'noterelay desk run'"))
}

func (v service) statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --key FILE",
		Short: "Wait until the desk serves, and print where",
		Long: `Wait up to --timeout until the desk serves, and print its API's address and secret file.
It exits with 1 if none does.`,
		Example: "  noterelay desk status --key net/desks/0.key",
	}
	return v.command(cmd, func(s *session.Session) error {
		desk, err := s.LookOnBoard(deskd.Board.Await)
		if desk == nil || err != nil {
			return cmp.Or(err, v.notRunning())
		}
		info, err := desk.Info(cmd.Context())
		if err != nil {
			return err
		}
		return v.emit(cmd, desk.Endpoint, info)
	})
}

func (v service) stopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "stop --key FILE",
		Short:   "Stop the running desk, once it has answered its open payments",
		Example: "  noterelay desk stop --key net/desks/0.key",
	}
	return v.command(cmd, func(s *session.Session) error {
		desk, err := s.FindDesk()
		if desk == nil || err != nil {
			return cmp.Or(err, v.notRunning())
		}
		if err := desk.Stop(cmd.Context()); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]int{"stopped": desk.PID}, v.says("The desk has stopped."))
	})
}

func (v service) prepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare --key FILE",
		Short: "Bring a standby's state up to date, so that it takes over quickly",
		Long: `Read the idempotency keys that the desk has paid into a standby's --state, without
disturbing the running desk. A takeover with this folder must read all that it
has missed since, so on a busy desk, run this on the standby every minute.`,
		Example: "  noterelay desk prepare --key net/desks/0.key --state standby",
	}
	return v.command(cmd, func(s *session.Session) error {
		writer, err := s.OpenPartition("", func(options *client.WriterOptions) error {
			options.Bank = v == bankService
			return nil
		})
		if err != nil {
			return err
		}
		number, err := writer.Prepare(cmd.Context())
		if err := errors.Join(err, writer.Close()); err != nil {
			return err
		}
		text := fmt.Sprintf("Prepared up to transition %d.", number)
		return command.Emit(cmd, map[string]uint64{"number": number}, text)
	})
}
