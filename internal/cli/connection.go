package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/wire"
)

// The environment variables that stand in for flags.
const (
	networkVariable = "NOTERELAY_NETWORK"
	tokenVariable   = "NOTERELAY_TOKEN"
	stateVariable   = "NOTERELAY_STATE"
)

// clientFlags are the flags that every client command takes.
type clientFlags struct {
	network, token, state string
	via                   int
	timeout               time.Duration
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{}
	cmd.Flags().StringVar(&f.network, "network", "", "the network `file` (default $"+networkVariable+")")
	cmd.Flags().StringVar(&f.token, "token", "", "the access token's `file` (default $"+tokenVariable+")")
	cmd.Flags().StringVar(&f.state, "state", "", "this client's own `folder` (default $"+stateVariable+", or ~/.local/state/noterelay)")
	cmd.Flags().IntVar(&f.via, "via", 0, "talk to this `operator` only, from 0")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 5*time.Second, "how long to keep trying")
	return f
}

// stateDir returns the client's own folder. Inside it, each network and key has its own place.
func (f *clientFlags) stateDir() (string, error) {
	if dir := cmp.Or(f.state, os.Getenv(stateVariable)); dir != "" {
		return dir, nil
	}
	return defaultStateDir()
}

func defaultStateDir() (string, error) {
	if dir := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(dir) {
		return filepath.Join(dir, "noterelay"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", badInput(fmt.Errorf("%w: give a folder with --state", err))
	}
	return filepath.Join(home, ".local", "state", "noterelay"), nil
}

// loadFrom reads the file that a flag names, or else an environment variable.
func loadFrom[T any](kind input[T], path, flag, variable string) (value T, err error) {
	if path = cmp.Or(path, os.Getenv(variable)); path == "" {
		return value, badInput(fmt.Errorf("give --%s FILE, or set %s: %s, and 'noterelay dev up' makes one to try", flag, variable, kind.source))
	}
	value, err = kind.read(path)
	return value, flagError(flag, err)
}

// flagError blames a flag's value for err, unless that is nil.
func flagError(flag string, err error) error {
	if err == nil {
		return nil
	}
	return badInput(fmt.Errorf("--%s: %w", flag, err))
}

func (f *clientFlags) connect(cmd *cobra.Command) (*client.Client, error) {
	network, networkErr := loadFrom(networkInput, f.network, "network", networkVariable)
	token, tokenErr := loadFrom(tokenInput, f.token, "token", tokenVariable)
	if err := errors.Join(networkErr, tokenErr); err != nil {
		return nil, err
	}
	if f.timeout <= 0 {
		return nil, flagError("timeout", errors.New("give a positive time, such as 5s"))
	}
	options := client.Options{Timeout: f.timeout}
	if cmd.Flags().Changed("via") {
		if err := checkIndex("--via", f.via, len(network.Operators)); err != nil {
			return nil, err
		}
		options.Via = []int{f.via}
	}
	c, err := client.New(network, token, options)
	return c, badInput(err)
}

// A session is what a client command works with.
type session struct {
	*client.Client
	cmd   *cobra.Command
	flags *clientFlags
	key   client.Key // if the command takes one
}

// asClient gives cmd the client flags, and makes it run with a session.
func asClient(cmd *cobra.Command, run func(*session) error) *cobra.Command {
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := flags.connect(cmd)
		if err != nil {
			return err
		}
		defer c.Close()
		return explain(run(&session{Client: c, cmd: cmd, flags: flags}))
	}
	return cmd
}

// asKeyHolder is asClient for a command that also needs --key.
func asKeyHolder(cmd *cobra.Command, whose string, run func(*session) error) *cobra.Command {
	loadKey := addKeyFlag(cmd, whose)
	return asClient(cmd, func(s *session) (err error) {
		if s.key, err = loadKey(); err != nil {
			return err
		}
		return run(s)
	})
}

// explain adds an exit status and the next step to an error of the client library.
func explain(err error) error {
	problem, declined := errors.AsType[*client.Problem](err)
	if declined && problem.Reason == wire.Denied {
		if problem.Detail == wire.Revoked {
			return err // it says what to do
		}
		return fmt.Errorf("%w\nCheck that --token and --key belong with this --network", err)
	}
	for _, kind := range []struct {
		is     error
		status int
		advice string
	}{
		{client.ErrKeyReused, statusBadInput, "Repeat the first command exactly, or choose a new --id."},
		{client.ErrInvalid, statusBadInput, "The command's --help says what it takes."},
		{client.ErrLocked, statusFailed, "Another command is using this key's state. Stop it, or wait longer with --timeout."},
		{client.ErrFenced, statusFailed, "Run one writer for each key. To take the partition back, run this again."},
		{client.ErrOverdraft, statusRefused, "'noterelay balance' shows what is there, and 'noterelay receive' credits waiting notes."},
		{client.ErrAudit, statusFailed, "Keep the --state folder, which holds the last good root, and tell the operators."},
		{client.ErrInDoubt, statusInDoubt, seeStatus},
		{client.ErrRefused, statusRefused, seeStatus},
		{client.ErrUnreachable, statusRefused, seeStatus},
	} {
		if errors.Is(err, kind.is) {
			return exitWith(kind.status, fmt.Errorf("%w\n%s", err, kind.advice))
		}
	}
	if declined { // a read, which has no outcome of its own
		return exitWith(statusRefused, fmt.Errorf("%w\n%s", err, seeStatus))
	}
	return err
}

const seeStatus = "'noterelay status' shows which operators answer."

// openWriter opens the partition of the session's key. The account file may be "".
func (s *session) openWriter(accountFile string, adjust ...func(*client.WriterOptions) error) (*client.Writer, error) {
	options, err := s.writerOptions()
	if err != nil {
		return nil, err
	}
	options.PrivateIDs = true // a command's --id belongs to its --state
	if accountFile != "" {
		if options.Account, err = accountInput.read(accountFile); err != nil {
			return nil, flagError("account", err)
		}
	} else if err := s.keepDeskUnbegun(s.cmd.Context()); err != nil {
		return nil, err
	}
	for _, change := range adjust {
		if err := change(&options); err != nil {
			return nil, err
		}
	}
	return s.OpenWriter(s.cmd.Context(), s.key, options)
}

func addBindingFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("account", "", "the account `file` to bind a new desk's chain to; only its first write needs it")
}
